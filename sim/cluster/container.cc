#include "sim/cluster/container.h"

#include <algorithm>
#include <cstring>

#include "base/bits.h"

namespace spillway::sim {
namespace {

constexpr Duration kClosePatience = 1s;

struct Stamp {
  uint32_t container;
  PageNumber page;
  uint32_t version;
  uint32_t offset;
};
static_assert(sizeof(Stamp) == kStampSize);

}  // namespace

Container::Container(Machine& machine, VolumeOptions options, uint32_t page_count,
                     Lifetime lifetime)
    : machine_(machine),
      name_(options.name),
      protection_(options.protection),
      page_size_(options.page_size),
      read_deadline_(options.read_deadline),
      versions_(page_count),
      busy_(page_count),
      options_(std::move(options)),
      state_(lifetime == Lifetime::kRevivable ? std::make_unique<HeapStateStore>() : nullptr) {
  options_.on_donors_changed = [this] { donors_ = volume_->donors(); };
  CHECK(open_volume());
}

Status Container::open_volume() {
  Environment env = machine_.environment();
  env.state = state_.get();
  TRY_ASSIGN(volume_, Volume::create(env, options_));
  credential_ = volume_->credential();
  return {};
}

bool Container::page_out(Pages pages, std::function<void()> done) {
  return start(std::move(pages), ++last_version_, std::move(done));
}

bool Container::page_in(Pages pages, std::function<void()> done) {
  return start(std::move(pages), 0, std::move(done));
}

void Container::discard(const Pages& pages) {
  for (const PageNumber page : pages) {
    if (const auto index = static_cast<size_t>(page); !busy_[index]) {
      versions_[index] = 0;
      cut_short_.erase(page);
      volume_->discard(page);
    }
  }
}

void Container::exit(std::function<void()> gone) {
  running_ = false;
  volume_->close(kClosePatience, [this, gone = std::move(gone)] {
    machine_.world().after(0s, gone);  // No callback may destroy the volume.
  });
}

void Container::kill() {
  running_ = false;
  volume_.reset();
  operations_.clear();
}

void Container::kill_and_revive() {
  CHECK(state_ != nullptr);
  volume_.reset();
  for (const Operation& operation : std::exchange(operations_, {})) {
    for (const PageNumber page : operation.pages) {
      busy_[static_cast<size_t>(page)] = false;
      if (operation.version != 0) {
        cut_short_[page].insert(operation.version);
      }
    }
  }
  if (const Status revived = open_volume(); !revived) {
    spdlog::error("{} cannot be revived: {}", name_, revived.error().message);
    record_.forgotten_pages += page_count();
    return kill();
  }
  ++record_.revivals;
  for (const PageNumber page : page_range(0, page_count())) {
    if (!volume_->holds(page)) {
      record_.forgotten_pages += holds(page) ? 1 : 0;
    } else if (!holds(page) && !cut_short_.contains(page)) {
      ++record_.wrong_pages;
    }
  }
}

bool Container::start(Pages pages, uint32_t version, std::function<void()> done) {
  std::erase_if(pages, [this](PageNumber page) { return busy_[static_cast<size_t>(page)]; });
  Operation& operation = operations_.emplace_back();
  operation.owner = this;
  operation.version = version;
  operation.start = machine_.now();
  operation.done = std::move(done);
  operation.data.resize(pages.size() * page_size_);
  for (size_t i = 0; version != 0 && i < pages.size(); ++i) {
    stamp(pages[i], version, std::span(operation.data).subspan(i * page_size_, page_size_));
  }
  std::byte* const data = operation.data.data();
  if (!(version != 0 ? volume_->page_out(pages, data, operation)
                     : volume_->page_in(pages, data, Urgency::kDemand, operation))) {
    operations_.pop_back();
    return false;
  }
  for (const PageNumber page : pages) {
    busy_[static_cast<size_t>(page)] = true;
  }
  operation.pages = std::move(pages);
  return true;
}

void Container::finish(Operation& operation, PageMask lost) {
  for (size_t i = 0; i < operation.pages.size(); ++i) {
    const PageNumber page = operation.pages[i];
    const bool failed = (lost & bit(i)) != 0;
    busy_[static_cast<size_t>(page)] = false;
    if (operation.version != 0) {
      record_.failed_page_outs += failed || !volume_->holds(page) ? 1 : 0;
      versions_[static_cast<size_t>(page)] = operation.version;
      cut_short_.erase(page);
    } else if (failed) {
      const bool is_overdue = machine_.now() - operation.start >= read_deadline_;
      (is_overdue ? record_.overdue_pages : record_.lost_pages) += holds(page) ? 1 : 0;
    } else if (!accept(page, std::span(operation.data).subspan(i * page_size_, page_size_))) {
      ++record_.wrong_pages;
    }
  }
  const std::function<void()> done = std::move(operation.done);
  operations_.remove_if([&](const Operation& other) { return &other == &operation; });
  if (done) {
    done();
  }
}

void Container::stamp(PageNumber page, uint32_t version, MutableBytes contents) const {
  for (uint32_t offset = 0; offset < contents.size(); offset += kStampSize) {
    const Stamp stamp{machine_.ip(), page, version, offset};
    std::memcpy(&contents[offset], &stamp, kStampSize);
  }
}

bool Container::is_version(PageNumber page, uint32_t version, Bytes contents) const {
  std::array<std::byte, kPageSize> space;
  const MutableBytes expected = std::span(space).first(page_size_);
  stamp(page, version, expected);
  return version != 0 && std::ranges::equal(contents, expected);
}

// Whether the page may hold this. If so, it may hold nothing else from now on.
bool Container::accept(PageNumber page, Bytes contents) {
  uint32_t& latest = versions_[static_cast<size_t>(page)];
  if (const auto possible = cut_short_.extract(page)) {
    for (const uint32_t version : possible.mapped()) {
      latest = is_version(page, version, contents) ? version : latest;
    }
  }
  return is_version(page, latest, contents);
}

Container::Pages page_range(uint32_t first, uint32_t count) {
  Container::Pages pages(count);
  std::ranges::generate(pages, [&first] { return PageNumber{first++}; });
  return pages;
}

}  // namespace spillway::sim
