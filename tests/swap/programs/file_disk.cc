// A KernelDevice whose bytes are in a file, to test the transports without the rest of Spillway.
// FOLDER holds that file, `bytes`, and the device's own folder, `device`.
//
//   file_disk keep FOLDER [TRANSPORT]     Creates the device. Starts a server, and another whenever
//                                         one has died, but none while FOLDER/rest exists.
//   file_disk clear FOLDER [COMMAND...]   Fails its requests, runs the command, and removes it.
//
// A server writes its process id to FOLDER/pid at once, and to FOLDER/serving once it has started
// the device, whose path is then in FOLDER/node. It keeps writes waiting while FOLDER/hold-writes
// exists, and all requests while FOLDER/hold-all does; FOLDER/held says how many. When FOLDER/cut
// appears, it shuts its sockets down. If FOLDER/lost holds a page's number, reads of that page
// fail.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <deque>

#include "base/text.h"
#include "block/kernel_device.h"
#include "os/run_to_end.h"
#include "os/threads.h"

namespace spillway::block {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr int kMostDescriptors = 64;

bool exists(const char* name) {
  return ::access(name, F_OK) == 0;
}

// Does a turn's requests at the end of the turn. It ignores their order, since the kernel never has
// two in flight that conflict.
class FileDisk final : public Device {
 public:
  FileDisk(EventLoop& loop, Fd file)
      : file_(std::move(file)),
        work_(loop.new_timer([this] { work(); })),
        poll_(loop.new_timer([this] { poll(); })) {
    poll();
  }

  uint64_t size() const override { return ::lseek(file_.get(), 0, SEEK_END); }
  void submit(Request request) override {
    waiting_.push_front(std::move(request));
    work_->set_soon();
  }

 private:
  void poll() {
    holds_writes_ = exists("hold-writes");
    holds_all_ = exists("hold-all");
    lost_page_ = parse_number<uint64_t>(read_file("lost").value_or(""));
    if (::unlink("cut") == 0) {
      for (int descriptor = STDERR_FILENO + 1; descriptor < kMostDescriptors; ++descriptor) {
        ::shutdown(descriptor, SHUT_RDWR);
      }
    }
    work();
    if (std::exchange(reported_held_, waiting_.size()) != waiting_.size()) {
      CHECK(replace_file("held", std::to_string(waiting_.size())));
    }
    poll_->set(monotonic_now() + kPollInterval);
  }

  void work() {
    std::erase_if(waiting_, [this](const Request& request) {
      if (holds_all_ || (holds_writes_ && request.operation == Operation::kWrite)) {
        return false;
      }
      request.done(carry_out(request));
      return true;
    });
  }

  bool carry_out(const Request& request) const {
    const auto length = static_cast<ssize_t>(request.length);
    if (request.operation == Operation::kRead) {
      const bool is_lost = lost_page_ && *lost_page_ * kPageSize >= request.offset &&
                           *lost_page_ * kPageSize < request.offset + request.length;
      return !is_lost && ::pread(file_.get(), request.data, length, request.offset) == length;
    }
    if (request.operation == Operation::kWrite) {
      return ::pwrite(file_.get(), request.data, length, request.offset) == length;
    }
    return ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, request.offset,
                       length) == 0;
  }

  Fd file_;
  std::deque<Request> waiting_;
  size_t reported_held_ = SIZE_MAX;
  bool holds_writes_ = false;
  bool holds_all_ = false;
  std::optional<uint64_t> lost_page_;
  std::unique_ptr<Timer> work_;
  std::unique_ptr<Timer> poll_;
};

Status start(KernelDevice& device) {
  TRY(device.start(kMaxRequestBytes));
  TRY(replace_file("node", device.node().string()));
  return replace_file("serving", std::to_string(::getpid()));
}

void exit_if_failed(const Status& status) {
  if (!status) {
    fmt::print(stderr, "file_disk: {}\n", status.error().message);
    ::_exit(EXIT_FAILURE);
  }
}

Status serve(Fd kept) {
  TRY(replace_file("pid", std::to_string(::getpid())));
  TRY_ASSIGN(const auto loop, EventLoop::create());
  TRY_ASSIGN(Fd file, open_file("bytes", O_RDWR));
  FileDisk disk(*loop, std::move(file));
  TRY_ASSIGN(const auto device, KernelDevice::open("device", std::move(kept)));
  TRY(device->serve(*loop, disk));
  start_thread("start", [&] { exit_if_failed(start(*device)); }).detach();
  while (true) {
    loop->turn(Duration::max());
  }
}

Status keep(const std::vector<std::string>& words) {
  std::optional<Transport> transport;
  if (!words.empty()) {
    TRY_ASSIGN(transport, parse_transport(words.front()));
  }
  TRY_ASSIGN(const auto device,
             KernelDevice::create("device", std::filesystem::file_size("bytes"), transport));
  while (true) {
    if (exists("rest")) {
      std::this_thread::sleep_for(kPollInterval);
    } else if (::fork() == 0) {
      return serve(Fd(::dup(device->kept_descriptor())));
    } else {
      ::wait(nullptr);
    }
  }
}

Status clear(const std::vector<std::string>& command) {
  TRY_ASSIGN(const auto device, KernelDevice::open("device", Fd()));
  if (!command.empty()) {
    TRY(device->fail_requests());
    TRY(run_to_end(command));
  }
  return device->remove();
}

Status run(const std::vector<std::string>& words) {
  if (words.size() < 2 || ::chdir(words[1].c_str()) != 0) {
    return failure("usage: file_disk keep|clear FOLDER ...");
  }
  const std::vector<std::string> rest(words.begin() + 2, words.end());
  return words[0] == "keep" ? keep(rest) : clear(rest);
}

}  // namespace
}  // namespace spillway::block

int main(int count, char** words) {
  spillway::block::exit_if_failed(spillway::block::run({words + 1, words + count}));
}
