#include "pager/process/exit_notices.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/genetlink.h>
#include <linux/taskstats.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <vector>

#include "container/procfs.h"

namespace spillway {
namespace {

constexpr int kQueuedNoticeBytes = 4 << 20;
// With more, the kernel might refuse the filter for its size.
constexpr size_t kMostProcessesInFilter = 256;
// Linux 6.14 has fields in other places.
constexpr uint16_t kDisplacedVersion = 15;

struct Message {
  nlmsghdr outer;
  genlmsghdr inner;
  std::array<char, 1024> attributes;
};

// A notice has three attributes, the first around the other two: the thread's id, and these.
constexpr size_t kStatsOffset = 3 * sizeof(nlattr) + sizeof(uint32_t);

Status ask(const Fd& socket, uint16_t family, uint8_t command, uint16_t attribute,
           std::string_view text) {
  Message message{.outer = {.nlmsg_type = family, .nlmsg_flags = NLM_F_REQUEST},
                  .inner = {.cmd = command, .version = 1}};
  const size_t length = text.copy(&message.attributes[sizeof(nlattr)], 512) + 1;
  const nlattr header{static_cast<uint16_t>(sizeof header + length), attribute};
  std::memcpy(message.attributes.data(), &header, sizeof header);
  message.outer.nlmsg_len = offsetof(Message, attributes) + NLA_ALIGN(header.nla_len);
  if (::send(socket.get(), &message, message.outer.nlmsg_len, 0) < 0) {
    return errno_failure("reach taskstats");
  }
  return {};
}

// The kernel has answered by the time that the question is sent.
Result<uint16_t> find_family(const Fd& socket) {
  TRY(ask(socket, GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME, TASKSTATS_GENL_NAME));
  Message answer{};
  const bool is_known = ::recv(socket.get(), &answer, sizeof answer, 0) > 0 &&
                        answer.outer.nlmsg_type == GENL_ID_CTRL;
  struct {
    nlattr header;
    uint16_t value;
  } next{};
  for (size_t at = 0; is_known && at + sizeof next <= answer.attributes.size();
       at += std::max<size_t>(NLA_ALIGN(next.header.nla_len), sizeof(nlattr))) {
    std::memcpy(&next, &answer.attributes[at], sizeof next);
    if (next.header.nla_type == CTRL_ATTR_FAMILY_ID) {
      return next.value;
    }
  }
  return failure("the kernel has no taskstats");
}

}  // namespace

Result<ExitNotices> ExitNotices::subscribe() {
  Fd socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_GENERIC));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kQueuedNoticeBytes,
               sizeof kQueuedNoticeBytes);
  TRY_ASSIGN(const uint16_t family, find_family(socket));
  TRY_ASSIGN(const std::string processors, read_file("/sys/devices/system/cpu/possible"));
  TRY(ask(socket, family, TASKSTATS_CMD_GET, TASKSTATS_CMD_ATTR_REGISTER_CPUMASK, processors));
  return ExitNotices(std::move(socket));
}

void ExitNotices::narrow_to(std::span<const pid_t> processes) const {
  constexpr uint32_t kProcessOffset =
      offsetof(Message, attributes) + kStatsOffset + offsetof(taskstats, ac_tgid);
  const sock_filter pass = BPF_STMT(BPF_RET | BPF_K, ~0U);
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kProcessOffset)};
  for (const pid_t process : processes) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(process), 0, 1));
    code.push_back(pass);
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  if (processes.size() > kMostProcessesInFilter) {
    code = {pass};
  }
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

// A refusal of the subscription is passed over too.
Result<ExitNotices::Notice> ExitNotices::read() const {
  while (true) {
    Message message{};
    if (::recv(socket_.get(), &message, sizeof message, 0) < 0) {
      return errno_failure("read from taskstats");
    }
    taskstats stats{};
    std::memcpy(&stats, &message.attributes[kStatsOffset], sizeof stats);
    if (message.outer.nlmsg_type != NLMSG_ERROR && stats.version != kDisplacedVersion) {
      return Notice{static_cast<pid_t>(stats.ac_tgid), static_cast<int>(stats.ac_exitcode)};
    }
  }
}

}  // namespace spillway
