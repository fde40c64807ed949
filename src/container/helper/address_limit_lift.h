#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>

#include "base/result.h"

namespace spillway {

// A helper's mappings count against the program's RLIMIT_AS, and the program may have used that up.
// This raises it for as long as it exists, if need be. The process must be stopped meanwhile.
class AddressLimitLift {
 public:
  explicit AddressLimitLift(pid_t process);
  AddressLimitLift(const AddressLimitLift&) = delete;
  ~AddressLimitLift();

  // Fails, with the remedy, if a helper does not fit even now.
  const Status& room() const { return room_; }

 private:
  const pid_t process_;
  std::optional<rlimit> original_;
  Status room_;
};

}  // namespace spillway
