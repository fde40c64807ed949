#pragma once

#include <memory>

#include "volume/context.h"
#include "volume/member.h"

namespace spillway {

// A slab on the borrower's own disk. It must not be destroyed while a request is outstanding that
// anybody still waits for. A disk that hangs is gone round like a donor that is silent.
class DiskMember final : public Member {
 public:
  // A new slab, labelled with its id. Fails as Disk::allocate() does.
  static Result<std::unique_ptr<DiskMember>> allocate(Context& context);

  // Without `disk`, it waits for the slab that an earlier process has left.
  DiskMember(Context& context, SlabIds::Held id, std::unique_ptr<DiskSlab> disk);
  ~DiskMember() override;

  // Null if that slab was not found.
  void end_wait(std::unique_ptr<DiskSlab> disk);
  void leave_if_retired();

  void read(std::span<const Extent> extents, Urgency urgency, Tagging tagging, Done done) override;
  void write(std::span<const Extent> extents, std::span<const iovec> data, Handover handover,
             Precedence precedence, Done done) override;
  bool can_ask() const override { return disk_ != nullptr; }
  Reach reach() const override;
  SlabId slab() const override { return id_.get(); }
  uint64_t size() const override { return context_.options.slab_size; }
  DonorLink* link() const override { return nullptr; }

 private:
  void note_request();
  void note_answer();
  void tick();
  void set_silence(Duration silence);
  Outcome report(const Error& error) const;

  Context& context_;
  SlabIds::Held id_;
  std::unique_ptr<DiskSlab> disk_;
  unsigned unanswered_ = 0;
  Duration silence_{};  // In ticks, as a donor's is.
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace spillway
