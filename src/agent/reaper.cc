#include "agent/reaper.h"

#include <spdlog/spdlog.h>

#include "os/pidfd.h"

namespace spillway {
namespace {

// After either of these, the leases see to it.
constexpr Duration kExitPatience = 30s;
constexpr Duration kReleaseMessagePatience = 5min;

}  // namespace

void Reaper::watch_for_exit(pid_t pid, Enrolment enrolment, ClusterSecrets secrets) {
  Result<Fd> process = open_pidfd(pid);
  const bool is_gone = !process && process.error().code == ESRCH;
  if (enrolment.donors.empty() || (!process && !is_gone)) {
    return;
  }
  const auto entry = departed_.insert(departed_.end(), {std::move(enrolment), std::move(secrets)});
  if (is_gone) {
    return release_slabs(entry);
  }
  entry->process = *std::move(process);
  entry->give_up = loop_.new_timer([this, entry] { departed_.erase(entry); });
  entry->give_up->set(loop_.now() + kExitPatience);
  if (auto watch = loop_.watch(entry->process.get(), EPOLLIN,
                               [this, entry](uint32_t) { release_slabs(entry); })) {
    entry->exit = *std::move(watch);
  }
}

void Reaper::release_slabs(std::list<Departed>::iterator dead) {
  dead->exit.reset();
  dead->process.reset();
  dead->give_up.reset();
  const Enrolment& volume = dead->enrolment;
  spdlog::info("borrower {} has exited; telling its {} donors", volume.name, volume.donors.size());
  dead->release_message =
      ReleaseMessage::send(env_, dead->secrets, volume.credential, volume.donors,
                           kReleaseMessagePatience, [this, dead] { departed_.erase(dead); });
}

}  // namespace spillway
