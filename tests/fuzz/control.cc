// Any bytes arrive on the control socket, from root or from another user. The other user must get
// nothing done and learn no secret, and whatever is understood must survive being sent on.

#include <filesystem>

#include "agent/control_server.h"
#include "agent/metrics.h"
#include "agent/roster.h"
#include "sim/world/machine.h"
#include "support.h"

namespace spillway::fuzz {
namespace {

constexpr std::string_view kSecret = "not in the dictionary";
constexpr uid_t kStranger = 54321;

void check_round_trip(std::string_view line) {
  if (const Result<Message> message = decode_message(line)) {
    const std::string encoded = encode_message(*message);
    CHECK(encoded.find('\n') == encoded.size() - 1);
    const Result<Message> again = decode_message(encoded);
    CHECK(again && encode_message(*again) == encoded);
  }
}

// A borrower names itself, and must not be able to forge a line of the metrics.
void check_metrics(const std::vector<BorrowerStatus>& borrowers) {
  const auto lines = [](const std::vector<BorrowerStatus>& list) {
    return std::ranges::count(format_metrics({.borrowers = list}), '\n');
  };
  static const auto kLinesForOne = lines({BorrowerStatus()});
  CHECK(borrowers.empty() || lines(borrowers) == kLinesForOne);
}

// So that no input finds the records of another.
struct ScratchFolder {
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "spillway-fuzz-XXXXXX";
    CHECK(::mkdtemp(name.data()) != nullptr);
    path = name;
  }
  ~ScratchFolder() { std::filesystem::remove_all(path); }

  Path path;
};

void converse(const std::string& bytes, uid_t user, size_t most_at_once) {
  static const std::unique_ptr<EventLoop> loop = *EventLoop::create();
  sim::World world(0);
  sim::Machine machine(world, 0);
  Peer caller;
  const ScratchFolder folder;
  const auto records =
      *BorrowerRecords::open(folder.path / "socket", folder.path, "host", /*never_cloned=*/false);
  Roster roster(machine.environment(), *records);
  roster.set_terms({.secrets = {std::string(kSecret)}});
  const auto obey = [user](const Message& request, const ControlServer::Reply& reply) {
    CHECK(user == 0 || std::holds_alternative<StatusRequest>(request));
    reply(Refusal());
  };
  ControlServer server(machine, {obey, std::bind_front(&Roster::admit, &roster)});
  server.accept(caller.open(), {.pid = 0, .uid = user});
  caller.most_at_once = most_at_once;
  caller.say(bytes);
  while (caller.stir()) {
  }
  roster.survey(check_metrics);
  caller.say("{\"type\":\"stats\"}\n");
  while (caller.stir()) {
  }
  loop->turn(0s);
  caller.hang_up();
  caller.stir();
  CHECK(!caller.is_open());
  CHECK(user == 0 || caller.heard.find("\"secrets\"") == std::string::npos);
}

}  // namespace

void try_input(Input& input) {
  const uint32_t manner = input.below(4);
  const size_t most_at_once = input.ConsumeBool() ? SIZE_MAX : 13;
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  switch (manner) {
    case 0:
      return check_round_trip(bytes);
    case 1:
      return converse(bytes + "\n", kStranger, most_at_once);
    case 2:
      return converse(bytes + "\n", 0, most_at_once);
    default:
      return converse(encode_message(BorrowRequest()) + bytes + "\n", 0, most_at_once);
  }
}

}  // namespace spillway::fuzz
