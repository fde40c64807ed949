#include "pager/process/memory/userfaultfd.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>

#include "os/descriptors.h"
#include "os/file.h"
#include "os/threads.h"

namespace spillway {
namespace {

constexpr uint64_t kFeatureMarkers = 1 << 13;  // UFFD_FEATURE_WP_UNPOPULATED
constexpr uint64_t kFeaturePoison = 1 << 14;
constexpr uint64_t kFeatureMove = 1 << 16;

struct PoisonArguments {
  uffdio_range range;
  uint64_t mode;
  int64_t done;
};
constexpr uint32_t kPoisonIoctl = _IOWR(UFFDIO, 8, PoisonArguments);
constexpr uint64_t kPoisonQuietly = 1;
constexpr uint64_t kContinueProtected = 2;

uffdio_range to_kernel(Range range) {
  return {range.start, range.bytes()};
}

Userfaultfd::Progress progress(int result, int64_t bytes_done) {
  if (bytes_done > 0) {
    return {.pages = static_cast<uint64_t>(bytes_done) / kPageSize};
  }
  return {.error = result < 0 ? errno : EINVAL};
}

bool fdinfo_lacks(const Fd& fd, const char* line) {
  const auto counts = open_file(fmt::format("/proc/self/fdinfo/{}", fd.get()), O_RDONLY);
  std::array<char, 256> text{};
  return counts && ::pread(counts->get(), text.data(), text.size() - 1, 0) > 0 &&
         std::strstr(text.data(), line) == nullptr;
}

Fd new_userfaultfd() {
  if (const auto device = open_file("/dev/userfaultfd", O_RDWR)) {
    return Fd(::ioctl(device->get(), kNewUserfaultfdIoctl, O_CLOEXEC | O_NONBLOCK));
  }
  return Fd(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
}

// On Linux 6.12, MADV_DONTNEED drops the mapping lock while its event waits. If another thread
// splits the mapping meanwhile, the call skips the rest of it, and succeeds.
Status try_a_split_discard(std::byte* two_pages) {
  std::memset(two_pages, 1, 2 * kPageSize);
  std::byte* const tail = two_pages + kPageSize;
  const Range range = Range::of_pages(reinterpret_cast<uintptr_t>(two_pages), 2);
  TRY_ASSIGN(const Userfaultfd events,
             Userfaultfd::enable(new_userfaultfd(), Userfaultfd::Events::kAll));
  TRY(events.register_missing_only(range));
  const auto discard =
      start_task("discard-probe", [&] { ::madvise(two_pages, range.bytes(), MADV_DONTNEED); });
  while (discard.wait_for(std::chrono::microseconds(50)) != std::future_status::ready) {
    if (events.has_message()) {
      ::mprotect(tail, kPageSize, PROT_READ);
      events.read();
    }
  }
  (void)events.unregister_range(range);
  if (*reinterpret_cast<volatile char*>(tail) != 0) {
    return failure(
        "under a pager this kernel can leave old bytes in memory that a program has discarded; "
        R"(set engine = "swap", or boot Linux 6.18 or later)");
  }
  return {};
}

Status check_discards_are_whole() {
  constexpr size_t kBytes = 2 * kPageSize;
  void* const pages =
      ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) {
    return errno_failure("map two pages");
  }
  Status whole = try_a_split_discard(static_cast<std::byte*>(pages));
  ::munmap(pages, kBytes);
  return whole;
}

}  // namespace

Status Userfaultfd::check_support() {
  Fd fresh = new_userfaultfd();
  if (!fresh) {
    return failure(
        "{}; run as root, on a kernel built with CONFIG_USERFAULTFD, outside any seccomp profile "
        "that denies it",
        errno_failure("cannot create a userfaultfd").message);
  }
  const auto enabled = enable(std::move(fresh), Events::kAll);
  if (!enabled) {
    return failure("{}; {}", enabled.error().message,
                   enabled.error().code == EPERM
                       ? "run as root, or with CAP_SYS_PTRACE"
                       : "this kernel cannot move pages, so boot Linux 6.18 or later");
  }
  return check_discards_are_whole();
}

Result<Userfaultfd> Userfaultfd::enable(Fd fresh, Events events) {
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_EVENT_FORK};
  if (events == Events::kAll) {
    api.features |= UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_EVENT_REMOVE |
                    UFFD_FEATURE_EVENT_UNMAP | UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_EXACT_ADDRESS |
                    kFeatureMarkers | kFeaturePoison | kFeatureMove;
  }
  if (::ioctl(fresh.get(), UFFDIO_API, &api) < 0) {
    return errno_failure("cannot enable userfaultfd's features");
  }
  return Userfaultfd(std::move(fresh));
}

Result<Userfaultfd> Userfaultfd::for_own_faults() {
  Fd fresh = new_userfaultfd();
  if (uffdio_api api{.api = UFFD_API}; ::ioctl(fresh.get(), UFFDIO_API, &api) < 0) {
    return errno_failure("make a userfaultfd");
  }
  return Userfaultfd(std::move(fresh));
}

bool Userfaultfd::has_message() const {
  pollfd readable{fd_.get(), POLLIN};
  return ::poll(&readable, 1, 0) > 0;
}

bool Userfaultfd::has_waiters() const {
  return fdinfo_lacks(fd_, "total:\t0\n");
}

std::optional<Userfaultfd::Message> Userfaultfd::read(
    const std::function<Range(uintptr_t)>& to_unprotect) const {
  uffd_msg message;
  // A fork's event brings a descriptor.
  if (despite_shortage([&] { return ::read(fd_.get(), &message, sizeof message); }) !=
      sizeof message) {
    return std::nullopt;
  }
  const auto& detail = message.arg;
  switch (message.event) {
    case UFFD_EVENT_PAGEFAULT:
      if ((detail.pagefault.flags & UFFD_PAGEFAULT_FLAG_WP) != 0) {
        const Range page = Range::of_pages(round_down(detail.pagefault.address, kPageSize), 1);
        if (const Range allowed = to_unprotect ? to_unprotect(page.start) : page;
            !allowed.empty() && try_to_allow_writes(allowed)) {
          return std::nullopt;
        }
        // An event may be waiting. If the thread were woken now it would fault again, and faults
        // are read first, so the event might never be.
      }
      return Fault{round_down(detail.pagefault.address, kPageSize),
                   static_cast<pid_t>(detail.pagefault.feat.ptid),
                   static_cast<uint16_t>(detail.pagefault.address % kPageSize),
                   (detail.pagefault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0};
    case UFFD_EVENT_FORK:
      return Forked{Fd(static_cast<int>(detail.fork.ufd))};
    case UFFD_EVENT_REMAP:
      return Remapped{{detail.remap.from, detail.remap.from + detail.remap.len}, detail.remap.to};
    case UFFD_EVENT_REMOVE:
      return Removed{{detail.remove.start, detail.remove.end}};
    default:
      CHECK(message.event == UFFD_EVENT_UNMAP);
      return Unmapped{{detail.remove.start, detail.remove.end}};
  }
}

Status Userfaultfd::register_range(Range range) const {
  return register_range(range, UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP);
}

Status Userfaultfd::register_missing_only(Range range) const {
  return register_range(range, UFFDIO_REGISTER_MODE_MISSING);
}

Status Userfaultfd::register_range(Range range, uint64_t mode) const {
  uffdio_register arguments{.range = to_kernel(range), .mode = mode};
  if (::ioctl(fd_.get(), UFFDIO_REGISTER, &arguments) < 0) {
    return errno_failure("register {:#x}-{:#x}", range.start, range.end);
  }
  return {};
}

Status Userfaultfd::unregister_range(Range range) const {
  uffdio_range arguments = to_kernel(range);
  if (::ioctl(fd_.get(), UFFDIO_UNREGISTER, &arguments) < 0) {
    return errno_failure("unregister {:#x}-{:#x}", range.start, range.end);
  }
  return {};
}

// There is no call that asks this. UFFDIO_CONTINUE makes every check that a copy would, and only
// then objects that it means nothing for anonymous memory.
Userfaultfd::State Userfaultfd::state_of(Range range) const {
  switch (try_to_continue(range)) {
    case EINVAL:
      return State::kRegistered;
    case EAGAIN:
      return State::kChanging;
    case ESRCH:
      return State::kGone;
    default:
      return State::kUnregistered;
  }
}

// There the call does mean something: it maps the page, or finds it mapped or missing.
bool Userfaultfd::is_registered_shared(uintptr_t page) const {
  const int error = try_to_continue(Range::of_pages(page, 1));
  return error == 0 || error == EEXIST || error == EFAULT || error == ENOMEM;
}

// A shared page that this maps must not lose its write protection, so it gets that in any case.
int Userfaultfd::try_to_continue(Range range) const {
  uffdio_continue arguments{.range = to_kernel(range),
                            .mode = UFFDIO_CONTINUE_MODE_DONTWAKE | kContinueProtected};
  return ::ioctl(fd_.get(), UFFDIO_CONTINUE, &arguments) < 0 ? errno : 0;
}

Userfaultfd::Progress Userfaultfd::copy(Range to, const std::byte* from, Access access) const {
  uffdio_copy arguments{
      .dst = to.start,
      .src = reinterpret_cast<uintptr_t>(from),
      .len = to.bytes(),
      .mode = UFFDIO_COPY_MODE_DONTWAKE | (access == Access::kProtected ? UFFDIO_COPY_MODE_WP : 0)};
  const int result = ::ioctl(fd_.get(), UFFDIO_COPY, &arguments);
  return progress(result, arguments.copy);
}

Userfaultfd::Progress Userfaultfd::poison(uintptr_t page) const {
  PoisonArguments arguments{.range = {page, kPageSize}, .mode = kPoisonQuietly};
  const int result = ::ioctl(fd_.get(), kPoisonIoctl, &arguments);
  return progress(result, arguments.done);
}

Status Userfaultfd::map_zero_page(Range range) const {
  uffdio_zeropage arguments{.range = to_kernel(range), .mode = UFFDIO_ZEROPAGE_MODE_DONTWAKE};
  if (::ioctl(fd_.get(), UFFDIO_ZEROPAGE, &arguments) < 0) {
    return errno_failure("map the zero page at {:#x}", range.start);
  }
  return {};
}

bool Userfaultfd::write_protect(Range range) const {
  uffdio_writeprotect arguments{.range = to_kernel(range), .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return ::ioctl(fd_.get(), UFFDIO_WRITEPROTECT, &arguments) == 0;
}

bool Userfaultfd::try_to_allow_writes(Range range) const {
  uffdio_writeprotect arguments{.range = to_kernel(range)};
  return ::ioctl(fd_.get(), UFFDIO_WRITEPROTECT, &arguments) == 0;
}

void Userfaultfd::allow_writes(Range range) const {
  if (!try_to_allow_writes(range)) {
    wake(range);  // The layout is changing. The writer will fault again.
  }
}

void Userfaultfd::wake(Range range) const {
  uffdio_range arguments = to_kernel(range);
  ::ioctl(fd_.get(), UFFDIO_WAKE, &arguments);
}

}  // namespace spillway
