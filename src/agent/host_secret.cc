#include "agent/host_secret.h"

#include <spdlog/spdlog.h>

#include "os/system_random.h"
#include "protocol/messages.h"

namespace spillway {
namespace {

// It is not synced, which could wait for a busy disk. A host that loses it in a power cut is still
// known by the slabs that it has kept.
Result<Digest> read_or_draw_secret(const Path& path) {
  const Result<std::string> kept = read_file(path);
  if (!kept && kept.error().code != ENOENT) {
    return kept.error();
  }
  if (kept && kept->size() == sizeof(Digest)) {
    return decode<Digest>(std::as_bytes(std::span(*kept))).value();
  }
  const auto secret = SystemRandom().draw<Digest>();
  TRY(write_file(path, {reinterpret_cast<const char*>(secret.data()), secret.size()}, 0600));
  return secret;
}

}  // namespace

std::optional<Digest> load_host_secret(const Path& disk_directory) {
  const Result<Digest> secret = read_or_draw_secret(disk_directory / "host-secret");
  if (!secret) {
    spdlog::warn("borrowers will know this host only by its name, since it can keep no key: {}",
                 secret.error().message);
    return std::nullopt;
  }
  return *secret;
}

}  // namespace spillway
