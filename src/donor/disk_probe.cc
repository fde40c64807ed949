#include "donor/disk_probe.h"

#include <spdlog/spdlog.h>

namespace spillway {

void DiskProbe::try_disk() {
  const Instant now = ledger_.env().clock.now();
  if (slab_ || now < next_try_) {
    return;
  }
  next_try_ = now + kInterval;
  const uint64_t size = std::min(ledger_.options().slab_size, kPageSize);
  auto slab = ledger_.env().disk.allocate(size);
  if (!slab) {
    return;
  }
  slab_ = *std::move(slab);
  const auto zeros = std::make_shared<Buffer>(size);
  std::ranges::fill(zeros->bytes(), std::byte{0});
  const Extent all{0, static_cast<uint32_t>(size)};
  slab_->write({&all, 1}, zeros, [this](const Status& written) {
    if (written && !ledger_.disk_is_failing()) {
      spdlog::info("the disk keeps up again: lending resumes");
      on_success_();
    }
    slab_.reset();
  });
}

}  // namespace spillway
