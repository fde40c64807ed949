// Programs that once made the pager repeat a fault for ever.

#include <fcntl.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// The kernel lets such a mapping be registered with a userfaultfd, but not be filled through one.
HAZARD(private_mapping_of_dev_zero) {
  Pages zero = Pages::map(limit_pages() / 3, MAP_PRIVATE, SYS(open("/dev/zero", O_RDWR)));
  for (size_t i = 0; i < zero.count() / 2; ++i) {
    zero.write(i);
  }
  const Pages pressure = spilled();
  pressure.check_all();
  zero.check_all();
  zero.write_all();
  pressure.check_all();
  zero.check_all();
}

}  // namespace
}  // namespace programs
