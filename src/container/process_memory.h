#pragma once

#include <sys/types.h>

#include <span>

#include "base/result.h"
#include "container/range.h"

// Reading and writing the memory of another process.
namespace spillway {

// Waits for the pager, like any other access, where a page is paged out.
Status read_memory(pid_t thread, uintptr_t address, std::span<std::byte> into);
// The same for several ranges, which arrive one after another.
Status gather_memory(pid_t thread, std::span<const Range> ranges, std::byte* into);
Status write_memory(pid_t thread, uintptr_t address, std::span<const std::byte> from);
// Fails instead.
Status peek_memory(pid_t thread, uintptr_t address, std::span<std::byte> into);

}  // namespace spillway
