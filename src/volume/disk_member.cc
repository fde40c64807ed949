#include "volume/disk_member.h"

#include <spdlog/spdlog.h>

namespace spillway {

void DiskMember::read(std::span<const Extent> extents, Urgency /*urgency*/, Done done) {
  disk_->read(extents, [this, done = std::move(done)](const Result<Buffer>& data) {
    done(data ? Outcome::kOk : report(data.error()), data ? data->bytes() : Bytes());
  });
}

void DiskMember::write(std::span<const Extent> extents, std::span<const iovec> data,
                       Handover /*handover*/, Precedence /*precedence*/, Done done) {
  const auto copy = std::make_shared<Buffer>(context_.take_buffer());
  CHECK(total_size(extents) <= copy->size());
  std::byte* next = copy->data();
  for (const iovec& part : data) {
    next = std::copy_n(static_cast<const std::byte*>(part.iov_base), part.iov_len, next);
  }
  disk_->write(extents, copy, [this, copy, done = std::move(done)](const Status& status) {
    context_.return_buffer(std::move(*copy));
    done(status ? Outcome::kOk : report(status.error()), {});
  });
}

Outcome DiskMember::report(const Error& error) const {
  if (!damaged) {
    spdlog::warn("{}: local disk failed: {}. Check the file system of the agent's `disk_directory`",
                 context_.options.name, error.message);
  }
  return Outcome::kDiskError;
}

}  // namespace spillway
