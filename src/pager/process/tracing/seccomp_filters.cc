#include "pager/process/tracing/seccomp_filters.h"

#include <linux/audit.h>
#include <linux/seccomp.h>

#include <algorithm>
#include <cstring>

#include "container/ptrace_calls.h"

namespace spillway {
namespace {

uint32_t calculate(uint16_t operation, uint32_t left, uint32_t right) {
  // clang-format off
  switch (operation) {
    case BPF_ADD: return left + right;
    case BPF_SUB: return left - right;
    case BPF_MUL: return left * right;
    case BPF_DIV: return right == 0 ? 0 : left / right;
    case BPF_AND: return left & right;
    case BPF_OR:  return left | right;
    case BPF_XOR: return left ^ right;
    case BPF_LSH: return left << (right % 32);
    case BPF_RSH: return left >> (right % 32);
    default:      return -left;
  }
  // clang-format on
}

uint32_t lines_to_skip(const sock_filter& jump, uint32_t left, uint32_t right) {
  // clang-format off
  switch (BPF_OP(jump.code)) {
    case BPF_JEQ:  return left == right ? jump.jt : jump.jf;
    case BPF_JGT:  return left > right ? jump.jt : jump.jf;
    case BPF_JGE:  return left >= right ? jump.jt : jump.jf;
    case BPF_JSET: return (left & right) != 0 ? jump.jt : jump.jf;
    default:       return jump.k;
  }
  // clang-format on
}

// Runs classic BPF. The kernel has checked the program, and it jumps only forwards.
uint32_t verdict_of(const std::vector<sock_filter>& program, const seccomp_data& call) {
  std::array<uint32_t, sizeof call / sizeof(uint32_t)> input{};
  std::memcpy(input.data(), &call, sizeof call);
  std::array<uint32_t, BPF_MEMWORDS> memory{};
  uint32_t accumulator = 0;
  uint32_t index = 0;
  const auto load = [&](const sock_filter& line) -> uint32_t {
    const int mode = BPF_MODE(line.code);
    return mode == BPF_ABS   ? input.at(line.k / sizeof(uint32_t))
           : mode == BPF_MEM ? memory.at(line.k)
           : mode == BPF_LEN ? sizeof call
                             : line.k;
  };
  for (size_t next = 0; next < program.size();) {
    const sock_filter& line = program[next++];
    const uint32_t operand = BPF_SRC(line.code) == BPF_X ? index : line.k;
    // clang-format off
    switch (BPF_CLASS(line.code)) {
      case BPF_LD:  accumulator = load(line); break;
      case BPF_LDX: index = load(line); break;
      case BPF_ST:  memory.at(line.k) = accumulator; break;
      case BPF_STX: memory.at(line.k) = index; break;
      case BPF_ALU: accumulator = calculate(BPF_OP(line.code), accumulator, operand); break;
      case BPF_JMP: next += lines_to_skip(line, accumulator, operand); break;
      case BPF_RET: return BPF_RVAL(line.code) == BPF_A ? accumulator : line.k;
      default:      BPF_MISCOP(line.code) == BPF_TAX ? index = accumulator : accumulator = index;
    }
    // clang-format on
  }
  return SECCOMP_RET_KILL_PROCESS;
}

seccomp_data as_filters_see(const SystemCall& call, uintptr_t next_instruction) {
  seccomp_data data{static_cast<int>(call.number), AUDIT_ARCH_X86_64, next_instruction};
  std::ranges::copy(call.arguments, data.args);
  return data;
}

}  // namespace

SeccompFilters SeccompFilters::of(pid_t stopped_thread) {
  SeccompFilters copy;
  for (std::vector<sock_filter> program(BPF_MAXINSNS); true;) {
    const long lines = ::syscall(SYS_ptrace, PTRACE_SECCOMP_GET_FILTER, stopped_thread,
                                 copy.filters_.size(), program.data());
    if (lines <= 0) {
      return copy;
    }
    copy.filters_.emplace_back(program.begin(), program.begin() + lines);
  }
}

bool SeccompFilters::has(std::span<const sock_filter> filter) const {
  return std::ranges::any_of(filters_, [&](const std::vector<sock_filter>& program) {
    return std::ranges::equal(std::as_bytes(std::span(program)), std::as_bytes(filter));
  });
}

bool SeccompFilters::any_gives(uint32_t verdict, const SystemCall& call) const {
  return std::ranges::any_of(filters_, [&](const std::vector<sock_filter>& program) {
    return verdict_of(program, as_filters_see(call, 0)) == verdict;
  });
}

bool SeccompFilters::forbid(const SystemCall& call, uintptr_t next_instruction) const {
  const seccomp_data data = as_filters_see(call, next_instruction);
  return std::ranges::any_of(filters_, [&](const std::vector<sock_filter>& program) {
    const uint32_t action = verdict_of(program, data) & SECCOMP_RET_ACTION_FULL;
    return action != SECCOMP_RET_ALLOW && action != SECCOMP_RET_LOG &&
           action != SECCOMP_RET_USER_NOTIF;
  });
}

}  // namespace spillway
