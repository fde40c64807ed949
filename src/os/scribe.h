#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"
#include "os/file.h"
#include "os/worker.h"

namespace spillway {

// Changes files on a thread of its own, since their file system may hang. Any thread may call it.
class Scribe {
 public:
  using Write = Status (*)(const Path&, std::string_view);

  // The first of a run of failures is logged, after `complaint`.
  Scribe(const char* name, Write write, Duration patience, const char* complaint)
      : write_(write), patience_(patience), complaint_(complaint), worker_(name) {}

  // No text means removal. Waits for up to the patience, unless it is behind already.
  void change(const Path& path, std::optional<std::string> text);
  void retry_failures();

 private:
  void enqueue(const Path& path, std::optional<std::string> text);
  void write_next();

  const Write write_;
  const Duration patience_;
  const char* const complaint_;
  bool fails_ = false;  // The worker's.

  std::mutex mutex_;
  std::condition_variable written_;
  std::map<Path, std::optional<std::string>> changes_;
  std::map<Path, std::string> failed_;  // None of these has been changed since.
  size_t unwritten_ = 0;
  Worker worker_;
};

}  // namespace spillway
