#include "sim/revival_timing.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/mapped_state_store.h"
#include "sim/cluster/cluster.h"

namespace spillway::sim {
namespace {

constexpr uint64_t kShrinkage = kPageSize / kStampSize;
constexpr int kRevivalsTimed = 5;

struct RevivalOptions {
  Path folder;
  uint64_t size = 32 * kGiB;
  uint32_t stride = 1;
  bool shuffled = false;
};

struct Counter final : Completion {
  void complete(PageMask /*lost*/) override { --in_flight; }

  size_t in_flight = 0;
};

void fill(World& world, Volume& volume, const RevivalOptions& options) {
  std::vector<PageNumber> pages(options.size / kPageSize);
  for (size_t i = 0; i < pages.size(); ++i) {
    pages[i] = static_cast<PageNumber>(i * options.stride + world.random().below(options.stride));
  }
  if (options.shuffled) {
    std::ranges::shuffle(pages, std::mt19937_64());
  }
  const std::vector<std::byte> data(kMaxBatchPages * kStampSize);
  Counter counter;
  for (std::span rest(pages); !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kMaxBatchPages));
    rest = rest.subspan(batch.size());
    ++counter.in_flight;
    CHECK(volume.page_out(batch, data.data(), counter));
    CHECK(world.run_until([&] { return counter.in_flight == 0; }, 1min));
  }
}

Result<int> time_revivals(const RevivalOptions& options) {
  if (options.stride == 0 || options.size / kPageSize > (uint64_t{1} << 32) / options.stride) {
    return failure("--size times --stride must be from 1 byte to 16 TiB");
  }
  spdlog::set_level(spdlog::level::err);
  TRY_ASSIGN(const auto store, MappedStateStore::open(options.folder));
  if (!store->list().value_or({}).empty()) {
    return failure("{} must be empty", options.folder.string());
  }
  World world(0);
  const uint64_t slab_size = kDefaultSlabSize / kShrinkage;
  Cluster cluster(world,
                  {.hosts = 16, .racks = 16, .donor = {.slab_size = slab_size, .offer = kGiB}});
  Host& host = cluster.hosts().front();
  auto candidates = std::make_shared<std::vector<Candidate>>();
  std::ranges::transform(cluster.hosts(), std::back_inserter(*candidates), candidate_for);
  const VolumeOptions wanted{.site = host.options.site,
                             .secrets = host.options.secrets,
                             .candidates = candidates,
                             .slab_size = slab_size,
                             .page_size = kStampSize};
  Environment env = host.machine.environment();
  env.state = store.get();
  TRY_ASSIGN(auto volume, Volume::create(env, wanted));
  fill(world, *volume, options);
  fmt::print("{} of metadata; revivals took", format_size(volume->stats().metadata_bytes));
  for (int i = 0; i < kRevivalsTimed; ++i) {
    volume.reset();
    const Instant start = monotonic_now();
    TRY_ASSIGN(volume, Volume::create(env, wanted));
    fmt::print(" {}", (monotonic_now() - start) / 1ms);
    CHECK(volume->stats().stored_bytes == options.size / kPageSize * kStampSize);
  }
  fmt::print(" ms\n");
  volume->close(1s, [] {});
  world.run_for(1s);
  return 0;
}

}  // namespace

void add_revival_command(Command program) {
  const auto options = std::make_shared<RevivalOptions>();
  Command command = program.subcommand("revival", "How long it takes to revive a large volume.");
  command.path("--state", options->folder, "An empty folder on a ramfs.", Presence::kRequired);
  command.size("--size", options->size, "What the volume stands for.");
  command.number("--stride", options->stride, "It has one page number in so many.");
  command.flag("--shuffled", options->shuffled, "Write the pages in a random order.");
  command.on_run([options] { return time_revivals(*options); });
}

}  // namespace spillway::sim
