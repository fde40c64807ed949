#include "swap/file_end.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

namespace spillway::swap {
namespace {

TEST(FileEnd, IsAllOfAShortFileAndHalfABufferOfAnyOther) {
  const Fd file(::memfd_create("text", MFD_CLOEXEC));
  std::array<char, 8> buffer{};
  std::string text;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    text += letter;
    ASSERT_EQ(::write(file.get(), &letter, 1), 1);
    const std::string_view end = read_end_of(file, buffer);
    EXPECT_TRUE(text.ends_with(end));
    EXPECT_GE(end.size(), text.size() < buffer.size() ? text.size() : buffer.size() / 2);
  }
}

}  // namespace
}  // namespace spillway::swap
