#include "volume/disk_member.h"

#include <spdlog/spdlog.h>

namespace spillway {
namespace {

constexpr Duration kDiskTick = 250ms;
constexpr Duration kDiskStallsAfter = 1s;

}  // namespace

Result<std::unique_ptr<DiskMember>> DiskMember::allocate(Context& context) {
  if (context.disk_is_loading) {
    return failure("it is still being read");
  }
  SlabIds::Held id = context.slab_ids.take_next();
  TRY_ASSIGN(auto disk,
             context.env.disk.allocate_lasting(context.options.slab_size, bytes_of(id.get())));
  return std::make_unique<DiskMember>(context, std::move(id), std::move(disk));
}

DiskMember::DiskMember(Context& context, SlabIds::Held id, std::unique_ptr<DiskSlab> disk)
    : context_(context),
      id_(std::move(id)),
      disk_(std::move(disk)),
      tick_timer_(context.env.clock.new_timer([this] { tick(); })) {
  if (!disk_) {
    note_request();
  }
}

DiskMember::~DiskMember() {
  set_silence({});
  if (disk_ && !context_.keeps_disk_slabs) {
    disk_->erase();
  }
}

void DiskMember::end_wait(std::unique_ptr<DiskSlab> disk) {
  note_answer();
  disk_ = std::move(disk);
  standing = disk_ ? Standing::kLent : Standing::kGone;
  leave_if_retired();
}

void DiskMember::leave_if_retired() {
  if (disk_ && disk_->is_retired()) {
    standing = Standing::kLeaving;
  }
}

void DiskMember::read(std::span<const Extent> extents, Urgency /*urgency*/, Tagging /*tagging*/,
                      Done done) {
  note_request();
  disk_->read(extents, [this, done = std::move(done)](const Result<Buffer>& data) {
    note_answer();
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
  note_request();
  disk_->write(extents, copy, [this, copy, done = std::move(done)](const Status& status) {
    context_.return_buffer(std::move(*copy));
    note_answer();
    done(status ? Outcome::kOk : report(status.error()), {});
  });
}

Reach DiskMember::reach() const {
  if (silence_ >= context_.options.repair_after) {
    return Reach::kSilent;
  }
  return context_.stalled_disk_slabs > 0 || !disk_ ? Reach::kStalled : Reach::kGood;
}

void DiskMember::note_request() {
  if (unanswered_++ == 0) {
    tick_timer_->set(context_.now() + kDiskTick);
  }
}

void DiskMember::note_answer() {
  set_silence({});
  --unanswered_ == 0 ? tick_timer_->cancel() : tick_timer_->set(context_.now() + kDiskTick);
}

void DiskMember::tick() {
  set_silence(silence_ + kDiskTick);
  if (reach() != Reach::kSilent) {
    tick_timer_->set(context_.now() + kDiskTick);
    return;
  }
  spdlog::warn(
      "{}: local disk does not answer; using donors where they have room. Check the file system of "
      "the agent's `disk_directory`",
      context_.options.name);
}

void DiskMember::set_silence(Duration silence) {
  const bool was_stalled = std::exchange(silence_, silence) >= kDiskStallsAfter;
  const bool is_stalled = silence >= kDiskStallsAfter;
  if (was_stalled || is_stalled) {
    context_.stalled_disk_slabs += int{is_stalled} - int{was_stalled};
    context_.note_change();
  }
}

Outcome DiskMember::report(const Error& error) const {
  if (!damaged) {
    spdlog::warn("{}: local disk failed: {}. Check the file system of the agent's `disk_directory`",
                 context_.options.name, error.message);
  }
  context_.disk_is_suspect = true;
  return Outcome::kDiskError;
}

}  // namespace spillway
