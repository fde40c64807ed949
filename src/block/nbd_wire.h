#pragma once

// The numbers and layouts of the NBD protocol, as far as this server speaks it. They are specified
// in https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md.

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/size.h"

namespace spillway::nbd {

// An integer as it is on the wire: most significant byte first, and with no alignment.
template <typename T>
class Big {
 public:
  Big(T value = T{}) {
    for (size_t i = 0; i < sizeof(T); ++i) {
      bytes_[sizeof(T) - 1 - i] = static_cast<uint8_t>(static_cast<uint64_t>(value) >> (8 * i));
    }
  }

  operator T() const {
    uint64_t value = 0;
    for (const uint8_t byte : bytes_) {
      value = value << 8 | byte;
    }
    return static_cast<T>(value);
  }

 private:
  std::array<uint8_t, sizeof(T)> bytes_;
};

template <typename Layout>
std::string encode(const Layout& layout) {
  return {reinterpret_cast<const char*>(&layout), sizeof(layout)};
}

template <typename Layout>
Layout decode(std::string_view bytes) {
  CHECK(bytes.size() >= sizeof(Layout));
  Layout layout;
  std::memcpy(static_cast<void*>(&layout), bytes.data(), sizeof(layout));
  return layout;
}

constexpr uint32_t kMaxPayload = 32 * kMiB;

// The handshake.

constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint16_t kFixedNewstyle = 1 << 0;
constexpr uint16_t kNoZeroes = 1 << 1;

struct Greeting {
  Big<uint64_t> magic = 0x4e42444d41474943;
  Big<uint64_t> style = kOptionMagic;
  Big<uint16_t> flags = kFixedNewstyle | kNoZeroes;
};

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
};

struct OptionHeader {
  Big<uint64_t> magic;
  Big<Option> option;
  Big<uint32_t> length;
};

enum class Answer : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kUnsupported = 0x80000001,
  kInvalid = 0x80000003,
  kUnknownExport = 0x80000006,
};

struct AnswerHeader {
  Big<uint64_t> magic = 0x3e889045565a9;
  Big<Option> option;
  Big<Answer> answer;
  Big<uint32_t> length;
};

constexpr uint16_t kHasFlags = 1 << 0;
constexpr uint16_t kCanFlush = 1 << 2;
constexpr uint16_t kCanForceUnitAccess = 1 << 3;
constexpr uint16_t kCanTrim = 1 << 5;
constexpr uint16_t kCanWriteZeroes = 1 << 6;
constexpr uint16_t kCanMultiConnect = 1 << 8;

struct Export {
  Big<uint64_t> size;
  Big<uint16_t> flags =
      kHasFlags | kCanFlush | kCanForceUnitAccess | kCanTrim | kCanWriteZeroes | kCanMultiConnect;
};

struct ExportInfo {
  Big<uint16_t> type = 0;
  Export description;
};

struct BlockSizeInfo {
  Big<uint16_t> type = 3;
  Big<uint32_t> minimum = 1;
  Big<uint32_t> preferred = kPageSize;
  Big<uint32_t> maximum = kMaxPayload;
};

// Transmission.

constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint16_t kForceUnitAccess = 1 << 0;
constexpr uint16_t kNoHole = 1 << 1;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
};

struct RequestHeader {
  Big<uint32_t> magic;
  Big<uint16_t> flags;
  Big<Command> command;
  Big<uint64_t> cookie;
  Big<uint64_t> offset;
  Big<uint32_t> length;
};

struct SimpleReply {
  Big<uint32_t> magic = 0x67446698;
  Big<uint32_t> error;  // NBD's error numbers are Linux's.
  Big<uint64_t> cookie;
};

enum class Chunk : uint16_t { kNone = 0, kData = 1, kError = 0x8001 };

// Each structured reply here is a single chunk.
struct ChunkHeader {
  Big<uint32_t> magic = 0x668e33ef;
  Big<uint16_t> is_last = 1;
  Big<Chunk> type;
  Big<uint64_t> cookie;
  Big<uint32_t> length;
};

struct ErrorChunk {
  Big<uint32_t> error;
  Big<uint16_t> message_length;
};

}  // namespace spillway::nbd
