#include "protocol/version_5.h"

namespace spillway {
namespace {

struct FlaggedKind {
  Kind kind;
  Kind old_kind;
  uint16_t old_flag;
};

constexpr std::array kFlaggedKinds = {FlaggedKind{Kind::kUnpark, Kind::kKeep, 1024},
                                      FlaggedKind{Kind::kListVolumes, Kind::kFarewell, 256}};

}  // namespace

Header to_version_5(Header request) {
  for (const auto& [kind, old_kind, old_flag] : kFlaggedKinds) {
    if (request.kind == kind) {
      request.kind = old_kind;
      request.flags |= old_flag;
    }
  }
  return request;
}

Header from_version_5(Header request) {
  for (const auto& [kind, old_kind, old_flag] : kFlaggedKinds) {
    if (request.kind == old_kind && (request.flags & old_flag) != 0) {
      request.kind = kind;
    }
  }
  return request;
}

}  // namespace spillway
