#include "borrower/state_folder.h"

#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "borrower/witness_file.h"
#include "control/lasting_volumes.h"
#include "os/system_random.h"
#include "volume/state_file.h"

namespace spillway {
namespace {

// While this file exists, the others are being made or removed, and mean nothing.
constexpr const char* kUnfinishedFile = "unfinished";
constexpr const char* kTermsFile = "terms";
// It holds its own inode, and then the folder's path.
constexpr const char* kOriginFile = "origin";
// The disk directories that have followed that of the terms, each ended by a zero byte.
constexpr const char* kMovesFile = "moves";
constexpr std::string_view kMarkerPrefix = "id-";
constexpr const char* kRefugeSuffix = ".rescued";

}  // namespace

Result<std::unique_ptr<StateFolder>> StateFolder::open(const Path& folder, bool needs_witness) {
  TRY_ASSIGN(auto store, MappedStateStore::open(folder));
  TRY_ASSIGN(std::vector<std::string> names, store->list());
  std::erase(names, MappedStateStore::kDraftFile);
  std::unique_ptr<StateFolder> opened(new StateFolder(std::move(store)));
  const bool holds_volume = !names.empty() && std::ranges::count(names, kUnfinishedFile) == 0;
  TRY(holds_volume ? opened->read(names) : opened->begin());
  TRY(opened->call_witness(needs_witness && holds_volume));
  return opened;
}

StateFolder::~StateFolder() {
  if (is_unfinished_) {
    erase();
  }
}

Status StateFolder::begin() {
  TRY(store_->write(kUnfinishedFile, {}));
  is_unfinished_ = true;
  remove_contents();
  marker_name_ = fmt::format("{}{:016x}", kMarkerPrefix, SystemRandom().draw<uint64_t>());
  TRY(store_->write(marker_name_, {}));
  return write_origin();
}

Status StateFolder::read(const std::vector<std::string>& names) {
  TRY_ASSIGN(const StateFile file, StateFile::open(*store_, kTermsFile));
  TRY_ASSIGN(Message message, decode_message({reinterpret_cast<const char*>(file.fixed().data()),
                                              file.fixed().size()}));
  if (!std::holds_alternative<Terms>(message)) {
    return damaged_state(kTermsFile);
  }
  terms_ = std::get<Terms>(std::move(message));
  const auto marker = std::ranges::find_if(
      names, [](const std::string& name) { return name.starts_with(kMarkerPrefix); });
  if (marker == names.end()) {
    return failure("its marker has been deleted, so the agent may have freed its slabs");
  }
  marker_name_ = *marker;
  disk_directories_ = {terms_->system.disk_directory};
  TRY(std::ranges::count(names, kMovesFile) != 0 ? read_moves() : Status());
  TRY(std::ranges::count(names, kOriginFile) != 0 ? check_origin() : Status());
  if (std::error_code unknown;
      std::filesystem::exists(deaths_in(terms_->system.disk_directory) / marker_name_, unknown)) {
    return failure(
        "the folder has been away, so the agent has freed its slabs. Delete it to begin an empty "
        "volume");
  }
  return {};
}

Status StateFolder::write_origin() {
  TRY_ASSIGN(const uint64_t inode, store_->next_inode());
  const std::string fixed =
      std::string(reinterpret_cast<const char*>(&inode), sizeof inode) + store_->folder().string();
  return StateFile::write(*store_, kOriginFile, std::as_bytes(std::span(fixed)));
}

// The agent takes a folder that has moved for a deleted one, and frees its slabs.
Status StateFolder::check_origin() const {
  TRY_ASSIGN(const StateFile file, StateFile::open(*store_, kOriginFile));
  if (file.fixed().size() < sizeof(uint64_t)) {
    return damaged_state(kOriginFile);
  }
  const Bytes rest = file.fixed().subspan(sizeof(uint64_t));
  const Path original = std::string(reinterpret_cast<const char*>(rest.data()), rest.size());
  if (original != store_->folder()) {
    return failure("it has been copied or moved from {}, and can be revived only there",
                   original.string());
  }
  return {};
}

Status StateFolder::call_witness(bool is_needed) {
  Result<MappedFile> witness = is_needed ? open_witness(*store_) : open_or_make_witness(*store_);
  if (!witness && is_needed) {
    return failure(
        "it may have been put back from a copy: {}. Delete the folder to begin an empty volume",
        witness.error().message);
  }
  if (!witness) {
    return is_new() ? Status(witness.error()) : Status();
  }
  store_->set_witness(*std::move(witness), is_needed);
  return {};
}

Status StateFolder::read_moves() {
  TRY_ASSIGN(const StateFile file, StateFile::open(*store_, kMovesFile));
  const std::string_view text(reinterpret_cast<const char*>(file.fixed().data()),
                              file.fixed().size());
  std::ranges::copy(split(text, '\0'), std::back_inserter(disk_directories_));
  return {};
}

Path StateFolder::disk_folder_in(const Path& disk_directory) const {
  return volume_folders_in(disk_directory) / marker_name_;
}

bool StateFolder::has_disk_folder_in(const Path& disk_directory) const {
  return ::access(disk_folder_in(disk_directory).c_str(), F_OK) == 0;
}

Result<Path> StateFolder::link_disk_folder(const Path& disk_directory) {
  TRY(store_->check_that_it_is_alone());
  TRY(make_private_directory(volume_folders_in(disk_directory)));
  const Path link = disk_folder_in(disk_directory) += kMarkerLinkExtension;
  // It looks first, since even a call that fails would wait for a frozen file system.
  if (is_marker_gone(link) && ::symlink(marker().c_str(), link.c_str()) != 0 && errno != EEXIST) {
    return errno_failure("create {}", link.string());
  }
  if (std::ranges::count(disk_directories_, disk_directory) == 0) {
    std::string moves;
    for (const Path& earlier : std::span(disk_directories_).subspan(1)) {
      moves += earlier.string() + '\0';
    }
    moves += disk_directory.string() + '\0';
    TRY(StateFile::write(*store_, kMovesFile, std::as_bytes(std::span(moves))));
    disk_directories_.push_back(disk_directory);
  }
  return disk_folder_in(disk_directory);
}

Path StateFolder::refuge() const {
  return (disk_directories_.front() / "").parent_path() += kRefugeSuffix;
}

// No agent tidies up there. The last volume to leave removes it.
void StateFolder::leave_refuge() const {
  const Path directory = refuge();
  if (std::ranges::count(disk_directories_, directory) == 0) {
    return;
  }
  std::ignore = remove_volume_folder(disk_folder_in(directory));
  ::rmdir(volume_folders_in(directory).c_str());
  ::rmdir(directory.c_str());
}

Status StateFolder::settle_in(const Path& disk_directory) {
  if (disk_directories_.size() == 1) {
    return {};
  }
  terms_->system.disk_directory = disk_directory;
  TRY(save_terms(*terms_));
  store_->remove(kMovesFile);
  if (disk_directory != refuge()) {
    leave_refuge();
  }
  disk_directories_ = {disk_directory};
  return {};
}

Status StateFolder::save_terms(Terms terms) {
  if (terms_) {
    terms.system.disk_directory = terms_->system.disk_directory;
  } else {
    disk_directories_ = {terms.system.disk_directory};
  }
  const std::string line = encode_message(terms);
  terms_ = std::move(terms);
  return StateFile::write(*store_, kTermsFile, std::as_bytes(std::span(line)));
}

void StateFolder::finish() {
  store_->remove(kUnfinishedFile);
  is_unfinished_ = false;
}

void StateFolder::erase() {
  std::ignore = store_->write(kUnfinishedFile, {});  // Or a kill now leaves what is refused.
  remove_contents();
  finish();
  for (const Path& directory : disk_directories_) {
    std::ignore = remove_volume_folder(disk_folder_in(directory));  // Or the agent does.
  }
  leave_refuge();
}

void StateFolder::remove_contents() {
  for (const std::string& name : store_->list().value_or({})) {
    if (name != kUnfinishedFile) {
      store_->remove(name);
    }
  }
}

}  // namespace spillway
