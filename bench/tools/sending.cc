// How fast one thread of a donor could send whole slabs to others, and checksum them row by row.
// See journal/donor-to-donor.md.

#include <sys/mman.h>
#include <sys/socket.h>

#include <deque>
#include <numeric>
#include <thread>

#include "loopback.h"
#include "os/splicer.h"
#include "os/threads.h"
#include "protocol/messages.h"
#include "protocol/payload_tagger.h"
#include "tools.h"

namespace spillway::bench {
namespace {

struct SendingOptions {
  uint64_t size = 4 * kGiB;  // Far more than a processor's caches.
  uint32_t receivers = 4;
  bool is_approved = false;
  bool splices = false;

  std::unique_ptr<PayloadTagger> new_tagger() const {
    return PayloadTagger::create({std::byte{1}}, is_approved ? Suite::kApproved : Suite::kStandard);
  }
};

// Each word has its own number.
MutableBytes make_slabs(uint64_t size) {
  void* const start =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(start != MAP_FAILED);
  ::madvise(start, size, MADV_HUGEPAGE);
  auto* const words = static_cast<uint64_t*>(start);
  std::iota(words, words + size / sizeof *words, uint64_t{0});
  return {static_cast<std::byte*>(start), size};
}

iovec frame_of(MutableBytes slabs, uint64_t number) {
  return {&slabs[number * kMaxPayloadSize], kMaxPayloadSize};
}

// Takes every frame whose turn is this receiver's into its own slabs, and checks its tag.
void receive_frames(const Fd& socket, MutableBytes slabs, uint32_t turn,
                    const SendingOptions& options) {
  const auto tagger = options.new_tagger();
  for (uint64_t number = turn; number < slabs.size() / kMaxPayloadSize;
       number += options.receivers) {
    PayloadTagger::Tag tag{};
    std::array parts{frame_of(slabs, number), iovec{tag.data(), tag.size()}};
    msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    CHECK(::recvmsg(socket.get(), &message, MSG_WAITALL) == kMaxPayloadSize + sizeof tag);
    CHECK(tagger->tag(number, std::span(parts).first(1)) == tag);
  }
}

void send_frames(const std::deque<Pair>& links, MutableBytes slabs, const SendingOptions& options) {
  const auto tagger = options.new_tagger();
  for (uint64_t number = 0; number < slabs.size() / kMaxPayloadSize; ++number) {
    const iovec frame = frame_of(slabs, number);
    const PayloadTagger::Tag tag = tagger->tag(number, {&frame, 1});
    const Fd& socket = links[number % links.size()].server;
    for (MutableBytes rest(static_cast<std::byte*>(frame.iov_base), frame.iov_len);
         !rest.empty();) {
      const iovec part{rest.data(), rest.size()};
      const ssize_t sent = options.splices
                               ? splice_to(socket, {&part, 1}).value_or(-1)
                               : ::send(socket.get(), rest.data(), rest.size(), MSG_MORE);
      CHECK(sent > 0);
      rest = rest.subspan(sent);
    }
    CHECK(::send(socket.get(), tag.data(), tag.size(), 0) == sizeof tag);
  }
}

void checksum_rows(MutableBytes slabs, const SendingOptions& options) {
  const auto tagger = options.new_tagger();
  for (uint64_t row = 0; row < slabs.size() / kPageSize; ++row) {
    const iovec bytes{&slabs[row * kPageSize], kPageSize};
    tagger->tag(row, {&bytes, 1});
  }
}

// A JSON object with the rates by the clock, and by the calling thread's processor time.
std::string rates_of(uint64_t bytes, const std::function<void()>& work) {
  const Instant start = monotonic_now();
  const Duration cpu_before = thread_cpu_time();
  work();
  const auto per = [&](Duration time) { return static_cast<double>(bytes) / (time / 1.0s); };
  return fmt::format(R"({{"bytes_per_second": {:.0f}, "bytes_per_cpu_second": {:.0f}}})",
                     per(monotonic_now() - start), per(thread_cpu_time() - cpu_before));
}

Result<int> time_sending(const SendingOptions& options) {
  if (options.receivers == 0 || options.size == 0 || options.size % kMaxPayloadSize != 0) {
    return failure("it needs a receiver, and a --size that is a multiple of {}",
                   format_size(kMaxPayloadSize));
  }
  const MutableBytes slabs = make_slabs(options.size);
  const MutableBytes copies = make_slabs(options.size);
  std::deque<Pair> links;
  for (uint32_t i = 0; i < options.receivers; ++i) {
    TRY_ASSIGN(links.emplace_back(), connect_pair());
  }
  const std::string sending = rates_of(options.size, [&] {
    std::deque<std::jthread> receivers;
    for (uint32_t i = 0; i < options.receivers; ++i) {
      receivers.emplace_back([&, i] { receive_frames(links[i].client, copies, i, options); });
    }
    send_frames(links, slabs, options);
  });
  fmt::print("{{\"sending\": {}, \"checksumming\": {}}}\n", sending,
             rates_of(options.size, [&] { checksum_rows(slabs, options); }));
  return 0;
}

}  // namespace

void add_sending_command(Command program) {
  const auto options = std::make_shared<SendingOptions>();
  Command sending = program.subcommand("sending", "Time the sending and checksumming of slabs");
  sending.size("--size", options->size, "Of all the slabs together");
  sending.number("--receivers", options->receivers, "Threads that take and check them");
  sending.flag("--approved", options->is_approved, "Use the ciphers that FIPS mode allows");
  sending.flag("--splice", options->splices, "Send without copying");
  sending.on_run([options] { return time_sending(*options); });
}

}  // namespace spillway::bench
