// Writes one page in sixteen of 64 MiB, and checks them. In small pages that takes 4 MiB.

#include "kit/pages.h"

int main() {
  constexpr size_t kStride = 16;
  auto pages = programs::Pages::map(64 * programs::kPagesPerMiB);
  for (size_t page = 0; page < pages.count(); page += kStride) {
    pages.write(page);
  }
  for (size_t page = 0; page < pages.count(); page += kStride) {
    pages.check(page);
  }
}
