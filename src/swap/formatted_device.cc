#include "swap/formatted_device.h"

#include <cstring>
#include <string_view>

#include "base/size.h"

namespace spillway::swap {
namespace {

// The kernel's `union swap_header`: these fields after room for a boot block, and the signature in
// the page's last bytes.
struct HeaderFields {
  uint32_t version = 1;
  uint32_t last_page = 0;
  uint32_t bad_pages = 0;
  std::array<uint8_t, 16> uuid{};
  std::array<char, 16> label{"spillway"};
};
constexpr size_t kHeaderFieldsOffset = 1024;
constexpr std::string_view kSignature = "SWAPSPACE2";

}  // namespace

void FormattedDevice::submit(block::Request request) {
  const bool is_read = request.operation == block::Operation::kRead;
  const bool has_header = request.offset < kPageSize;
  const bool is_aligned = (request.offset | request.length) % kPageSize == 0;
  if (is_closed_ || !is_aligned || request.length == 0) {
    return request.done(false);
  }
  if (is_read && (age_ == Age::kNew || request.offset + request.length == kPageSize)) {
    std::memset(request.data, 0, request.length);
    if (has_header) {
      fill_header(request.data);
    }
    return request.done(true);
  }
  if (has_header) {
    return request.done(false);
  }
  if (request.operation == block::Operation::kWrite) {
    age_ = Age::kInUse;
  }
  pages_.submit(std::move(request));
}

void FormattedDevice::fill_header(std::byte* page) const {
  const HeaderFields fields{.last_page = static_cast<uint32_t>(size() / kPageSize - 1)};
  std::memcpy(page + kHeaderFieldsOffset, &fields, sizeof fields);
  std::memcpy(page + kPageSize - kSignature.size(), kSignature.data(), kSignature.size());
}

}  // namespace spillway::swap
