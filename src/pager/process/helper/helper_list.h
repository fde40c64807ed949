#pragma once

#include <cstring>
#include <vector>

#include "pager/process/helper/helper.h"
#include "pager/process/helper/helper_code.h"

namespace spillway {

// System calls for a helper, and the data that their arguments point to, as one message.
class Helper::List {
 public:
  explicit List(const Helper& helper)
      : address_(helper.own_range_.start + helper_code::kListOffset) {}

  // These return where the helper will find the value.
  uintptr_t attach_bytes(std::span<const std::byte> value) {
    const size_t offset = data_.size();
    data_.resize(round_up(offset + value.size(), sizeof(uint64_t)));
    std::memcpy(&data_[offset], value.data(), value.size());
    return address_ + sizeof(helper_code::ListHeader) + offset;
  }
  template <typename T>
  uintptr_t attach(const T& value) {
    return attach_bytes(std::as_bytes(std::span(&value, 1)));
  }

  void add(const SystemCall& call) {
    auto& entry = entries_.emplace_back(helper_code::ListEntry{call.number});
    std::ranges::copy(call.arguments, entry.arguments);
  }

  bool empty() const { return entries_.empty(); }
  // Whether another call with a small attachment might not fit.
  bool full() const { return end_address() + 128 > address_ + helper_code::kListBytes; }
  uintptr_t entries_address() const {
    return address_ + sizeof(helper_code::ListHeader) + data_.size();
  }
  uintptr_t last_result_address() const { return end_address() - sizeof(helper_code::ListEntry); }

  bool has_call_forbidden_by(const SeccompFilters& filters) const;
  bool send(const Fd& socket) const;
  // Does what the helper's own code would do with the list, and leaves the results where it would.
  Status run_in(Tracee& helper) const;

 private:
  uintptr_t end_address() const {
    return entries_address() + entries_.size() * sizeof(helper_code::ListEntry);
  }

  uintptr_t address_;
  std::vector<std::byte> data_;
  std::vector<helper_code::ListEntry> entries_;
};

}  // namespace spillway
