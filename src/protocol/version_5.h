#pragma once

// How the frames of version 5 differ: it has flags on other kinds for what are now kinds of their
// own. Only Call and the donor's Session need to know. See docs/wire-format.md.

#include "protocol/messages.h"

namespace spillway {

// On a witness's farewell, with a Name::of_volume(): delete that volume's slabs. Nothing proves the
// caller's right to ask, so only a donor of version 5 obeys it. The reply has VolumeReports.
constexpr uint16_t kFlagForget = 512;

Header to_version_5(Header request);
// The flags stay, since some replies have to repeat them.
Header from_version_5(Header request);

}  // namespace spillway
