// growing_table shared|private MIB: fills that much, and reads an older page after each new one.

#include <random>

#include "kit/expect.h"
#include "kit/pages.h"

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 3, "usage: growing_table shared|private MIB");
  Pages table = Pages::map(std::stoul(words[2]) * kPagesPerMiB,
                           std::string_view(words[1]) == "shared" ? kAnonymousShared : kPrivate);
  std::minstd_rand random(table.count());
  for (size_t page = 0; page < table.count(); ++page) {
    table.write(page);
    table.check(random() % (page + 1));
  }
}
