#pragma once

#include <map>

#include "agent/roster.h"
#include "agent/swap_containers.h"
#include "agent/swap_host.h"

namespace spillway {

// Holds what the swap areas store against the slots in use, for as long as there are any, and has
// the areas renewed when that is worth moving the live pages. Its figures are guesses, and decide
// nothing else. docs/sweep.md has the rules.
class DeadPageWatch {
 public:
  // All arguments must outlive this.
  DeadPageWatch(Clock& clock, Roster& roster, const SwapContainers& containers, SwapHost& swap);

 private:
  struct Paged {
    Path cgroup;
    uint64_t peak_bytes = 0;  // The most that it has had in swap.
  };

  // The running containers' slots.
  struct Live {
    uint64_t bytes = 0;
    uint64_t unwritten_bytes = 0;  // At most so many of them are not stored yet.
  };

  // The sums of a survey, and the kernel's count at that time.
  struct Areas {
    uint64_t stored_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t written_bytes = 0;  // Ever.
    uint64_t leased_bytes = 0;
    uint64_t disk_bytes = 0;
    uint32_t listed = 0;
    uint32_t answered = 0;
    bool lack_room = false;
    bool are_within_reach = true;
    bool are_whole = true;

    uint64_t dead_bytes() const { return minus_or_zero(stored_bytes, used_bytes); }
  };

  static Areas sum_areas(const std::vector<BorrowerStatus>& borrowers);

  void look();
  void note_ended_containers();
  void weigh(const std::vector<BorrowerStatus>& borrowers);
  void follow(const Areas& areas);
  bool can_renew(const Areas& areas) const;
  // Also lowers left_bytes_ to what is in fact dead.
  bool have_ended_ones_left_many(const Areas& areas, bool is_swept);
  bool are_many_dead(const Areas& areas, bool is_swept) const;
  std::string name_running_containers() const;
  void renew();
  // For how long dead pages may yet go without a renewal.
  Duration patience(bool is_swept) const;
  Live count_live() const;

  Clock& clock_;
  Roster& roster_;
  const SwapContainers& containers_;
  SwapHost& swap_;
  std::unique_ptr<Timer> timer_;
  std::map<uint64_t, Paged> paged_;  // By the container's id.
  uint64_t left_bytes_ = 0;          // The most that ended containers can have left.
  Path last_ended_cgroup_;
  std::optional<std::string> settled_;  // As in folder::kSettled, once this agent has written it.
  Instant surveyed_at_ = Instant::min();
  Instant all_answered_at_ = Instant::min();
  Instant lacked_room_at_ = Instant::min();
  Areas at_rest_;  // They have hardly changed since then.
  Instant at_rest_since_;
  std::optional<Instant> too_many_since_;
  Duration rest_after_failure_{};
};

}  // namespace spillway
