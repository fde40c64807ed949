#pragma once

#include <mutex>
#include <string>

#include "volume/demand_overlap.h"
#include "volume/options.h"
#include "volume/seal.h"

namespace spillway {

// What a volume shares with its readers' threads.
class ReaderKeys {
 public:
  ReaderKeys(const VolumeCredential& volume_credential, const SealKey& key, std::string secret)
      : credential(volume_credential), seal_key(key), secret_(std::move(secret)) {}

  std::string secret() const {
    const std::lock_guard lock(mutex_);
    return secret_;
  }
  void set_secret(std::string secret) {
    const std::lock_guard lock(mutex_);
    secret_ = std::move(secret);
  }

  const VolumeCredential credential;
  const SealKey seal_key;
  // By fetches that succeeded. The volume counts the others when it is asked instead.
  mutable std::atomic<uint64_t> pages_fetched = 0;
  // Of the readers' requests that were answered, and of the replies.
  mutable std::atomic<uint64_t> sent_bytes = 0;
  mutable std::atomic<uint64_t> received_bytes = 0;
  mutable DemandOverlap demands;

 private:
  mutable std::mutex mutex_;
  std::string secret_;
};

}  // namespace spillway
