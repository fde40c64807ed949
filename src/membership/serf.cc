#include "membership/serf.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "membership/serf_roll.h"
#include "os/process_identity.h"

namespace spillway {
namespace {

constexpr Duration kStartPatience = 1s;
// Serf confirms new tags only once it has gossiped them, and gives that 5 s.
constexpr Duration kPatience = 10s;
constexpr Duration kReconnectInterval = 1s;
// Changes come in crowds, and each new list goes to every borrower on the host.
constexpr Duration kShortestGap = 250ms;
// Serf drops events for a slow reader, and one that is frozen sends none.
constexpr Duration kLongestGap = 10s;

std::string describe(const SerfOptions& options) {
  return fmt::format("Serf at {}", options.access.rpc.to_string());
}

std::string this_boot() {
  return ProcessIdentity::of(::getpid()).boot;
}

// The roll, kept in step with Serf and with its file.
class RollKeeper {
 public:
  explicit RollKeeper(Path file)
      : file_(std::move(file)),
        saved_(read_file(file_).value_or("")),
        roll_(SerfRoll::from_text(saved_, monotonic_now())) {}

  const SerfRoll& roll() const { return roll_; }
  // From now on it does not wait for a disk that hangs.
  void save_through(Scribe& scribe) { scribe_ = &scribe; }

  // Returns this host's own member.
  Result<SerfMember> refresh(SerfClient& serf) {
    TRY_ASSIGN(const std::string name, serf.own_name());
    TRY_ASSIGN(const std::vector<SerfMember> members, serf.members());
    const auto self = std::ranges::find(members, name, &SerfMember::name);
    if (self == members.end() || self->has_left) {
      return failure("it is leaving the cluster");
    }
    roll_.update(*self, members, monotonic_now());
    roll_.set_boot(this_boot());
    save();
    return *self;
  }

  Status refresh_once(const SerfAccess& access) {
    TRY_ASSIGN(SerfClient serf, SerfClient::connect(access, kStartPatience));
    TRY(refresh(serf));
    return {};
  }

 private:
  void save() {
    const std::string text = roll_.to_text();
    if (std::exchange(saved_, text) == text) {
      return;
    }
    if (scribe_ != nullptr) {
      scribe_->change(file_, text);
    } else if (const Status saved = replace_file(file_, text); !saved) {
      spdlog::warn("{}; don't restart this agent while Serf is down, or it may know no peers",
                   saved.error().message);
    }
  }

  Path file_;
  std::string saved_;
  SerfRoll roll_;
  Scribe* scribe_ = nullptr;
};

// The tags are lost whenever the Serf agent restarts.
Status advertise(SerfClient& serf, RollKeeper& keeper, const SerfMember& member, Candidate self) {
  if (self.address.is_wildcard()) {
    self.address.ip = member.address.ip;
  }
  const SerfTags tags = {{kDonorAddressTag, self.address.to_string()}, {kDonorRackTag, self.rack}};
  const Status added = std::ranges::includes(member.tags, tags) ? Status() : serf.add_tags(tags);
  if (added || added.error().code == ETIMEDOUT) {
    return added;
  }
  // When many hosts start together, Serf reports that its gossip was slow, but has set the tags.
  TRY_ASSIGN(const SerfMember since, keeper.refresh(serf));
  return std::ranges::includes(since.tags, tags) ? Status() : added;
}

// For as long as one connection lasts.
Status follow(const PeerSource::Follower& follower, const SerfAccess& access, RollKeeper& keeper,
              const Candidate& self, const RackListener& on_rack) {
  TRY_ASSIGN(SerfClient serf, SerfClient::connect(access, kPatience, follower.stop()));
  TRY(serf.subscribe());
  std::string known_rack = self.rack;
  do {
    TRY_ASSIGN(const SerfMember member, keeper.refresh(serf));
    follower.tell(keeper.roll().candidates());
    const std::string rack = keeper.roll().own_rack();
    if (!rack.empty()) {
      follower.post([on_rack, rack] { on_rack(rack); });
    }
    TRY(advertise(serf, keeper, member, self));
    if (std::exchange(known_rack, rack) != rack && !rack.empty() && rack != self.rack) {
      spdlog::warn(
          "Serf's tag puts this host in rack {}, but it lends as part of {}; if the tag is right, "
          "drain and restart the agent, with no `rack` in its configuration",
          rack, self.rack);
    }
    TRY(serf.await_change(kLongestGap));
  } while (follower.sleep(kShortestGap));
  return {};
}

}  // namespace

Result<RackTag> rack_from_serf(const SerfOptions& options) {
  RollKeeper keeper(options.roll_file);
  const Status asked = keeper.refresh_once(options.access);
  if (keeper.roll().own_rack().empty()) {
    return failure(
        "cannot learn this host's rack from {}: {}. Run `serf agent -tag rack=NAME`, or set `rack`",
        describe(options), asked ? "it has no such tag" : asked.error().message);
  }
  return RackTag{keeper.roll().own_rack(), keeper.roll().boot() != this_boot()};
}

std::unique_ptr<PeerSource> follow_serf(EventLoop& loop, Scribe& scribe, const SerfOptions& options,
                                        const Candidate& self, std::function<void()> on_change,
                                        RackListener on_rack) {
  auto source = std::make_unique<PeerSource>(loop, describe(options), std::move(on_change));
  RollKeeper keeper(options.roll_file);
  const Status asked = keeper.refresh_once(options.access);
  source->accept(keeper.roll().candidates());
  if (!asked) {
    source->accept(asked.error());
  }
  keeper.save_through(scribe);
  source->start([access = options.access, keeper, self,
                 on_rack = std::move(on_rack)](const auto& follower) mutable {
    do {
      if (const Status followed = follow(follower, access, keeper, self, on_rack); !followed) {
        follower.tell(followed.error());
      }
    } while (follower.sleep(kReconnectInterval));
  });
  return source;
}

}  // namespace spillway
