// The floor under a pager's bulk rates: threads that share nothing do only the system calls and
// the cryptography that moving a page takes. No program faults, and nothing is decided.
//
//   bare_workers MODE WORKERS MIB SECONDS
//
// Each worker goes round its share of the memory, of which half is resident. It brings one region
// of 2 MiB in and takes the oldest out. Prints one JSON object. The modes:
//
//   fill    UFFDIO_COPY of zeros in; MADV_DONTNEED out
//   read    in: fetch 256 KiB at a time with three in flight, open with AES-GCM, UFFDIO_COPY
//           out: UFFDIO_MOVE aside, read with process_vm_readv, find it unchanged, discard
//   write   the same, but each page has changed, and so is sealed and sent to two stores

#include <fcntl.h>
#include <gcrypt.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <memory>
#include <string>
#include <utility>

#include "bare_store.h"

namespace bulk {
namespace {

constexpr size_t kInFlight = 3;
constexpr size_t kBlocksInRegion = kRegion / kBlock;

// UFFDIO_MOVE, which Debian 12's headers predate.
struct MoveArguments {
  uint64_t to;
  uint64_t from;
  uint64_t bytes;
  uint64_t mode = 1;  // Wakes nobody.
  int64_t moved = 0;
};
constexpr uint32_t kMoveIoctl = _IOWR(0xAA, 5, MoveArguments);

uint64_t number_of(const char* address) {
  return reinterpret_cast<uintptr_t>(address);
}

// One worker's connections. It reads from the first of the two stores.
struct Links {
  Connection reads = connect_over_loopback();
  std::array<Connection, 2> writes = {connect_over_loopback(), connect_over_loopback()};
};

class Worker {
 public:
  Worker(const Links& links, size_t bytes, bool with_stores)
      : links_(links),
        regions_(bytes / kRegion),
        memory_(map_memory(bytes + kRegion)),
        aside_(memory_ + bytes),
        records_(bytes / kPage) {
    const std::array<char, 16> key = {};
    require(gcry_cipher_open(&cipher_, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) == 0 &&
                gcry_cipher_setkey(cipher_, key.data(), key.size()) == 0,
            "start AES-GCM");
    write_pattern(memory_, with_stores ? bytes : 0);
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{.range = {number_of(memory_), bytes + kRegion},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
    require(::ioctl(userfaultfd_, UFFDIO_API, &api) == 0 &&
                ::ioctl(userfaultfd_, UFFDIO_REGISTER, &range) == 0,
            "register with a userfaultfd");
    for (size_t region = 0; with_stores && region < regions_; ++region) {
      evict(region);  // No page has a fingerprint yet, so all are stored.
    }
    await_writes(0);
  }

  // One step of the round: a region comes in, and once half of them are in, one goes out.
  void step(const std::string& mode) {
    const size_t region = steps_ % regions_;
    const size_t oldest = (steps_ + regions_ / 2 + 1) % regions_;
    const bool full = ++steps_ >= regions_ - regions_ / 2;
    if (mode == "fill") {
      install(region * kRegion, buffer_, kRegion);
      discard(memory_ + oldest * kRegion, full ? kRegion : 0);
      return;
    }
    for (size_t i = 0; i < kBlocksInRegion; ++i) {
      page_in(region * kBlocksInRegion + i, mode == "write");
    }
    if (full) {
      const size_t written = evict(oldest);
      require(written == (mode == "write" ? kBlocksInRegion : 0), "only changed pages are written");
    }
  }

  size_t regions() const { return regions_; }

 private:
  struct Record {
    uint64_t fingerprint = 0;
    uint64_t write_number = 0;
    std::array<char, 16> tag;
  };

  // As cheap as reading the page, where a real pager needs one that no program can fool.
  [[gnu::target_clones("avx2", "default"), gnu::optimize("O3")]] static uint64_t fingerprint(
      const char* page) {
    const auto* const words = reinterpret_cast<const uint64_t*>(page);
    uint64_t sum = 0;
    for (size_t i = 0; i < kWordsInPage; ++i) {
      sum += words[i] ^ i;
    }
    return sum;
  }

  void set_nonce(const Record& record) {
    const std::array<uint64_t, 2> nonce = {record.write_number};
    require(gcry_cipher_setiv(cipher_, nonce.data(), 12) == 0, "set a nonce");
  }

  void install(size_t offset, const char* from, size_t bytes) {
    uffdio_copy copy{.dst = number_of(memory_ + offset), .src = number_of(from), .len = bytes};
    require(::ioctl(userfaultfd_, UFFDIO_COPY, &copy) == 0, "UFFDIO_COPY");
  }

  void page_in(size_t block, bool change) {
    for (; reads_in_flight_ < kInFlight; ++reads_in_flight_) {
      const uint64_t wanted = (block + reads_in_flight_) % (regions_ * kBlocksInRegion);
      require(send_all(links_.reads.client, &wanted, sizeof wanted), "ask for a block");
    }
    require(receive_all(links_.reads.client, buffer_, kBlock), "receive a block");
    --reads_in_flight_;
    for (size_t offset = 0; offset < kBlock; offset += kPage) {
      Record& record = records_[(block * kBlock + offset) / kPage];
      set_nonce(record);
      require(gcry_cipher_decrypt(cipher_, buffer_ + offset, kPage, nullptr, 0) == 0 &&
                  gcry_cipher_checktag(cipher_, record.tag.data(), record.tag.size()) == 0,
              "a page is authentic");
      *reinterpret_cast<uint64_t*>(buffer_ + offset) += change;  // Stands for the program's write.
    }
    install(block * kBlock, buffer_, kBlock);
  }

  // Returns how many blocks had to be written.
  size_t evict(size_t region) {
    MoveArguments move{number_of(aside_), number_of(memory_ + region * kRegion), kRegion};
    while (::ioctl(userfaultfd_, kMoveIoctl, &move) != 0) {
      require(errno == EAGAIN, "UFFDIO_MOVE");
      const uint64_t done = std::max<int64_t>(move.moved, 0);
      move = {move.to + done, move.from + done, move.bytes - done};
    }
    size_t written = 0;
    for (size_t i = 0; i < kBlocksInRegion; ++i) {
      const iovec to{buffer_, kBlock};
      const iovec from{aside_ + i * kBlock, kBlock};
      require(::process_vm_readv(process_, &to, 1, &from, 1, 0) == kBlock, "process_vm_readv");
      if (const size_t block = region * kBlocksInRegion + i; update_fingerprints(block)) {
        page_out(block);
        ++written;
      }
    }
    discard(aside_, kRegion);
    return written;
  }

  // Says whether any page in the buffer has changed.
  bool update_fingerprints(size_t block) {
    bool changed = false;
    for (size_t offset = 0; offset < kBlock; offset += kPage) {
      const uint64_t now = fingerprint(buffer_ + offset);
      changed |= std::exchange(records_[(block * kBlock + offset) / kPage].fingerprint, now) != now;
    }
    return changed;
  }

  void page_out(uint64_t block) {
    for (size_t offset = 0; offset < kBlock; offset += kPage) {
      Record& record = records_[(block * kBlock + offset) / kPage];
      record.write_number = ++last_write_number_;
      set_nonce(record);
      require(gcry_cipher_encrypt(cipher_, buffer_ + offset, kPage, nullptr, 0) == 0 &&
                  gcry_cipher_gettag(cipher_, record.tag.data(), record.tag.size()) == 0,
              "seal a page");
    }
    await_writes(kInFlight - 1);
    for (const Connection& link : links_.writes) {
      require(send_all(link.client, &block, sizeof block, MSG_MORE) &&
                  send_all(link.client, buffer_, kBlock),
              "send a block");
    }
    ++writes_in_flight_;
  }

  void await_writes(size_t most_left) {
    for (char answer = 0; writes_in_flight_ > most_left; --writes_in_flight_) {
      for (const Connection& link : links_.writes) {
        require(receive_all(link.client, &answer, 1), "receive an acknowledgement");
      }
    }
  }

  const Links& links_;
  const size_t regions_;
  char* const memory_;
  char* const aside_;  // Where a region is moved before it is read.
  char* const buffer_ = static_cast<char*>(std::memset(map_memory(kRegion), 0, kRegion));
  const pid_t process_ = ::getpid();
  const int userfaultfd_ = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC));
  std::vector<Record> records_;
  gcry_cipher_hd_t cipher_ = nullptr;
  uint64_t last_write_number_ = 0;
  size_t steps_ = 0;
  size_t reads_in_flight_ = 0;
  size_t writes_in_flight_ = 0;
};

// A process that holds both copies for every worker, with a thread for each connection.
pid_t start_stores(const std::vector<Links>& all, size_t bytes_each) {
  const pid_t child = ::fork();
  require(child >= 0, "fork");
  if (child > 0) {
    return child;
  }
  std::vector<std::jthread> threads;
  for (const Links& links : all) {
    char* const first = map_memory(bytes_each, MADV_HUGEPAGE);
    threads.emplace_back(serve_reads, links.reads.server, first);
    threads.emplace_back(serve_writes, links.writes[0].server, first);
    threads.emplace_back(serve_writes, links.writes[1].server,
                         map_memory(bytes_each, MADV_HUGEPAGE));
    for (const Connection& link : {links.reads, links.writes[0], links.writes[1]}) {
      ::close(link.client);  // So that the threads end when the workers do.
    }
  }
  threads.clear();
  std::_Exit(0);
}

double cpu_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  require(::clock_getcpuclockid(process, &clock) == 0 && ::clock_gettime(clock, &used) == 0,
          "read a process's CPU time");
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

}  // namespace
}  // namespace bulk

int main(int argc, char** argv) {
  using namespace bulk;
  require(argc == 5, "usage: bare_workers fill|read|write WORKERS MIB SECONDS");
  const std::string mode = argv[1];
  require(mode == "fill" || mode == "read" || mode == "write", "a known mode");
  const std::vector<Links> links(std::stoul(argv[2]));
  const size_t each = (std::stoul(argv[3]) << 20) / links.size() / kRegion * kRegion;
  require(each >= 4 * kRegion, "at least 8 MiB a worker");
  const pid_t stores = start_stores(links, each);
  gcry_check_version(nullptr);

  std::vector<std::unique_ptr<Worker>> workers(links.size());
  in_threads(links.size(), [&](size_t i) {
    workers[i] = std::make_unique<Worker>(links[i], each, mode != "fill");
    for (size_t step = 0; step < workers[i]->regions() / 2; ++step) {
      workers[i]->step(mode);
    }
  });

  const double start = now_seconds();
  const double until = start + std::stod(argv[4]);
  const double own_before = cpu_seconds(::getpid());
  const double stores_before = cpu_seconds(stores);
  std::atomic<size_t> pages = 0;
  in_threads(links.size(), [&](size_t i) {
    for (; now_seconds() < until; pages += kRegion / kPage) {
      workers[i]->step(mode);
    }
  });
  fmt::print(R"({{"pages": {}, "seconds": {}, "pager_cpu_seconds": {}, "donor_cpu_seconds": {}}})",
             pages.load(), now_seconds() - start, cpu_seconds(::getpid()) - own_before,
             cpu_seconds(stores) - stores_before);
  ::kill(stores, SIGKILL);
  ::waitpid(stores, nullptr, 0);
}
