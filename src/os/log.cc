#include "os/log.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>

#include "base/clock.h"
#include "base/size.h"
#include "os/threads.h"

namespace spillway {
namespace {

constexpr size_t kMostQueuedLogBytes = 1 * kMiB;
// A line is normally out before its caller goes on, so that a SIGKILL loses none.
constexpr Duration kLinePatience = 20ms;
constexpr Duration kLastLinesPatience = 1s;

// The program may have made the descriptor that it shares with us non-blocking.
void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(STDERR_FILENO, text.data(), text.size());
    if (written > 0) {
      text.remove_prefix(written);
    } else if (pollfd room{STDERR_FILENO, POLLOUT}; errno == EAGAIN) {
      ::poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// Never destroyed: its thread may be inside write() when the process ends.
class LogQueue {
 public:
  static LogQueue& instance() {
    static auto* const queue = new LogQueue;
    return *queue;
  }

  // A process that was forked from the owner has no writing thread.
  bool is_ours() const { return ::getpid() == owner_; }
  void take_over() { owner_ = ::getpid(); }

  void add(std::string_view line) {
    std::unique_lock lock(mutex_);
    const bool was_behind = unwritten_ > 0;
    if (unwritten_ + line.size() > kMostQueuedLogBytes) {
      ++dropped_;
      return;
    }
    if (dropped_ > 0) {
      append(fmt::format("spillway: {} lines were dropped, since nobody read this log\n",
                         std::exchange(dropped_, 0)));
    }
    append(line);
    start_writer();
    changed_.notify_all();
    if (!was_behind) {
      changed_.wait_for(lock, kLinePatience, [this] { return unwritten_ == 0; });
    }
  }

  void prepare() {
    const std::lock_guard lock(mutex_);
    start_writer();
  }

  void drain() {
    std::unique_lock lock(mutex_);
    for (uint64_t seen = written_; unwritten_ > 0; seen = written_) {
      if (!changed_.wait_for(lock, kLastLinesPatience, [&] { return written_ != seen; })) {
        return;
      }
    }
  }

 private:
  void append(std::string_view line) {
    queued_.append(line);
    unwritten_ += line.size();
  }

  // Not before the first line, since some commands need to be without threads. If it throws, the
  // logger catches that, and the next line tries again.
  void start_writer() {
    if (!has_writer_) {
      const SignalsBlocked blocked;
      std::thread([this] { write_for_ever(); }).detach();
      has_writer_ = true;
    }
  }

  // A line at a time, so that lines of processes that share a pipe do not mix.
  [[noreturn]] void write_for_ever() {
    ::pthread_setname_np(::pthread_self(), "log");
    run_promptly(0);
    std::string taken;
    for (std::unique_lock lock(mutex_); true; taken.clear()) {
      changed_.wait(lock, [this] { return !queued_.empty(); });
      taken.swap(queued_);
      for (std::string_view rest = taken; !rest.empty();) {
        const std::string_view line = rest.substr(0, std::min(rest.find('\n'), rest.size()) + 1);
        lock.unlock();
        write_to_stderr(line);
        lock.lock();
        rest.remove_prefix(line.size());
        unwritten_ -= line.size();
        written_ += line.size();
        changed_.notify_all();
      }
    }
  }

  pid_t owner_ = ::getpid();
  std::mutex mutex_;
  std::condition_variable changed_;
  std::string queued_;
  size_t unwritten_ = 0;  // Includes what the writer has taken.
  uint64_t written_ = 0;
  uint64_t dropped_ = 0;
  bool has_writer_ = false;
};

class QueuedSink : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (queue_.is_ours()) {
      queue_.add({line.data(), line.size()});
    } else if (pollfd room{STDERR_FILENO, POLLOUT};
               ::poll(&room, 1, kLastLinesPatience / 1ms) > 0) {
      write_to_stderr({line.data(), line.size()});
    }
  }

  void flush_() override {
    if (queue_.is_ours()) {
      queue_.drain();
    }
  }

  LogQueue& queue_ = LogQueue::instance();
};

}  // namespace

void start_logging() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("spillway", std::make_shared<QueuedSink>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %n %l: %v", spdlog::pattern_time_type::utc);
  if (const char* level = std::getenv("SPILLWAY_LOG")) {
    spdlog::set_level(spdlog::level::from_str(level));
  }
}

void start_log_thread() {
  LogQueue::instance().prepare();
}

void take_over_log() {
  LogQueue::instance().take_over();
}

void finish_logging() {
  spdlog::default_logger()->flush();
}

}  // namespace spillway
