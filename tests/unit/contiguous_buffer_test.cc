#include "os/contiguous_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "os/direct_io.h"

namespace spillway {
namespace contiguous_buffer_test {

bool is_all(Bytes bytes, std::byte value) {
  return std::cmp_equal(std::ranges::count(bytes, value), bytes.size());
}

TEST(ContiguousBuffer, NoneSharesItsBytesOrLosesThemWhileInUse) {
  std::list<ContiguousBuffer> buffers(9);  // One more than there are.
  uint8_t number = 0;
  for (const ContiguousBuffer& buffer : buffers) {
    ASSERT_EQ(buffer.bytes().size(), kDiskBufferSize);
    std::ranges::fill(buffer.bytes(), std::byte{++number});
  }
  buffers.pop_front();
  ContiguousBuffer::drop_all();
  number = 1;
  for (const ContiguousBuffer& buffer : buffers) {
    EXPECT_TRUE(is_all(buffer.bytes(), std::byte{++number}));
  }
}

TEST(ContiguousBuffer, IsDroppedOnceNoneIsInUse) {
  std::ranges::fill(ContiguousBuffer().bytes(), std::byte{1});
  ContiguousBuffer::drop_all();
  EXPECT_TRUE(is_all(ContiguousBuffer().bytes(), std::byte{0}));
}

}  // namespace contiguous_buffer_test
}  // namespace spillway
