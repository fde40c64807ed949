// This needs a processor that has protection keys, as a guest can.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(memory_with_protection_keys_is_paged) {
  constexpr size_t kStripePages = 128;

  const std::array<int, 3> keys = {SYS(pkey_alloc(0, 0)), SYS(pkey_alloc(0, 0)),
                                   SYS(pkey_alloc(0, 0))};
  const auto key_of = [&](size_t page) { return keys[page / kStripePages % keys.size()]; };
  Pages pages = Pages::map(oversize_pages());
  for (size_t page = 0; page < pages.count(); page += kStripePages) {
    SYS(pkey_mprotect(pages.at(page), kStripePages * kPage, kReadWrite, key_of(page)));
  }
  spill(pages);

  const pid_t child = SYS(fork());
  if (child == 0) {
    _exit(0);
  }
  SYS(waitpid(child, nullptr, 0));
  SYS(mprotect(pages.at(pages.count() - 4 * kStripePages), 2 * kStripePages * kPage,
               kReadWrite | PROT_EXEC));
  const size_t were_out = pages.pages_out();
  spilled();
  EXPECT(pages.pages_out() > (were_out + pages.count()) / 2, "only {} of {} pages are out",
         pages.pages_out(), pages.count());
  pages.check_all();

  std::array<int, 2> ends{};
  SYS(pipe(ends.data()));
  SYS(pkey_set(keys[0], PKEY_DISABLE_ACCESS));
  for (size_t page = 0; page < pages.count(); page += kStripePages) {
    EXPECT((write(ends[1], pages.at(page), 1) < 0) == (key_of(page) == keys[0]),
           "page {} has lost its key", page);
  }
}

}  // namespace
}  // namespace programs
