#include "borrower/local_disk.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kBusyFolderPoll = 10ms;
constexpr Duration kDeletionPoll = 500ms;
constexpr Duration kRestAfterFailedMove = 30s;

}  // namespace

LocalDisk::LocalDisk(EventLoop& loop, DirectDisk& disk, StateFolder& state, std::string name)
    : loop_(loop),
      disk_(disk),
      state_(state),
      name_(std::move(name)),
      retry_(loop.new_timer([this] { advance(); })),
      deletion_check_(loop.new_timer([this] { rescue_deleted_files(); })) {
  deletion_check_->set(loop.now() + kDeletionPoll);
}

void LocalDisk::find_slabs() {
  route_ = state_.disk_directories();
  std::vector<Path> folders(route_.size());
  std::ranges::transform(route_, folders.begin(),
                         [this](const Path& one) { return state_.disk_folder_in(one); });
  disk_.start_search(std::move(folders));
  advance();
}

void LocalDisk::follow(const Path& disk_directory) {
  agents_directory_ = disk_directory;
  if (!disk_.is_searching()) {
    route_.clear();
  }
  route_.push_back(disk_directory);
  advance();
}

// A volume that outlasts this process must have no slabs that vanish with it.
void LocalDisk::set_limit(uint64_t limit) {
  limit_ = limit;
  disk_.set_limit(has_folder_ ? limit : 0);
}

void LocalDisk::advance() {
  for (; !route_.empty(); route_.erase(route_.begin())) {
    const Path& directory = route_.front();
    const bool is_last = route_.size() == 1 && directory == agents_directory_;
    const Status started =
        is_last || state_.has_disk_folder_in(directory) ? start_move(directory) : Status();
    // A process that was killed keeps its folder until none of its writes can land.
    if (!started && started.error().code == EWOULDBLOCK) {
      return retry_->set(loop_.now() + kBusyFolderPoll);
    }
    if (is_last) {
      disk_.end_search();
    } else {
      latest_move_.reset();
    }
    if (is_last && !started) {
      return end_move(started);
    }
  }
}

Status LocalDisk::start_move(const Path& disk_directory) {
  latest_move_ = std::make_shared<LocalDisk*>(this);
  TRY_ASSIGN(const Path folder, state_.link_disk_folder(disk_directory));
  TRY(disk_.move_to(folder, [move = std::weak_ptr(latest_move_)](const Status& outcome) {
    if (const auto self = move.lock()) {
      (*self)->end_move(outcome);
    }
  }));
  has_folder_ = true;
  set_limit(limit_);
  return {};
}

void LocalDisk::end_move(const Status& outcome) {
  const bool was_moving = state_.disk_directories().size() > 1;
  const Status settled = outcome ? state_.settle_in(agents_directory_) : outcome;
  if (settled && was_moving) {
    spdlog::info("{}: all its slabs on local disk are now in {}", name_,
                 agents_directory_.string());
  }
  if (settled) {
    return;
  }
  if (std::exchange(last_complaint_, settled.error().message) != settled.error().message) {
    spdlog::error("{}: {}: {}", name_,
                  has_folder_ ? "keep its earlier `disk_directory`, which is still in use"
                              : "doing without local disk",
                  last_complaint_);
  }
  route_ = {agents_directory_};
  retry_->set(loop_.now() + kRestAfterFailedMove);
}

// They would end with this process, and a copy that `mv` has made lacks what was written since.
void LocalDisk::rescue_deleted_files() {
  deletion_check_->set(loop_.now() + kDeletionPoll);
  if (loop_.now() < *next_rescue_at_ || disk_.is_searching() || !disk_.has_deleted_files()) {
    return;
  }
  const Path refuge = state_.refuge();
  spdlog::warn(
      "{}: its files on local disk have been deleted, and go to {} until the agent next starts",
      name_, refuge.string());
  const auto report = [name = name_, &loop = loop_, next = next_rescue_at_](const Status& outcome) {
    if (outcome) {
      spdlog::info("{}: its deleted files are safe again", name);
    } else {
      *next = loop.now() + kRestAfterFailedMove;
      spdlog::error("{}: a kill would lose pages: {}", name, outcome.error().message);
    }
  };
  const Result<Path> folder = state_.link_disk_folder(refuge);
  if (const Status started = folder ? disk_.move_to(*folder, report) : folder.error(); !started) {
    report(started);
  }
}

}  // namespace spillway
