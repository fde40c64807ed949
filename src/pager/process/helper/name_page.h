#pragma once

#include <cstdint>

namespace spillway {

// Where the pager writes the name of an address space, which a fork must wipe.
// The same in every process, so that one look tells which of the spaces a process runs in. Above
// the stack, so that a fork reaches the fork barrier's page only when it has copied all else.
constexpr uintptr_t kUsualNamePage = 0x7fff'ffff'c000;

}  // namespace spillway
