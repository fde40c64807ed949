#include "agent/borrower_records.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "control/lasting_volumes.h"
#include "os/machine_identity.h"
#include "os/system_random.h"
#include "os/tcp.h"
#include "protocol/handshake.h"

namespace spillway {
namespace {

constexpr std::string_view kDraftSuffix = ".new";
constexpr const char* kCannotRecord =
    "cannot record a borrower, so the next agent may not know of it";
// With a reclaim's deadline, this is still under 2 s.
constexpr Duration kRuntimePatience = 300ms;
constexpr size_t kMaxSavedDeaths = 4096;

// Only the first line counts, so nothing need be truncated, which could wait for a disk.
Status overwrite_first_line(const Path& path, std::string_view line) {
  TRY(make_private_directory(path.parent_path()));
  TRY_ASSIGN(const Fd file, open_file(path, O_WRONLY | O_CREAT | O_NOFOLLOW, 0600));
  if (std::cmp_not_equal(::write(file.get(), line.data(), line.size()), line.size())) {
    return errno_failure("write {}", path.string());
  }
  return {};
}

Status sync_to_disk(const Path& path) {
  TRY_ASSIGN(const Fd file, open_file(path, O_RDONLY));
  if (::fsync(file.get()) != 0 && errno != EINVAL) {
    return errno_failure("sync {}", path.string());
  }
  return {};
}

Status replace_record(const Path& path, std::string_view line) {
  TRY(make_private_directory(path.parent_path()));
  // The record names this file, which so has to outlast a reboot too.
  (void)sync_to_disk(path.parent_path().parent_path() / kLifeLockFile);
  const Path draft = Path(path) += kDraftSuffix;
  TRY(write_file(draft, line, 0600));
  TRY(sync_to_disk(draft));
  if (::rename(draft.c_str(), path.c_str()) != 0) {
    return errno_failure("replace {}", path.string());
  }
  return sync_to_disk(path.parent_path());
}

Result<BorrowerRecord> read_record(const Path& path) {
  TRY_ASSIGN(const std::string text, read_file(path));
  return decode_record(std::string_view(text).substr(0, text.find('\n')));
}

// Empty while the network is down. The first donor may be gone for good, and its route with it.
// Another then counts if it is not on some other network.
std::string own_address_for(const BorrowerRecord& record) {
  for (const Address& donor : record.enrolment.donors) {
    std::string address = own_address_towards(donor);
    const bool counts = donor == record.enrolment.donors.front() || record.own_address.empty() ||
                        address == record.own_address;
    if (counts && !address.empty()) {
      return address;
    }
  }
  return "";
}

}  // namespace

BorrowerRecords::BorrowerRecords(const Path& socket, const Path& disk_directory, std::string host,
                                 bool never_cloned)
    : socket_(std::filesystem::absolute(socket)),
      runtime_(enrolments_beside(socket)),
      durable_(disk_directory / "enrolments"),
      deaths_(deaths_in(disk_directory)),
      never_cloned_(never_cloned),
      name_(std::move(host)),
      hardware_(hardware_identity()),
      disk_locks_(disk_directory / kLifeLockFile, LastingLocks::IfMissing::kCreate),
      runtime_scribe_("records", overwrite_first_line, kRuntimePatience, kCannotRecord),
      disk_scribe_("records", replace_record, 0s, kCannotRecord) {
  load_deaths();
}

Result<std::unique_ptr<BorrowerRecords>> BorrowerRecords::open(const Path& socket,
                                                               const Path& disk_directory,
                                                               std::string host,
                                                               bool never_cloned) {
  const Path runtime = enrolments_beside(socket);
  TRY(make_private_directory(runtime));
  ::unlink((runtime / kNewSocketFile).c_str());
  TRY(LifeLock::create_file(runtime / kLifeLockFile, SystemRandom().draw<uint64_t>()));
  return std::unique_ptr<BorrowerRecords>(
      new BorrowerRecords(socket, disk_directory, std::move(host), never_cloned));
}

std::map<BorrowerRecords::Key, BorrowerRecord> BorrowerRecords::load() const {
  std::map<Key, BorrowerRecord> records;
  for (const Path& directory : {runtime_, durable_}) {
    for (const Path& path : files_in_private_directory(directory)) {
      if (path.extension() == kDraftSuffix || path.filename() == kLifeLockFile ||
          path.filename() == kNewSocketFile) {
        continue;
      }
      Result<BorrowerRecord> record = read_record(path);
      if (!record) {
        spdlog::warn("ignoring {}: {}", path.string(), record.error().message);
      } else {
        records.emplace(path.filename(), *std::move(record));
      }
    }
  }
  return records;
}

std::optional<Death> BorrowerRecords::death_of(const BorrowerRecord& record) const {
  if (const Enrolment& said = record.enrolment; !said.marker.empty() && !said.closed) {
    // Whichever process has the volume now holds the same lock on the disk.
    if (!is_marker_gone(said.marker) || disk_locks_.is_held(disk_lock_number(said))) {
      return std::nullopt;
    }
    // Its process may live on, with other volumes.
    if (said.life_lock.state_in(runtime_ / kLifeLockFile) == LifeLock::State::kReleased &&
        record.process.is_in_sight()) {
      return Death::kKnown;
    }
  }
  if (record.enrolment.closed || record.process.has_exited()) {
    return Death::kKnown;
  }
  if (record.process.is_in_sight()) {
    return std::nullopt;
  }
  const LifeLock::State lock = record.enrolment.life_lock.state_in(runtime_ / kLifeLockFile);
  if (lock == LifeLock::State::kReleased && !record.process.is_from_earlier_boot()) {
    return Death::kKnown;
  }
  const LifeLock::State disk_lock = disk_lock_state(record);
  if (lock == LifeLock::State::kHeld || disk_lock == LifeLock::State::kHeld ||
      record.own_address != own_address_for(record)) {
    return std::nullopt;
  }
  if (disk_lock == LifeLock::State::kReleased) {
    const Death attested = never_cloned_ ? Death::kKnown : Death::kAttested;
    return is_from_this_machine(record) ? attested : Death::kPresumed;
  }
  return record.process.is_from_this_boot() ? std::nullopt : std::optional(Death::kPresumed);
}

// A card that was in a container's namespace when the record was written is back after a reboot.
// Older builds named cards with random addresses too.
bool BorrowerRecords::names_this_host(const BorrowerRecord& record) const {
  const std::string prefix = host_with("");
  if (!record.host.starts_with(prefix)) {
    return false;
  }
  std::istringstream parts(record.host.substr(prefix.size()));
  for (std::string part; std::getline(parts, part);) {
    if (hardware_.find(part) == std::string::npos &&
        hardware_identity(RandomAddresses::kIncluded).find(part) == std::string::npos) {
      return false;
    }
  }
  return true;
}

// What is absent on both sides shows nothing.
bool BorrowerRecords::is_from_this_machine(const BorrowerRecord& record) const {
  return record.process.is_from_this_kernel() ||
         (names_this_host(record) && record.host != host_with("") && !record.own_address.empty());
}

LifeLock::State BorrowerRecords::disk_lock_state(const BorrowerRecord& record) const {
  const LastingLocks::Identity& here = disk_locks_.identity();
  const uint64_t number = disk_lock_number(record.enrolment);
  if (disk_locks_.is_held(number)) {
    return LifeLock::State::kHeld;
  }
  const bool is_same_file =
      here.file != 0 && record.disk_lock.file == here.file &&
      (record.disk_lock.device == here.device || record.process.is_from_another_kernel());
  return is_same_file && disk_locks_.is_free(number) ? LifeLock::State::kReleased
                                                     : LifeLock::State::kUnknown;
}

LastingLocks::Identity BorrowerRecords::disk_lock_of(const Enrolment& enrolment) const {
  return disk_locks_.is_held(disk_lock_number(enrolment)) ? disk_locks_.identity()
                                                          : LastingLocks::Identity();
}

bool BorrowerRecords::is_foreign(const BorrowerRecord& record) const {
  if (!record.process.is_from_earlier_boot()) {
    const Enrolment& said = record.enrolment;
    const LifeLock::State lock = said.life_lock.state_in(runtime_ / kLifeLockFile);
    const bool lives_here =
        lock == LifeLock::State::kHeld || (lock == LifeLock::State::kReleased &&
                                           !said.marker.empty() && !is_marker_gone(said.marker));
    return !lives_here && !names_this_host(record) && !record.process.is_in_sight() &&
           !record.host.empty();
  }
  const std::string address = own_address_for(record);
  return !names_this_host(record) ||
         (record.own_address.empty() && !record.enrolment.donors.empty()) ||
         (!address.empty() && address != record.own_address);
}

bool BorrowerRecords::follow_hardware() {
  const std::string hardware = hardware_identity();
  return std::exchange(hardware_, hardware) != hardware;
}

void BorrowerRecords::invite(const BorrowerRecord& record) {
  const Path earlier = enrolments_beside(record.socket);
  std::error_code absent;
  if (!record.socket.empty() && names_this_host(record) && record.process.is_from_this_boot() &&
      !std::filesystem::equivalent(earlier, runtime_, absent)) {
    runtime_scribe_.change(earlier / kNewSocketFile, socket_.string() + '\n');
  }
}

void BorrowerRecords::claim(BorrowerRecord& record) const {
  record.host = host_with(hardware_);
  record.socket = socket_;
  if (std::string address = own_address_for(record); !address.empty()) {
    record.own_address = std::move(address);
  }
}

std::string BorrowerRecords::encode(BorrowerRecord record) const {
  claim(record);
  return encode_record(record);
}

void BorrowerRecords::save(const Key& key, const BorrowerRecord& record) {
  if (!record.enrolment.donors.empty()) {
    disk_scribe_.change(durable_ / key, encode(record));
  }
  save_until_reboot(key, record);
}

void BorrowerRecords::save_until_reboot(const Key& key, const BorrowerRecord& record) {
  runtime_scribe_.change(runtime_ / key, encode(record));
}

void BorrowerRecords::remove(const Key& key) {
  disk_scribe_.change(durable_ / key, std::nullopt);
  runtime_scribe_.change(runtime_ / key, std::nullopt);
}

void BorrowerRecords::save_death(const Key& key, const Enrolment& dead) {
  const Key name = dead.marker.empty() ? key : dead.marker.filename().string();
  disk_scribe_.change(deaths_ / name, encode_record({.enrolled = true, .enrolment = dead}));
  saved_deaths_.push_back({name, volume_id_for(dead.credential), dead.credential});
  for (; saved_deaths_.size() > kMaxSavedDeaths; saved_deaths_.pop_front()) {
    disk_scribe_.change(deaths_ / saved_deaths_.front().name, std::nullopt);
  }
}

void BorrowerRecords::remove_death(const VolumeCredential& credential) {
  std::erase_if(saved_deaths_, [&](const PastDeath& death) {
    if (death.credential == credential) {
      disk_scribe_.change(deaths_ / death.name, std::nullopt);
    }
    return death.credential == credential;
  });
}

std::optional<VolumeCredential> BorrowerRecords::credential_if_dead(VolumeId volume) const {
  const auto death = std::ranges::find(saved_deaths_, volume, &PastDeath::volume);
  return death != saved_deaths_.end() ? std::optional(death->credential) : std::nullopt;
}

void BorrowerRecords::load_deaths() {
  std::multimap<std::filesystem::file_time_type, PastDeath> by_time;
  for (const Path& path : files_in_private_directory(deaths_)) {
    std::error_code problem;
    const auto written = std::filesystem::last_write_time(path, problem);
    if (const Result<BorrowerRecord> record = read_record(path); record && !problem) {
      const VolumeCredential& credential = record->enrolment.credential;
      by_time.emplace(written, PastDeath{path.filename(), volume_id_for(credential), credential});
    } else {
      disk_scribe_.change(path, std::nullopt);
    }
  }
  for (const auto& [written, death] : by_time) {
    saved_deaths_.push_back(death);
  }
}

void BorrowerRecords::retry_failures() {
  disk_scribe_.retry_failures();
  runtime_scribe_.retry_failures();
}

}  // namespace spillway
