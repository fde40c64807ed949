#include "agent/borrower_records.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "os/machine_identity.h"
#include "os/system_random.h"
#include "os/tcp.h"

namespace spillway {
namespace {

constexpr std::string_view kDraftSuffix = ".new";

// Only the first line counts, so nothing need be truncated, which could wait for a disk.
Status overwrite_first_line(const Path& path, std::string_view line) {
  TRY_ASSIGN(const Fd file, open_file(path, O_WRONLY | O_CREAT | O_NOFOLLOW, 0600));
  if (std::cmp_not_equal(::write(file.get(), line.data(), line.size()), line.size())) {
    return errno_failure("write {}", path.string());
  }
  return {};
}

Status replace_record(const Path& path, std::string_view line) {
  TRY(make_private_directory(path.parent_path()));
  const Path draft = Path(path) += kDraftSuffix;
  TRY(write_file(draft, line, 0600));
  if (::rename(draft.c_str(), path.c_str()) != 0) {
    return errno_failure("replace {}", path.string());
  }
  return {};
}

Result<BorrowerRecord> read_record(const Path& path) {
  TRY_ASSIGN(const std::string text, read_file(path));
  return decode_record(std::string_view(text).substr(0, text.find('\n')));
}

std::string own_address_for(const BorrowerRecord& record) {
  const std::vector<Address>& donors = record.enrolment.donors;
  return donors.empty() ? "" : own_address_towards(donors.front());
}

void log_first_failure(const Status& saved, bool& has_failed) {
  if (!std::exchange(has_failed, !saved) && !saved) {
    spdlog::error("cannot record a borrower, so the next agent may not know of it: {}",
                  saved.error().message);
  }
}

}  // namespace

Result<std::unique_ptr<BorrowerRecords>> BorrowerRecords::open(const Path& socket,
                                                               const Path& disk_directory,
                                                               std::string host) {
  const Path runtime = enrolments_beside(socket);
  TRY(make_private_directory(runtime));
  TRY(LifeLock::create_file(runtime / kLifeLockFile, SystemRandom().draw<uint64_t>()));
  host += " on " + hardware_identity();
  return std::unique_ptr<BorrowerRecords>(
      new BorrowerRecords(runtime, disk_directory / "enrolments", std::move(host)));
}

std::map<BorrowerRecords::Key, BorrowerRecord> BorrowerRecords::load() const {
  std::map<Key, BorrowerRecord> records;
  for (const Path& directory : {runtime_, durable_}) {
    for (const Path& path : files_in_private_directory(directory)) {
      if (path.extension() == kDraftSuffix || path.filename() == kLifeLockFile) {
        continue;
      }
      Result<BorrowerRecord> record = read_record(path);
      if (!record) {
        spdlog::warn("ignoring {}: {}", path.string(), record.error().message);
      } else if (!is_foreign(*record)) {
        records.emplace(path.filename(), *std::move(record));
      }
    }
  }
  return records;
}

std::optional<Death> BorrowerRecords::death_of(const BorrowerRecord& record) const {
  if (record.enrolment.closed || record.process.has_exited()) {
    return Death::kKnown;
  }
  if (record.process.is_in_sight()) {
    return std::nullopt;
  }
  const LifeLock::State lock = record.enrolment.life_lock.state_in(runtime_ / kLifeLockFile);
  if (!record.process.is_from_earlier_boot()) {
    return lock == LifeLock::State::kReleased ? std::optional(Death::kKnown) : std::nullopt;
  }
  const bool seems_so =
      lock != LifeLock::State::kHeld && record.own_address == own_address_for(record);
  return seems_so ? std::optional(Death::kPresumed) : std::nullopt;
}

bool BorrowerRecords::is_foreign(const BorrowerRecord& record) const {
  if (!record.process.is_from_earlier_boot()) {
    return record.host != host_ && !record.process.is_in_sight() && !record.host.empty();
  }
  const std::string address = own_address_for(record);
  return record.host != host_ || record.own_address.empty() ||
         (!address.empty() && address != record.own_address);
}

std::string BorrowerRecords::encode(BorrowerRecord record) const {
  record.host = host_;
  record.own_address = own_address_for(record);
  return encode_record(record);
}

void BorrowerRecords::save(const Key& key, const BorrowerRecord& record) {
  if (!record.enrolment.donors.empty()) {
    change_on_disk(key, encode(record));
  }
  save_until_reboot(key, record);
}

void BorrowerRecords::save_until_reboot(const Key& key, const BorrowerRecord& record) {
  log_first_failure(overwrite_first_line(runtime_ / key, encode(record)), runtime_fails_);
}

void BorrowerRecords::remove(const Key& key) {
  change_on_disk(key, std::nullopt);
  ::unlink((runtime_ / key).c_str());
}

void BorrowerRecords::change_on_disk(const Key& key, std::optional<std::string> text) {
  const std::lock_guard lock(mutex_);
  if (for_disk_.insert_or_assign(key, std::move(text)).second) {
    worker_.add_task([this] { write_next_to_disk(); });
  }
}

void BorrowerRecords::write_next_to_disk() {
  std::unique_lock lock(mutex_);
  const auto change = for_disk_.extract(for_disk_.begin());
  lock.unlock();
  const Path path = durable_ / change.key();
  if (const std::optional<std::string>& text = change.mapped()) {
    log_first_failure(replace_record(path, *text), disk_fails_);
  } else {
    ::unlink(path.c_str());
  }
}

}  // namespace spillway
