#include "block/fuse_mount.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mount.h>

#include <cstring>

#include "base/bytes.h"
#include "base/text.h"
#include "block/queue_settings.h"

namespace spillway::block {
namespace {

// From version 7.40 of the protocol, which is newer than Debian 12's header.
constexpr uint32_t kFuseHasResend = 1U << (39 - 32);  // In flags2.
constexpr int32_t kFuseNotifyResend = 7;

// The kernel reads these when a connection begins, and a server cannot ask to be spared.
Status check_requests_may_wait() {
  for (const char* name : {"default_request_timeout", "max_request_timeout"}) {
    if (to_number(read_file(Path("/proc/sys/fs/fuse") / name).value_or("0")) != 0) {
      return failure(
          "one request that waits for longer than the sysctl fs.fuse.{} would lose all pages: set "
          "that to 0, or load ublk_drv or nbd",
          name);
    }
  }
  return {};
}

Status answer_fuse_init(const Fd& connection) {
  struct {
    fuse_in_header header;
    fuse_init_in init;
  } request{};
  const Buffer buffer(FUSE_MIN_READ_BUFFER);
  const ssize_t length = ::read(connection.get(), buffer.data(), buffer.size());
  if (length < 0) {
    return errno_failure("read FUSE's first request");
  }
  std::memcpy(&request, buffer.data(), std::min<size_t>(length, sizeof(request)));
  if ((request.init.flags2 & kFuseHasResend) == 0) {
    return failure(
        "a loop device needs Linux 6.9 or later to outlive its server: load nbd instead");
  }
  const struct {
    fuse_out_header header;
    fuse_init_out init;
  } reply{{.len = sizeof(reply), .unique = request.header.unique},
          {.major = FUSE_KERNEL_VERSION,
           .minor = FUSE_KERNEL_MINOR_VERSION,
           .flags = FUSE_ASYNC_DIO | FUSE_BIG_WRITES | FUSE_MAX_PAGES,
           .max_background = kMaxRequests,
           .congestion_threshold = kMaxRequests,
           .max_write = kMaxRequestBytes,
           .max_pages = kMaxRequestBytes / kPageSize}};
  if (::write(connection.get(), &reply, sizeof(reply)) < 0) {
    return errno_failure("answer FUSE's first request");
  }
  return {};
}

}  // namespace

Result<Fd> mount_fuse_file(const Path& file) {
  TRY(check_requests_may_wait());
  TRY_ASSIGN(Fd connection, open_file("/dev/fuse", O_RDWR | O_NONBLOCK));
  const std::string options =
      fmt::format("fd={},rootmode={:o},user_id={},group_id={},max_read={}", connection.get(),
                  S_IFREG, ::getuid(), ::getgid(), kMaxRequestBytes);
  if (::mount("spillway", file.c_str(), "fuse.spillway",
              MS_NOATIME | MS_NODEV | MS_NOEXEC | MS_NOSUID, options.c_str()) != 0) {
    return errno_failure("mount {}", file.string());
  }
  if (const Status agreed = answer_fuse_init(connection); !agreed) {
    ::umount2(file.c_str(), MNT_FORCE | MNT_DETACH);
    return agreed.error();
  }
  return connection;
}

Status resend_fuse_requests(const Fd& connection) {
  const fuse_out_header notice{.len = sizeof(notice), .error = kFuseNotifyResend};
  if (::write(connection.get(), &notice, sizeof(notice)) < 0) {
    return errno_failure("ask FUSE for the unanswered requests");
  }
  return {};
}

}  // namespace spillway::block
