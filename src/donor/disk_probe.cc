#include "donor/disk_probe.h"

#include <spdlog/spdlog.h>

namespace spillway {

void DiskProbe::try_disk() {
  const Instant now = ledger_.env().clock.now();
  if (slab_ || !while_rewriting_.expired() || now < next_try_) {
    return;
  }
  next_try_ = now + kInterval;
  const uint64_t size = std::min(ledger_.options().slab_size, kPageSize);
  auto slab = ledger_.env().disk.allocate(size);
  if (!slab && !rewrite_a_lent_page(size)) {
    slab = ledger_.env().disk.allocate_probe(size);
  }
  if (!slab) {
    return;
  }
  slab_ = *std::move(slab);
  const auto zeros = std::make_shared<Buffer>(size);
  std::ranges::fill(zeros->bytes(), std::byte{0});
  const Extent all{0, static_cast<uint32_t>(size)};
  slab_->write({&all, 1}, zeros, [this](const Status& written) {
    judge(written);
    slab_.reset();
  });
}

// A full disk has no room for a new slab, but must still take writes to those that it has.
bool DiskProbe::rewrite_a_lent_page(uint64_t size) {
  ledger_.for_each_slab([&](Slab& slab) {
    if (slab.is_writable() && slab.disk && while_rewriting_.expired()) {
      while_rewriting_ = slab.while_in_memory;
      const Extent first{0, static_cast<uint32_t>(size)};
      slab.disk->save({&first, 1}, slab.memory->bytes(), [this](const Status& saved) {
        while_rewriting_.reset();
        judge(saved);
      });
    }
  });
  return !while_rewriting_.expired();
}

void DiskProbe::judge(const Status& written) {
  if (written && !ledger_.disk_is_failing()) {
    spdlog::info("the disk keeps up again: lending resumes");
    on_success_();
  }
}

}  // namespace spillway
