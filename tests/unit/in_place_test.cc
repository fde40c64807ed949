// Sending pages without a copy, to peers that are slow to read.

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "os/huge_page_memory.h"
#include "os/splicer.h"
#include "os/tcp.h"
#include "protocol/channel.h"
#include "support/puppet.h"
#include "volume/sealed_pages.h"

namespace spillway {
namespace {

constexpr size_t kBatchSize = kMaxBatchPages * kPageSize;

struct Sockets {
  Sockets() {
    std::array<int, 2> ends{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
    near.reset(ends[0]);
    far.reset(ends[1]);
  }

  ssize_t send(Bytes bytes) const { return splice_to(near, {{to_iovec(bytes)}}).value(); }

  std::vector<std::byte> receive() const {
    std::vector<std::byte> bytes(kBatchSize);
    bytes.resize(std::max<ssize_t>(::recv(far.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  Fd near;
  Fd far;
};

TEST(InPlace, WhatOneSocketDoesNotTakeNeverReachesAnother) {
  const std::vector<std::byte> first(kBatchSize, std::byte{1});
  const std::vector<std::byte> second(kPageSize, std::byte{2});
  const Sockets full;
  const Sockets other;
  while (full.send(first) > 0) {
  }
  EXPECT_EQ(errno, EAGAIN);
  ASSERT_EQ(other.send(second), kPageSize);
  EXPECT_EQ(other.receive(), second);
}

TEST(InPlace, APeerThatHasGoneRaisesNoSignal) {
  Sockets sockets;
  sockets.far.reset();
  EXPECT_EQ(sockets.send(std::vector<std::byte>(kPageSize)), -1);
  EXPECT_EQ(errno, EPIPE);
}

TEST(InPlace, ASlowPeerNeverSeesWhatTheHeapHoldsNext) {
  const std::vector<std::byte> secret(kPageSize, std::byte{'s'});
  CheckedNumber blocks_taken;
  Sealer sealer({}, kPageSize, &blocks_taken);
  const Sockets sockets;
  // Until the heap has seen one go, it maps such buffers afresh each time.
  for (int round = 0; round < 3; ++round) {
    std::optional<SealedPages> pages(kPageSize);
    pages->seal(0, sealer, PageNumber{0}, secret.data());
    const std::vector<std::byte> sealed(pages->at(0), pages->at(1));
    ASSERT_EQ(sockets.send({pages->at(0), kPageSize}), kPageSize);
    pages.reset();
    const std::array next{Buffer(kBatchSize / 2), Buffer(kBatchSize), Buffer(kBatchSize)};
    for (const Buffer& buffer : next) {
      ::explicit_bzero(buffer.data(), buffer.size());
    }
    EXPECT_EQ(sockets.receive(), sealed);
  }
}

TEST(InPlace, ASlowPeerNeverSeesASlabsNextTenant) {
  const auto loop = *EventLoop::create();
  HugePageMemory memory(*loop, 1);
  const Sockets sockets;
  auto slab = *memory.allocate(kHugePageSize);
  const MutableBytes page = slab->bytes().first(kPageSize);
  ASSERT_EQ(sockets.send(page), kPageSize);
  slab.reset();
  bool returned = false;
  memory.after_returns([&] { returned = true; });
  while (!returned) {
    loop->turn(1s);
  }
  slab = *memory.allocate(kHugePageSize);
  ASSERT_EQ(slab->bytes().data(), page.data());
  std::ranges::fill(page, std::byte{1});
  EXPECT_EQ(sockets.receive(), std::vector<std::byte>(kPageSize));
}

TEST(InPlace, ClosingLetsGoOfWhatThePeerHasNotTaken) {
  const auto loop = *EventLoop::create();
  TcpNetwork network(*loop);
  std::unique_ptr<Stream> near;
  const auto listener = *network.listen(*Address::parse("127.0.0.1:0"),
                                        [&](auto stream) { near = std::move(stream); });
  const auto far = TcpStream::connect(listener->address(), nullptr);
  while (!near) {
    loop->turn(1s);
  }
  EXPECT_TRUE(near->is_drained());
  std::vector<std::byte> bytes(kBatchSize);
  const std::array parts{to_iovec(Bytes(bytes).first(1)), to_iovec(bytes)};
  size_t sent = 0;
  while (const size_t more = near->send_in_place(parts).bytes) {
    sent += more;
  }
  EXPECT_FALSE(near->is_drained());
  near.reset();
  size_t received = 0;
  for (StreamProgress got; got.state == StreamState::kOpen; received += got.bytes) {
    got = far->receive({{to_iovec(bytes)}});
  }
  EXPECT_LT(received, sent);
}

TEST(InPlace, AReaderThatDoesNotTakeItsReplyCannotHoldMemoryThroughAReclaim) {
  TestCluster cluster({.donors = 1, .racks = 1, .slab_size = kBatchSize});
  const Address donor = cluster.donor(0).address();
  const Token token{std::byte{1}};
  Puppet owner(cluster.add_machine(), donor, {token, 1});
  Puppet reader(cluster.add_machine(), donor, {.token = token, .role = Role::kReader});
  const LeaseTerms terms{kBatchSize, UINT64_MAX};
  ASSERT_EQ(owner.ask({.kind = Kind::kLease, .slab = SlabId{1}}, bytes_of(terms)), Outcome::kOk);
  const auto connections_after_read = [&] {
    reader.tell({.kind = Kind::kRead, .slab = SlabId{1}}, bytes_of(Extent{0, kBatchSize / 4}));
    cluster.world().run_for(300ms);
    return cluster.donor(0).stats().connections;
  };
  EXPECT_EQ(connections_after_read(), 2);
  cluster.world().hold_up = [&](const sim::Machine& from, const sim::Machine&, Bytes) {
    return &from == &cluster.machine(0) ? 1s : 0s;
  };
  EXPECT_EQ(connections_after_read(), 1);
}

}  // namespace
}  // namespace spillway
