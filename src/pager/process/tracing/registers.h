#pragma once

#include <sys/user.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace spillway {

using Registers = user_regs_struct;

// The kernel heeds only the lower half of the register.
inline int call_number(const Registers& registers) {
  return static_cast<int>(registers.orig_rax);
}

inline long call_result(const Registers& registers) {
  return static_cast<long>(registers.rax);
}

constexpr uint64_t kCodeSegment64 = 0x33;

// Whether the thread is on its way out of a system call of x86-64.
inline bool in_system_call(const Registers& registers) {
  return registers.cs == kCodeSegment64 && call_number(registers) >= 0;
}

constexpr std::array kSyscallInstruction = {std::byte{0x0f}, std::byte{0x05}};
constexpr uint64_t kSyscallInstructionBytes = kSyscallInstruction.size();

}  // namespace spillway
