#include "os/scribe.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

namespace spillway {

void Scribe::change(const Path& path, std::optional<std::string> text) {
  std::unique_lock lock(mutex_);
  const bool is_behind = unwritten_ != 0;
  failed_.erase(path);
  enqueue(path, std::move(text));
  if (!is_behind && patience_ > 0s) {
    written_.wait_for(lock, patience_, [this] { return unwritten_ == 0; });
  }
}

void Scribe::retry_failures() {
  const std::lock_guard lock(mutex_);
  for (auto& [path, text] : std::exchange(failed_, {})) {
    enqueue(path, std::move(text));
  }
}

void Scribe::enqueue(const Path& path, std::optional<std::string> text) {
  if (changes_.insert_or_assign(path, std::move(text)).second) {
    ++unwritten_;
    worker_.add_task([this] { write_next(); });
  }
}

void Scribe::write_next() {
  std::unique_lock lock(mutex_);
  const auto next = changes_.extract(changes_.begin());
  lock.unlock();
  Status written;
  if (const std::optional<std::string>& text = next.mapped()) {
    written = write_(next.key(), *text);
    if (!std::exchange(fails_, !written) && !written) {
      spdlog::error("{}: {}", complaint_, written.error().message);
    }
  } else {
    ::unlink(next.key().c_str());
  }
  lock.lock();
  if (!written && !changes_.contains(next.key())) {
    failed_[next.key()] = next.mapped().value_or("");
  }
  --unwritten_;
  written_.notify_one();
}

}  // namespace spillway
