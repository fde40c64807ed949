#include "swap/file_end.h"

#include <unistd.h>

#include <algorithm>

namespace spillway::swap {

std::string_view read_end_of(const Fd& file, std::span<char> buffer) {
  size_t filled = 0;
  for (off_t offset = 0; true;) {
    const ssize_t length = ::pread(file.get(), &buffer[filled], buffer.size() - filled, offset);
    if (length <= 0) {
      return {buffer.data(), length == 0 ? filled : 0};
    }
    offset += length;
    filled += length;
    if (filled == buffer.size()) {
      filled /= 2;
      std::ranges::copy(buffer.last(filled), buffer.begin());
    }
  }
}

}  // namespace spillway::swap
