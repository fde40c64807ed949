#include <set>

#include "base/text.h"
#include "cli/commands.h"
#include "control/client.h"
#include "control/host_inquiry.h"
#include "protocol/operator_key.h"

namespace spillway {
namespace {

struct ForgetOptions {
  Path agent;
  std::string host;
  bool dead_only = false;
  Path key_file;
};

constexpr size_t kShortestOperatorSecret = 32;

std::string_view first_line_outside_comments(std::string_view text) {
  constexpr std::string_view kSpacesAndByteOrderMark = " \t\r\xef\xbb\xbf";
  for (const std::string_view line : split(text, '\n')) {
    const size_t start = line.find_first_not_of(kSpacesAndByteOrderMark);
    if (start != std::string_view::npos && line[start] != '#') {
      return line.substr(0, line.find('\r'));
    }
  }
  return {};
}

Result<std::optional<SigningKey>> read_operator_key(const Path& file) {
  if (file.empty()) {
    return std::optional<SigningKey>();
  }
  TRY_ASSIGN(const std::string text, read_file(file));
  const std::string_view secret = first_line_outside_comments(text);
  if (secret.size() < kShortestOperatorSecret) {
    return failure(
        "{} needs a line of at least {} characters, as from `openssl rand -hex 32`; one that "
        "begins with # is a comment",
        file.string(), kShortestOperatorSecret);
  }
  const SigningKey key = operator_key_for(secret);
  fmt::print("Signing for donors that have: operator_key = \"{:02x}\"\n",
             fmt::join(key.public_key(), ""));
  return std::optional(key);
}

using Inquiries = std::vector<HostInquiry>;

Result<Inquiries> inquiries_to_every_donor(const HostStatus& here, const Terms& terms) {
  TRY_ASSIGN(const Address own, Address::parse(here.listen));
  Inquiries inquiries = {{.donor = own, .asks_for_agents = true}};
  for (const Candidate& peer : terms.candidates) {
    inquiries.push_back({.donor = peer.address, .asks_for_agents = true});
  }
  return inquiries;
}

void name_unanswered(const Inquiries& inquiries) {
  for (const HostInquiry& inquiry : inquiries) {
    if (!inquiry.problem.empty()) {
      fmt::print(stderr, "{} did not answer, and may still hold slabs: {}.\n",
                 inquiry.donor.to_string(), inquiry.problem);
    }
  }
}

// A host that only borrows is on nobody's list of peers, so its agent is also sought where its
// volumes have told the donors to find it. Those that answer there join the survey.
Status call_agents_that_donors_name(const std::string& host, const std::string& secret,
                                    Inquiries& survey) {
  std::set<Address> agents;
  for (const HostInquiry& inquiry : survey) {
    agents.insert(inquiry.agents.begin(), inquiry.agents.end());
  }
  Inquiries more;
  for (const Address& agent : agents) {
    if (std::ranges::count(survey, agent, &HostInquiry::donor) == 0) {
      more.push_back({.donor = agent});
    }
  }
  TRY(inquire_about_host(host, secret, more));
  std::ranges::copy_if(more, std::back_inserter(survey), &HostInquiry::has_spoken);
  for (const HostInquiry& inquiry : survey) {
    if (agents.contains(inquiry.donor) && inquiry.has_spoken && !inquiry.problem.empty()) {
      return failure(
          "something runs at {}, where the agent of {} was, and cannot be asked which volumes are "
          "alive: {}. Nothing was deleted",
          inquiry.donor.to_string(), host, inquiry.problem);
    }
  }
  return {};
}

Status check_that_host_is_gone(const std::string& host, const Inquiries& survey) {
  const auto refusal = [&](const std::string& reason) {
    return failure(
        "{0} is not gone: {1}. Nothing was deleted. To free only the slabs of its volumes that "
        "have died, run `spillway forget --dead-only {0}`",
        host, reason);
  };
  for (const HostInquiry& inquiry : survey) {
    if (!std::ranges::all_of(inquiry.volumes, &VolumeReport::is_silent)) {
      return refusal(
          fmt::format("a volume of its is still talking to {}, or was within `lease_seconds`",
                      inquiry.donor_name));
    }
  }
  if (std::ranges::count(survey, Name::from(host).escaped(), &HostInquiry::donor_name) != 0) {
    return refusal("its agent answers, so its volumes may only be paused");
  }
  return {};
}

// Only the host's agent knows which of its silent volumes are alive, and it knows nothing of a
// clone's.
Status check_that_one_agent_answers(const std::string& host, const Inquiries& survey) {
  const auto is_its_agent = [name = Name::from(host).escaped()](const HostInquiry& inquiry) {
    return inquiry.donor_name == name && inquiry.problem.empty();
  };
  const auto first = std::ranges::find_if(survey, is_its_agent);
  if (first == survey.end()) {
    return failure(
        "only the agent of {} knows which of its volumes are alive, and it is not among those "
        "that answered. Nothing was deleted",
        host);
  }
  for (const HostInquiry& other : survey) {
    if (other.donor_name == first->donor_name && other.donor_key != first->donor_key) {
      return failure(
          "the agent at {} is called {} too, and its volumes may only be paused. Nothing was "
          "deleted. Give one of them another `host`",
          other.donor.to_string(), host);
    }
  }
  return {};
}

// Those that any donor hears, and those that this host's agent knows to be alive, even if paused.
std::set<VolumeId> living_volumes(const HostStatus& here, const Inquiries& survey) {
  std::set<VolumeId> living;
  for (const BorrowerStatus& borrower : here.borrowers) {
    living.insert(borrower.id);
  }
  for (const HostInquiry& inquiry : survey) {
    for (const VolumeReport& report : inquiry.volumes) {
      if (report.is_silent == 0) {
        living.insert(report.volume);
      }
    }
  }
  return living;
}

// Every agent is asked, since donors know a paused volume by the name that its host had when it
// last called.
Status add_those_that_agents_list(const std::string& host, const std::string& secret,
                                  const Inquiries& survey, std::set<VolumeId>& living) {
  std::set<VolumeId> doubtful;
  for (const HostInquiry& inquiry : survey) {
    for (const VolumeReport& report : inquiry.volumes) {
      if (!living.contains(report.volume)) {
        doubtful.insert(report.volume);
      }
    }
  }
  Inquiries search;
  for (const HostInquiry& inquiry : survey) {
    if (inquiry.problem.empty() && !doubtful.empty()) {
      search.push_back({.donor = inquiry.donor, .to_look_for = {doubtful.begin(), doubtful.end()}});
    }
  }
  TRY(inquire_about_host("", secret, search));
  for (const HostInquiry& inquiry : search) {
    if (!inquiry.problem.empty()) {
      return failure("{} has stopped answering. Nothing was deleted; run this again",
                     inquiry.donor.to_string());
    }
    for (const VolumeReport& report : inquiry.volumes) {
      if (report.is_silent == 0 && doubtful.contains(report.volume) &&
          living.insert(report.volume).second && inquiry.donor_name != Name::from(host).escaped()) {
        fmt::print("A volume is spared, since it lives on the host that is now called {}.\n",
                   inquiry.donor_name);
      }
    }
  }
  return {};
}

Inquiries plan_deletions(const Inquiries& survey, const std::set<VolumeId>& living) {
  Inquiries deletions;
  std::set<std::pair<std::string, VolumeId>> planned;  // A donor may be known by two addresses.
  for (const HostInquiry& inquiry : survey) {
    HostInquiry deletion{.donor = inquiry.donor};
    for (const VolumeReport& report : inquiry.volumes) {
      if (!living.contains(report.volume) &&
          planned.emplace(inquiry.donor_name, report.volume).second) {
        deletion.to_forget.push_back(report.volume);
      }
    }
    if (!deletion.to_forget.empty()) {
      deletions.push_back(std::move(deletion));
    }
  }
  return deletions;
}

// This host's own donor is told through the control socket. The others get the releases that this
// host's agent can sign, and the operator's.
Status carry_out(const ForgetOptions& options, const std::string& secret,
                 const std::optional<SigningKey>& operator_key, const Address& own,
                 Inquiries& deletions) {
  std::set<VolumeId> dead;
  for (const HostInquiry& deletion : deletions) {
    dead.insert(deletion.to_forget.begin(), deletion.to_forget.end());
  }
  TRY_ASSIGN(
      Forgotten forgotten,
      ask_agent<Forgotten>(options.agent, ForgetRequest{options.host, {dead.begin(), dead.end()}}));
  const std::string host = Name::of_volume("", options.host).host_part().escaped();
  for (const VolumeId volume : operator_key ? dead : std::set<VolumeId>()) {
    forgotten.releases.push_back(OperatorsRelease::by(*operator_key, host, volume));
  }
  for (HostInquiry& deletion : deletions) {
    deletion.releases = forgotten.releases;
    if (deletion.donor == own) {
      deletion.volumes = std::exchange(forgotten.deleted, {});
    }
  }
  return inquire_about_host(options.host, secret, deletions);
}

// Fails unless all that was asked for is deleted.
Status report_deletions(const ForgetOptions& options, const Inquiries& deletions) {
  const std::string& host = options.host;
  uint64_t total = 0;
  std::vector<std::string> unfinished;
  for (const HostInquiry& deletion : deletions) {
    uint64_t bytes = 0;
    for (const VolumeReport& report : deletion.volumes) {
      bytes += report.bytes;
    }
    if (bytes != 0) {
      fmt::print("{} freed {}, of {}.\n", deletion.donor_name, format_size(bytes),
                 count_of(deletion.volumes.size(), "volume"));
    }
    total += bytes;
    if (deletion.volumes.size() < deletion.to_forget.size()) {
      unfinished.push_back(deletion.donor_name.empty() ? deletion.donor.to_string()
                                                       : deletion.donor_name);
    }
  }
  fmt::print("Freed {} that was held for {}.\n", format_size(total), host);
  name_unanswered(deletions);
  if (!unfinished.empty()) {
    return failure(
        "some slabs are left, since a donor obeys only their volume's key, its `operator_key` "
        "(see --key), or its own host. Run `spillway forget {}{}` on {}",
        options.dead_only ? "--dead-only " : "", host, fmt::join(unfinished, ", "));
  }
  return {};
}

Result<int> forget(const ForgetOptions& options) {
  const std::string& host = options.host;
  TRY_ASSIGN(const auto operator_key, read_operator_key(options.key_file));
  TRY_ASSIGN(const auto terms, ask_agent<Terms>(options.agent, BorrowRequest{}));
  TRY_ASSIGN(auto here, ask_agent<HostStatus>(options.agent, StatusRequest{}));
  TRY_ASSIGN(Inquiries survey, inquiries_to_every_donor(here, terms));
  TRY(inquire_about_host(host, terms.secrets.front(), survey));
  name_unanswered(survey);
  TRY(call_agents_that_donors_name(host, terms.secrets.front(), survey));
  if (options.dead_only) {
    TRY(check_that_one_agent_answers(host, survey));
    // Only a list from after the survey has every living volume that the survey found.
    TRY_ASSIGN(here, ask_agent<HostStatus>(options.agent, StatusRequest{}));
  } else {
    TRY(check_that_host_is_gone(host, survey));
  }
  std::set<VolumeId> living = living_volumes(here, survey);
  TRY(add_those_that_agents_list(host, terms.secrets.front(), survey, living));
  Inquiries deletions = plan_deletions(survey, living);
  if (deletions.empty()) {
    fmt::print("No donor that answered holds slabs of a dead volume of {}.\n", host);
    return 0;
  }
  TRY(carry_out(options, terms.secrets.front(), operator_key, survey.front().donor, deletions));
  TRY(report_deletions(options, deletions));
  return 0;
}

}  // namespace

void add_forget_command(Command program) {
  const auto options = std::make_shared<ForgetOptions>();
  Command command =
      program.subcommand("forget", "Have donors delete the slabs of a host that is gone");
  const auto take_host = [options](std::string_view name) -> Status {
    options->host = name;
    return name.empty() ? failure("expected the name of a host") : Status();
  };
  command.option("HOST", "NAME", take_host, "Its name, as in its setting `host`",
                 Presence::kRequired);
  command.flag("--dead-only", options->dead_only,
               "Forget only the volumes that the agent of HOST does not know to be alive");
  command.path(
      "--key", options->key_file,
      "A file with the operator's secret, which every donor with its `operator_key` obeys");
  command.agent_socket(options->agent);
  command.on_run([options] { return forget(*options); });
}

}  // namespace spillway
