#include "engine/sizes.h"

#include <array>

namespace spillway::engine {

Status Sizes::check(uint64_t configured) const {
  if (std::ranges::count(std::array<uint64_t, 3>{total, total_multiple, resident}, 0) < 2) {
    return failure("give only one of --memory, --total and --total-multiple");
  }
  if (resident != 0 && (resident < kSmallestResident || resident > configured)) {
    return failure("the resident size must be from {} to the container's limit of {}",
                   format_size(kSmallestResident), format_size(configured));
  }
  if (total != 0 && total < configured) {
    return failure("the total includes the container's limit of {}, so it cannot be less",
                   format_size(configured));
  }
  if (total_multiple > kLargestMultiple) {
    return failure("--total-multiple must be at most {}", kLargestMultiple);
  }
  return {};
}

}  // namespace spillway::engine
