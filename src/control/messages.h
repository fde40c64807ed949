#pragma once

// What is said on an agent's control socket: one JSON object a line, named by its "type".

#include <string>
#include <variant>
#include <vector>

#include "base/local_loan.h"
#include "control/container_status.h"
#include "donor/donor.h"
#include "os/lasting_locks.h"
#include "os/life_lock.h"
#include "os/process_identity.h"
#include "os/system_environment.h"
#include "protocol/volume_key.h"
#include "volume/volume.h"

namespace spillway {

constexpr const char* kDefaultAgentSocket = "/run/spillway/agent.sock";

// A command sends one request and gets one answer, which may always be a Refusal.

// The code of an error whose cause passes by itself.
constexpr int kNotYet = EINPROGRESS;

struct Refusal {
  std::string error;
  bool is_temporary = false;  // Its code was kNotYet.
};

struct StatusRequest {};  // Answered by HostStatus, as are the next three.

struct LendRequest {
  uint64_t bytes = 0;
};

struct DrainRequest {};

struct ReloadRequest {};

struct ReclaimRequest {  // Answered by ReclaimReport.
  uint64_t bytes = 0;
};

// The command that stays beside a container and holds its cgroup's claim.
enum class Supervisor : uint8_t { kNone, kRun, kAttach };

// Has the agent open swap to a container. Answered by Attached, once the container is watched.
struct AttachRequest {
  Path cgroup;
  uint64_t cgroup_id = 0;  // See Cgroup::find().
  PodContainer pod;
  uint64_t resident = 0;   // If set, the cgroup's limit is the container's total.
  uint64_t total = 0;      // If set, the cgroup's limit is the resident size.
  std::string name;        // Empty for the pod's or the cgroup's.
  std::string protection;  // Empty for the agent's.
  uint64_t borrow_limit = INT64_MAX;
  uint64_t disk_limit = INT64_MAX;
  Supervisor supervisor = Supervisor::kNone;
  uint32_t total_multiple = 0;  // Only from a supervisor. Otherwise the agent's applies.
};

struct Attached {};

// Has the agent give a cgroup its own settings back. Answered by Detached.
struct DetachRequest {
  Path cgroup;
  uint64_t cgroup_id = 0;
};

struct Detached {};

// Has the agent turn swap on, for a container that cannot be created without. Answered by SwapIsOn.
struct SwapRequest {};

struct SwapIsOn {};

// The operator's word that these volumes of a host are dead. Answered by Forgotten.
struct ForgetRequest {
  std::string host;
  std::vector<VolumeId> volumes;
};

struct Forgotten {
  std::vector<VolumeReport> deleted;    // From this host's donor.
  std::vector<SignedRelease> releases;  // For other donors, of those that were this host's own.
};

struct BorrowerStatus {
  pid_t pid = 0;
  std::string name;
  VolumeId id{};
  std::string protection;
  // If not, the figures are the last that it gave, and all its remote pages count as degraded.
  bool responsive = true;
  bool awaits_revival = false;  // Its process has exited, and its state folder is still there.
  VolumeStats volume;

  // For people: "protected", or the worst that is wrong.
  std::string condition() const;
};

// A host whose volumes use a donor. It need not be on anybody's list of peers.
struct BorrowingHost {
  std::string host;
  Address metrics;  // Where it would serve them, going by where it calls from.
  uint64_t lent_bytes = 0;
};

// What a donor holds for one volume, in memory or parked.
struct Holding {
  VolumeId id{};
  uint64_t bytes = 0;
  std::string silent_host;  // The volume's host, if its lease has run out.
};

struct HostStatus {
  Site site;
  std::string listen;
  std::string metrics;  // Empty if they are not served.
  std::string version;
  uint64_t protocol = 0;
  std::vector<std::string> secrets;  // Their fingerprints, the presented one first.
  uint64_t slab_bytes = 0;
  uint64_t disk_floor_percent = 0;
  uint64_t peers = 0;
  bool peers_stale = false;  // Serf or DNS does not answer.
  bool starting = false;     // It turns swap on at its start, and has yet to.
  bool draining = false;
  bool swap_lacks_server = false;  // Both are false unless this host has the swap.
  bool swap_lacks_standby = false;
  uint64_t swap_size_bytes = 0;     // Zero unless this host has the swap.
  uint64_t swap_allowed_bytes = 0;  // Its containers' allowances. One with no end counts as all.
  std::string swap_obstacle;        // Why it would not turn swap on, apart from a kubelet.
  std::vector<std::string> needs_restart;  // Changed settings that the last reload could not apply.
  std::vector<std::string> needs_swap_off;  // Those that differ from what the swap was made with.
  DonorStats donor;
  LocalLoanStats local_loans;
  std::vector<TenantStats> tenants;
  std::vector<BorrowingHost> lent_to;
  std::vector<Holding> holdings;
  std::vector<BorrowerStatus> borrowers;
  std::vector<ContainerStatus> containers;  // Paged through the borrowers that are swap areas.
  VolumeStats totals;  // Of all this agent's borrowers. The counters keep those that have ended.
};

// A borrower sends a BorrowRequest, gets the Terms, sends its Enrolment, and stays connected.

struct BorrowRequest {
  Path marker;  // Of a new volume that is to outlast its process. The agent must be able to see it.
};

// All that a volume needs of its host. Sent again when the secrets or the candidates change.
struct Terms {
  SystemOptions system;
  ClusterSecrets secrets;
  std::vector<Candidate> candidates;
  Address agent;  // Where donors ask what has become of a volume.
  Protection protection;
  uint64_t slab_size = kDefaultSlabSize;
  uint64_t borrow_limit = INT64_MAX;
  uint64_t repair_rate = VolumeOptions().repair_rate;  // For the whole host.
  Duration repair_after = VolumeOptions().repair_after;
  Duration read_deadline = VolumeOptions().read_deadline;
  Duration refusal_grace = VolumeOptions().refusal_grace;
  bool lends_locally = false;
};

// Sent again whenever any of it changes.
struct Enrolment {
  std::string name;
  Protection protection;
  VolumeCredential credential{};
  std::vector<Address> donors;
  bool repairing = false;
  LifeLock life_lock;  // For an agent that cannot see its process.
  // Its process, as it sees itself. An older borrower leaves them zero.
  pid_t own_pid = 0;
  uint64_t own_start = 0;
  std::string own_namespace;
  Path marker;          // If set, its volume outlasts its process: see lasting_volumes.h.
  bool closed = false;  // Its volume is no more.
};

// The byte that its borrower locks in the disk directory.
uint64_t disk_lock_number(const Enrolment& enrolment);

// Where the agent with this socket keeps what must outlast it, and there the file for life locks.
inline Path enrolments_beside(const Path& socket) {
  return Path(socket) += ".enrolments";
}
// There is one in the disk directory too, for LastingLocks.
constexpr const char* kLifeLockFile = "life.lock";
// Beside the first, once the agent has taken another socket: a line with that one's path.
constexpr const char* kNewSocketFile = "new-socket";

// From the agent; answered by VolumeStats. A borrower also sends those unasked when they must not
// be missed; and before its Enrolment, to say what an earlier agent has already counted.
struct StatsRequest {};

// From the agent: this volume's part of the host's repair bandwidth.
struct RepairShare {
  uint64_t bytes_per_second = 0;
};

// The most that a container may hold of a local loan from now on. Also sent to the swap areas, when
// the first loan is called and when the last is back.
struct LoanGrant {
  uint64_t bytes = 0;
  // If it holds more: for how long the excess may go to donors. The rest goes to local disk.
  Duration time_for_donors{};
  // Its loan has been called, and not all that was called on this host is back or overdue yet.
  bool call_is_open = false;
  // To a swap area, which holds no loan itself: the loans of containers are leaving through it.
  bool carries_loans = false;
};

using Message =
    std::variant<Refusal, StatusRequest, LendRequest, DrainRequest, ReclaimRequest, HostStatus,
                 ReclaimReport, BorrowRequest, Terms, Enrolment, StatsRequest, VolumeStats,
                 RepairShare, AttachRequest, Attached, ReloadRequest, LocalLoan, LoanGrant,
                 DetachRequest, Detached, ForgetRequest, Forgotten, SwapRequest, SwapIsOn>;

// One line, with its newline.
std::string encode_message(const Message& message);
Result<Message> decode_message(std::string_view line);

// What an agent keeps in a file about one borrower of its host.
struct BorrowerRecord {
  std::string host;
  std::string own_address;  // From which its host calls the first donor that has a route.
  Path socket;              // Of the agent that wrote it.
  ProcessIdentity process;
  LastingLocks::Identity disk_lock;  // Of the file in which the agent has seen it hold its lock.
  bool enrolled = false;
  Enrolment enrolment;  // With every donor that it has ever had.
  bool exited = false;  // If so, its list of donors is complete.
};

// One line, with its newline.
std::string encode_record(const BorrowerRecord& record);
Result<BorrowerRecord> decode_record(std::string_view line);

// For `spillway status --json`.
std::string to_indented_json(const HostStatus& status);

}  // namespace spillway
