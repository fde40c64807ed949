#include "agent/undertaker.h"

#include <spdlog/spdlog.h>

#include "os/pidfd.h"

namespace spillway {
namespace {

// After either of these, the leases see to it.
constexpr Duration kExitPatience = 30s;
constexpr Duration kObituaryPatience = 5min;

}  // namespace

void Undertaker::attend(pid_t pid, Enrolment enrolment, ClusterSecrets secrets) {
  Result<Fd> process = open_pidfd(pid);
  const bool is_gone = !process && process.error().code == ESRCH;
  if (enrolment.donors.empty() || (!process && !is_gone)) {
    return;
  }
  const auto entry = cases_.insert(cases_.end(), {std::move(enrolment), std::move(secrets)});
  if (is_gone) {
    return announce(entry);
  }
  entry->process = *std::move(process);
  entry->give_up = loop_.new_timer([this, entry] { cases_.erase(entry); });
  entry->give_up->set(loop_.now() + kExitPatience);
  if (auto watch = loop_.watch(entry->process.get(), EPOLLIN,
                               [this, entry](uint32_t) { announce(entry); })) {
    entry->exit = *std::move(watch);
  }
}

void Undertaker::announce(std::list<Case>::iterator dead) {
  dead->exit.reset();
  dead->process.reset();
  dead->give_up.reset();
  const Enrolment& volume = dead->enrolment;
  spdlog::info("borrower {} has exited; telling its {} donors", volume.name, volume.donors.size());
  dead->obituary = Obituary::send(env_, dead->secrets, volume.credential, volume.donors,
                                  kObituaryPatience, [this, dead] { cases_.erase(dead); });
}

}  // namespace spillway
