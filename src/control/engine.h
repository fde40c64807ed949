#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace spillway {

// What moves a host's pages: Spillway's own pager, or the kernel's swap onto Spillway's devices.
enum class EngineKind : uint8_t { kUserfaultfd, kSwap };

constexpr std::string_view name_of(EngineKind engine) {
  return engine == EngineKind::kSwap ? "swap" : "userfaultfd";
}

inline Result<EngineKind> parse_engine(std::string_view name) {
  for (const EngineKind engine : {EngineKind::kSwap, EngineKind::kUserfaultfd}) {
    if (name == name_of(engine)) {
      return engine;
    }
  }
  return failure(R"(expected "swap" or "userfaultfd")");
}

}  // namespace spillway
