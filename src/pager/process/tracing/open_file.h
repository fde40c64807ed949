#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "os/fd.h"

namespace spillway {

// What one of a thread's descriptors names just now. Keep it for a moment only: while it exists,
// the program cannot close that file. No method sleeps for long on one of the file's locks, nor
// does the closing: see errand.h.
class OpenFile {
 public:
  enum class Direction : uint8_t { kRead, kWrite };

  static std::optional<OpenFile> of(pid_t thread, uint64_t descriptor);

  using Identity = std::pair<dev_t, ino_t>;
  Identity identity() const { return {status_.st_dev, status_.st_ino}; }

  bool is_regular() const { return S_ISREG(status_.st_mode); }
  bool is_pipe() const { return S_ISFIFO(status_.st_mode); }
  bool is_socket() const { return S_ISSOCK(status_.st_mode); }
  bool is_stream_socket() const;
  bool is_unix_socket() const;
  bool is_blocking() const;
  // A pipe, socket or terminal returns what it has; asking for more would change the answer.
  bool fills_every_read() const;
  // Whether a blocking write goes on until all is written.
  bool takes_every_write() const;
  // False if it is certain that fewer bytes than these have ever gone through it.
  bool may_have_carried(uint64_t bytes, Direction direction) const;

  // Of a regular file.
  uint64_t position() const;
  // False if that cannot be found out just now.
  bool has_bytes_to_read() const;
  // Whether a pipe's lock is free, or soon becomes so.
  bool is_unlocked() const;
  // Those of poll() that hold now.
  int events() const;
  // Zero if it is no socket. Reading SO_ERROR clears that.
  int socket_option(int name) const;
  // That of a socket, or for a read, that of a terminal.
  std::optional<std::chrono::milliseconds> timeout(Direction direction) const;

 private:
  OpenFile(pid_t thread, int descriptor) : thread_(thread), descriptor_(descriptor) {}

  // Calls `question` with a descriptor for the file. Nothing if the answer is slow to come.
  template <typename Question>
  auto ask(Question question) const;
  // For one that takes none of the file's locks.
  template <typename Question>
  auto ask_without_lock(Question question) const;

  pid_t thread_;
  int descriptor_;
  std::string net_class_;
  // Null for a socket of a foreign network class, which our copy would change: see net_class.h.
  std::shared_ptr<const Fd> file_;
  struct stat status_ {};
};

}  // namespace spillway
