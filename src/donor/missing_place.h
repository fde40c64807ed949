#pragma once

#include <vector>

#include "env/clock.h"
#include "env/disk.h"

namespace spillway {

// The place of a parked slab that its record names and the disk lacks. That disk may only not be
// mounted, so the slab is not reported as gone: its reads fail, and the next donor looks again.
class MissingPlace final : public DiskSlab {
 public:
  explicit MissingPlace(Clock& clock) : timer_(clock.new_timer([this] { fail_one(); })) {}

  void read(std::span<const Extent> /*extents*/, Read done) override {
    fail_later([done = std::move(done)](const Status& failed) { done(failed.error()); });
  }
  void write(std::span<const Extent> /*extents*/, std::shared_ptr<const Buffer> /*data*/,
             Written done) override {
    fail_later(std::move(done));
  }
  void save(std::span<const Extent> /*extents*/, Bytes /*memory*/, Written done) override {
    fail_later(std::move(done));
  }
  void stamp(const DiskStamp& /*stamp*/, Written done) override { fail_later(std::move(done)); }
  bool start_gathering() override { return false; }
  bool is_gathering() const override { return false; }
  void abandon_saves() override {}
  void annotate(Bytes /*note*/) override {}
  void erase() override {}
  bool is_retired() const override { return true; }

 private:
  void fail_later(Written done) {
    waiting_.push_back(std::move(done));
    timer_->set_soon();
  }

  // One for each turn, since a callback may destroy this object.
  void fail_one() {
    const Written done = std::move(waiting_.front());
    waiting_.erase(waiting_.begin());
    if (!waiting_.empty()) {
      timer_->set_soon();
    }
    done(failure("the slab is not on the disk"));
  }

  std::vector<Written> waiting_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
