#include "base/cpus.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"

namespace spillway {

Result<Cpus> Cpus::parse(std::string_view text) {
  const bool in_thousandths = text.ends_with('m');
  const auto number = parse_number<double>(text.substr(0, text.size() - (in_thousandths ? 1 : 0)));
  const double wanted = std::round(number.value_or(0) * (in_thousandths ? 1 : kPerCpu));
  if (!std::isfinite(wanted) || wanted < kLeast) {
    return failure("'{}' is not a number of CPUs from {} up, such as 2, 0.5 or 500m", text,
                   Cpus{kLeast}.to_string());
  }
  return Cpus{static_cast<uint32_t>(std::min<double>(wanted, kUnlimited))};
}

std::string Cpus::to_string() const {
  return fmt::format("{}", count());
}

}  // namespace spillway
