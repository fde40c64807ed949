#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "os/event_loop.h"
#include "volume/options.h"

namespace spillway {

// A list of peers that something outside keeps, followed by a thread of its own because asking
// blocks. While asking fails, the last answer stands.
class PeerSource {
 public:
  using Answer = Result<std::vector<Candidate>>;

  // The thread's side.
  class Follower {
   public:
    const std::stop_token& stop() const { return stop_; }
    // False if it was cut short, and the thread should end.
    bool sleep(Duration duration) const;
    void tell(Answer answer) const;
    // Runs `action` on the loop, unless the source has gone by then.
    void post(std::function<void()> action) const;

   private:
    friend PeerSource;
    Follower(PeerSource& source, std::stop_token stop) : source_(source), stop_(std::move(stop)) {}

    PeerSource& source_;
    std::stop_token stop_;
  };

  // `name` is for the log. `on_change` comes from the loop, which must outlive this.
  PeerSource(EventLoop& loop, std::string name, std::function<void()> on_change)
      : loop_(loop), name_(std::move(name)), on_change_(std::move(on_change)) {}

  // Takes an answer that was got on the loop's own thread. Returns whether the list changed.
  bool accept(Answer answer);
  // Runs `follow` on the thread, which the destructor stops.
  void start(std::function<void(const Follower&)> follow);

  const std::vector<Candidate>& candidates() const { return candidates_; }
  bool is_failing() const { return failing_; }

 private:
  EventLoop& loop_;
  std::string name_;
  std::function<void()> on_change_;
  std::vector<Candidate> candidates_;
  bool failing_ = false;
  std::jthread thread_;
};

}  // namespace spillway
