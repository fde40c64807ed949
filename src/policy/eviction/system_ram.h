#pragma once

#include <string_view>
#include <vector>

#include "container/range.h"

namespace spillway::policy {

// The physical addresses that are ordinary memory. Reading any other can upset a device.
class SystemRam {
 public:
  // From the text of /proc/iomem, in which all addresses are zero without CAP_SYS_ADMIN.
  explicit SystemRam(std::string_view iomem = {});

  bool has_page(uint64_t address) const;

 private:
  std::vector<Range> ranges_;
};

}  // namespace spillway::policy
