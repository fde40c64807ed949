#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>

#include "base/result.h"
#include "container/tracing/tracer.h"

namespace spillway {

// A helper's mappings count against the program's RLIMIT_AS, and the program may have used that up.
// This raises it for as long as it exists, if need be. `stop` must outlast it.
class AddressLimitLift {
 public:
  AddressLimitLift(pid_t process, const Tracer::PtraceStop& stop);
  AddressLimitLift(const AddressLimitLift&) = delete;
  ~AddressLimitLift();

  // Fails, with the remedy, if a helper does not fit even now.
  const Status& room() const { return room_; }

 private:
  Status set(const rlimit& limit) const;

  const pid_t process_;
  const Tracer::PtraceStop& stop_;
  std::optional<rlimit> original_;
  Status room_;
};

}  // namespace spillway
