#include "borrower/state_folder.h"

#include <algorithm>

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
constexpr std::string_view kMarkerPrefix = "id-";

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
  TRY_ASSIGN(disk_folders_, read_disk_folders(*store_, first_disk_folder(*terms_)));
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

Path StateFolder::first_disk_folder(const Terms& terms) const {
  return volume_folders_in(terms.system.disk_directory) / marker_name_;
}

Status StateFolder::save_disk_folders(std::vector<DiskFolder> folders) {
  CHECK(terms_.has_value());
  TRY(write_disk_folders(*store_, folders, first_disk_folder(*terms_)));
  disk_folders_ = std::move(folders);
  return {};
}

Status StateFolder::save_terms(Terms terms) {
  // Until the folders have been listed, only the old terms say where they are.
  if (terms_ && terms_->system.disk_directory != terms.system.disk_directory) {
    TRY(write_disk_folders(*store_, disk_folders_, first_disk_folder(terms)));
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
  for (const auto& [path, handle] : disk_folders_) {
    if (const Result<Fd> folder = find_folder(path, handle)) {
      std::ignore = remove_volume_folder(present_path_of(*folder));  // Or the agent does.
    }
  }
}

void StateFolder::remove_contents() {
  for (const std::string& name : store_->list().value_or({})) {
    if (name != kUnfinishedFile) {
      store_->remove(name);
    }
  }
}

}  // namespace spillway
