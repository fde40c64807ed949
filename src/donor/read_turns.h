#pragma once

namespace spillway {

// Shares a disk between the reads that programs wait for and the others. The first go ahead, but
// not always, or a busy program would keep its own pages from being repaired.
class ReadTurns {
 public:
  // The queue to take the next read from. One of them must have some.
  template <typename Queue>
  Queue& next(Queue& demands, Queue& others) {
    const bool pass_over = others.empty() || (!demands.empty() && passed_over_ < kMostPassedOver);
    passed_over_ = pass_over && !others.empty() ? passed_over_ + 1 : 0;
    return pass_over ? demands : others;
  }

 private:
  static constexpr unsigned kMostPassedOver = 3;

  unsigned passed_over_ = 0;
};

}  // namespace spillway
