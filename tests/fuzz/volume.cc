// One of a volume's donors knows the secret and answers anything. With the others honest, every
// page-out must still be acknowledged, and every page must read back right.

#include <list>

#include "protocol/channel.h"
#include "support.h"
#include "support/checked_volume.h"

namespace spillway::fuzz {
namespace {

constexpr uint32_t kPagesInSlab = 4;
constexpr uint32_t kPages = 3 * kPagesInSlab;
constexpr uint32_t kMostRounds = 6;
constexpr Duration kPatience = 2min;

using Slabs = std::map<SlabId, std::vector<std::byte>>;

// One connection to the liar. It works out the true answer, and lets the input decide what is sent.
class Liar final : private Channel::Receiver {
 public:
  Liar(std::unique_ptr<Stream> stream, Input& input, Slabs& slabs, Random& random)
      : input_(input), slabs_(slabs), challenge_(new_challenge(key(), random)) {
    Channel::Receiver& receiver = *this;
    channel_.emplace(std::move(stream), receiver,
                     Channel::Limits{sizeof(Hello), kMaxRequestBodySize});
    channel_->greet(bytes_of(challenge_));
  }

 private:
  struct Frame {
    Header header;
    std::vector<std::byte> body;
    std::vector<std::byte> payload;
  };

  static const KeyPair& key() {
    static const KeyPair pair(Digest{std::byte{1}});
    return pair;
  }

  static void append(std::vector<std::byte>& to, Bytes bytes) {
    to.insert(to.end(), bytes.begin(), bytes.end());
  }

  Status on_greeting(Bytes greeting) override {
    channel_->secure(
        check_hello(key(), challenge_, *decode<Hello>(greeting), {TestCluster::kSecret})->keys);
    const auto name = [this] {
      return Name::from(input_.PickValueInArray({"liar", "host0", "rack0", "borrower", "", "\n"}));
    };
    Frame welcome{{.kind = Kind::kWelcome}};
    append(welcome.body, bytes_of(Welcome{name(), name()}));
    append(welcome.body, bytes_of(HostProof{}));
    for (const auto& [id, contents] : slabs_) {
      append(welcome.body, bytes_of(SlabReport{id, Standing::kLent}));
    }
    return twist(std::move(welcome));
  }

  Status on_payload(const Header& header, Bytes /*body*/) override {
    written_.resize(header.payload_size);
    space_ = to_iovec(written_);
    return {};
  }
  std::span<const iovec> payload_space() override { return {&space_, 1}; }
  Status on_frame(const Header& header, Bytes body) override { return twist(serve(header, body)); }
  void on_end(const Channel::Ending& /*ending*/) override { channel_.reset(); }

  Frame serve(const Header& request, Bytes body) {
    constexpr uint64_t kSlabSize = kPagesInSlab * kTestPageSize;
    Frame reply{{.kind = Kind::kReply, .request = request.request, .slab = request.slab}};
    if (request.kind == Kind::kPing || request.kind == Kind::kLease) {
      append(reply.body, bytes_of(Load{kSlabSize, kGiB, 0, kGiB}));
    }
    if (request.kind == Kind::kLease) {
      slabs_[request.slab].resize(kSlabSize);
    } else if (request.kind == Kind::kRelease) {
      slabs_.erase(request.slab);
    } else if (request.kind == Kind::kRead || request.kind == Kind::kWrite) {
      std::vector<Extent> extents;
      CHECK(decode_list(body, extents));
      std::vector<std::byte>& slab = slabs_[request.slab];
      slab.resize(kSlabSize);
      const std::byte* next = written_.data();
      for (const Extent& extent : extents) {
        CHECK(uint64_t{extent.offset} + extent.size <= kSlabSize);
        if (request.kind == Kind::kRead) {
          append(reply.payload, std::span(slab).subspan(extent.offset, extent.size));
        } else {
          std::copy_n(std::exchange(next, next + extent.size), extent.size, &slab[extent.offset]);
        }
      }
    }
    return reply;
  }

  SlabReport any_report() {
    return {SlabId{input_.mostly_below<uint32_t>(12)}, Standing{input_.mostly_below<uint16_t>(6)}};
  }

  void scribble(std::vector<std::byte>& bytes) {
    if (bytes.empty() || input_.one_in(4)) {
      bytes.resize(input_.below(2 * sizeof(Welcome)));
    } else {
      const size_t at = input_.below(bytes.size());
      input_.ConsumeData(&bytes[at], std::min<size_t>(bytes.size() - at, 1 + input_.below(8)));
    }
  }

  Status twist(Frame frame) {
    switch (input_.below(14)) {
      case 1:
        return failure("hanging up");
      case 2:
        withheld_.push_back(std::move(frame));
        return {};
      case 3:
        std::ranges::for_each(std::exchange(withheld_, {}), [this](auto& late) { send(late); });
        break;
      case 4:
        send(frame);
        break;
      case 5:
        frame.header.outcome = Outcome(input_.mostly_below<uint8_t>(7));
        frame.payload.resize(input_.ConsumeBool() ? frame.payload.size() : 0);
        return twist(std::move(frame));
      case 6:
        frame.header.request += input_.mostly_below<uint32_t>(5) - 2;
        break;
      case 7:
        frame.header.kind = Kind(64 + input_.mostly_below<uint8_t>(3));
        break;
      case 8:
      case 9:
        scribble(input_.ConsumeBool() ? frame.body : frame.payload);
        return twist(std::move(frame));
      case 10:
        append(frame.body, bytes_of(any_report()));
        return twist(std::move(frame));
      case 11:
        channel_->send({.kind = Kind::kNotice}, bytes_of(any_report()));
        return twist(std::move(frame));
      case 12:
        slabs_.clear();
        break;
      default:
        break;
    }
    send(frame);
    return {};
  }

  void send(const Frame& frame) {
    const iovec payload = to_iovec(frame.payload);
    channel_->send(frame.header, frame.body, {&payload, 1});
  }

  Input& input_;
  Slabs& slabs_;
  Challenge challenge_;
  std::vector<std::byte> written_;
  iovec space_{};
  std::vector<Frame> withheld_;
  std::optional<Channel> channel_;
};

}  // namespace

void try_input(Input& input) {
  const bool coded = input.one_in(4);
  const size_t honest = coded ? 2 : 1;
  TestCluster cluster(
      {.donors = honest, .racks = honest, .slab_size = kPagesInSlab * kTestPageSize});
  sim::Machine& machine = cluster.add_machine();
  Slabs slabs;
  std::list<Liar> calls;
  const auto listener = *machine.listen({}, [&](std::unique_ptr<Stream> stream) {
    calls.emplace_back(std::move(stream), input, slabs, cluster.world().random());
  });

  VolumeOptions options = cluster.volume_options(coded ? "2+1" : "2");
  std::vector<Candidate> candidates = *options.candidates;
  candidates.push_back({listener->address()});
  options.candidates = std::make_shared<std::vector<Candidate>>(std::move(candidates));
  CheckedVolume volume(cluster, std::move(options));

  CHECK(volume.write(CheckedVolume::range(0, 2), kPatience));
  for (uint32_t round = 0; round < kMostRounds && input.has_more(); ++round) {
    const auto pages = CheckedVolume::range(input.below(kPages), 1 + input.below(kPagesInSlab + 1));
    if (const uint32_t choice = input.below(8); choice < 4) {
      volume.start_write(pages);
    } else if (choice < 7) {
      volume.start_read(pages);
    } else {
      volume.discard(pages);
    }
    cluster.world().run_for(input.PickValueInArray<Duration>({10us, 200us, 40ms, 600ms}));
  }
  CHECK(volume.read_all(kPatience) && volume.lost_pages() == 0);
}

}  // namespace spillway::fuzz
