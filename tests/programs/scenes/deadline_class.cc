// A SCHED_DEADLINE thread waits for pages, and keeps its reservation.

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// The kernel's sched_attr.
struct Reservation {
  uint32_t size = sizeof(*this);
  uint32_t policy = SCHED_DEADLINE;
  uint64_t flags = 0;
  uint64_t nice_and_priority = 0;
  uint64_t runtime = 5'000'000;
  uint64_t deadline = 10'000'000;
  uint64_t period = 10'000'000;

  bool operator==(const Reservation&) const = default;
};

HAZARD(process_in_the_deadline_class_is_paged) {
  Reservation own;
  SYS(syscall(SYS_sched_setattr, 0, &own, 0));
  spilled().check_all();
  SYS(syscall(SYS_sched_getattr, 0, &own, sizeof own, 0));
  EXPECT(own == Reservation(), "its class is now {}, with the flags {:#x}", own.policy, own.flags);
}

}  // namespace
}  // namespace programs
