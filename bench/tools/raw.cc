// The floor under every other figure: plain TCP on loopback between two processes that both poll.

#include <sys/socket.h>
#include <sys/wait.h>

#include <vector>

#include "base/bytes.h"
#include "loopback.h"
#include "tools.h"

namespace spillway::bench {
namespace {

constexpr uint64_t kStreamChunk = 256 * kKiB;
constexpr uint64_t kStreamRound = 64 * kMiB;

struct RawOptions {
  uint32_t delay_us = 0;
  uint32_t milliseconds = 2000;
};

bool poll_for(const Fd& socket, MutableBytes bytes) {
  while (!bytes.empty()) {
    const ssize_t got = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (got == 0 || (got < 0 && errno != EAGAIN)) {
      return false;
    }
    bytes = bytes.subspan(std::max<ssize_t>(got, 0));
  }
  return true;
}

// Answers each number with that many bytes.
void serve(const Fd& socket) {
  const std::vector<std::byte> data(kStreamChunk);
  for (uint64_t wanted = 0; poll_for(socket, mutable_bytes_of(wanted));) {
    for (uint64_t sent = 0; sent < wanted; sent += kStreamChunk) {
      ::send(socket.get(), data.data(), std::min(wanted - sent, kStreamChunk), MSG_NOSIGNAL);
    }
  }
}

// Times fetches of `size` bytes. Like the library, it holds each reply back for the delay.
Histogram fetch_repeatedly(const Fd& socket, uint64_t size, const RawOptions& options) {
  Histogram latencies;
  std::vector<std::byte> chunk(std::min(size, kStreamChunk));
  while (latencies.total() < std::chrono::milliseconds(options.milliseconds)) {
    const Instant start = monotonic_now();
    CHECK(::send(socket.get(), &size, sizeof(size), MSG_NOSIGNAL) == sizeof(size));
    for (uint64_t got = 0; got < size; got += chunk.size()) {
      CHECK(poll_for(socket, chunk));
    }
    const Instant arrival = monotonic_now() + std::chrono::microseconds(options.delay_us);
    while (monotonic_now() < arrival) {
    }
    latencies.record(monotonic_now() - start);
  }
  return latencies;
}

Result<int> measure(const RawOptions& options) {
  TRY_ASSIGN(Pair pair, connect_pair());
  const pid_t server = ::fork();
  if (server < 0) {
    return errno_failure("fork");
  }
  if (server == 0) {
    pair.client.reset();
    serve(pair.server);
    ::_exit(0);
  }
  const Histogram exchanges = fetch_repeatedly(pair.client, kPageSize, options);
  const Histogram rounds = fetch_repeatedly(pair.client, kStreamRound, options);
  pair.client.reset();
  ::waitpid(server, nullptr, 0);
  fmt::print("{{\"exchange\": {}, \"stream_bytes_per_second\": {:.0f}}}\n", to_json(exchanges),
             static_cast<double>(rounds.count() * kStreamRound) / (rounds.total() / 1.0s));
  return 0;
}

}  // namespace

void add_raw_command(Command program) {
  const auto options = std::make_shared<RawOptions>();
  Command raw = program.subcommand("raw", "Time a polled 4 KiB TCP exchange, and a TCP stream");
  raw.number("--delay-us", options->delay_us, "Added to each round trip");
  raw.number("--milliseconds", options->milliseconds, "How long each of the two runs");
  raw.on_run([options] { return measure(*options); });
}

}  // namespace spillway::bench
