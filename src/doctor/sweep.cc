#include "doctor/sweep.h"

#include "sweep/kernel_slot_reader.h"

namespace spillway::doctor {

Finding check_sweep() {
  const Status possible = sweep::can_sweep();
  if (possible) {
    return good("the kernel's swap tables can be read, so dead pages leave the donors");
  }
  return warning("cannot sweep, so dead pages may stay on donors: " + possible.error().message,
                 "run as root, on a kernel with BTF and CONFIG_KALLSYMS_ALL, such as Debian's");
}

}  // namespace spillway::doctor
