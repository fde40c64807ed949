#include "pager/process/helper/helper_code.h"

#include <cpuid.h>

extern "C" const std::byte spillway_helper_start[];
extern "C" const std::byte spillway_helper_keys_open[];
extern "C" const std::byte spillway_helper_syscall[];
extern "C" const std::byte spillway_helper_end[];

asm(R"(
  .pushsection .rodata
  .intel_syntax noprefix
spillway_helper_start:
  xor eax, eax                # No protection key keeps this thread out.
  xor ecx, ecx
  xor edx, edx
  wrpkru
spillway_helper_keys_open:
  lea rbx, [rip + spillway_helper_start + 4096]
.Lnext_list:
  xor eax, eax                # read(0, list, 8192)
  xor edi, edi
  mov rsi, rbx
  mov edx, 8192
  syscall
  test rax, rax
  jle .Lorphaned
  mov r12, [rbx]
  mov r13, [rbx + 8]
.Lnext_entry:
  mov rax, [r13]
  mov rdi, [r13 + 8]
  mov rsi, [r13 + 16]
  mov rdx, [r13 + 24]
  mov r10, [r13 + 32]
  mov r8, [r13 + 40]
  mov r9, [r13 + 48]
spillway_helper_syscall:
  syscall
  mov [r13], rax
  add r13, 56
  dec r12
  jnz .Lnext_entry
  mov eax, 1                  # write(1, &count, 8)
  mov edi, 1
  mov rsi, rbx
  mov edx, 8
  syscall
  jmp .Lnext_list
.Lorphaned:
  mov eax, 186                # tkill(gettid(), SIGKILL)
  syscall
  mov edi, eax
  mov esi, 9
  mov eax, 200
  syscall
  mov edi, 137                # exit_group(137), for a namespace's first process ignores that
  mov eax, 231
  syscall
spillway_helper_end:
  .att_syntax
  .popsection
)");

namespace spillway::helper_code {

static_assert(kListOffset == 4096 && kListBytes == 8192 && sizeof(ListEntry) == 56);

std::span<const std::byte> bytes() {
  return {spillway_helper_start, spillway_helper_end};
}

bool has_protection_keys() {
  static const bool has = [] {
    unsigned features = 0;
    unsigned unused = 0;
    __get_cpuid_count(7, 0, &unused, &unused, &features, &unused);
    return (features & bit_OSPKE) != 0;
  }();
  return has;
}

size_t entry_offset() {
  return has_protection_keys() ? 0 : spillway_helper_keys_open - spillway_helper_start;
}

size_t syscall_offset() {
  return spillway_helper_syscall - spillway_helper_start;
}

}  // namespace spillway::helper_code
