#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "donor/options.h"
#include "donor/parked_reads.h"
#include "donor/quotas.h"
#include "donor/saver.h"
#include "donor/slab_record.h"
#include "donor/stats.h"
#include "donor/tenant.h"
#include "donor/unparker.h"
#include "env/environment.h"
#include "protocol/handshake.h"

namespace spillway {

// Who holds which slab, and where its bytes are. It keeps the totals right and tells a volume of
// each change to its slabs. When to change them is for others to decide.
class Ledger {
 public:
  // `wake_write_policy` is called as WritePolicy::wake() asks.
  Ledger(const Environment& env, DonorOptions options, std::function<void()> wake_write_policy);

  const Environment& env() const { return env_; }
  DonorOptions& options() { return options_; }
  const DonorOptions& options() const { return options_; }
  // Only the ledger changes lent_bytes and parked_bytes.
  DonorStats& stats() { return stats_; }
  const DonorStats& stats() const { return stats_; }
  std::map<Token, Tenant>& tenants() { return tenants_; }
  const std::map<Token, Tenant>& tenants() const { return tenants_; }
  // Adds it if it is new.
  Tenant& tenant(const Token& token);
  uint64_t largest_slab_size() const { return largest_slab_size_; }
  Quotas& quotas() { return quotas_; }
  Stamper& stamper() { return stamper_; }
  const Stamper& stamper() const { return stamper_; }
  Saver& saver() { return saver_; }
  const Saver& saver() const { return saver_; }
  ParkedReads& parked_reads() { return parked_reads_; }
  Unparker& unparker() { return unparker_; }

  bool is_reclaiming() const { return reclaiming_; }
  void set_reclaiming(bool reclaiming);
  bool disk_is_fit() const { return disk_fit_; }
  void set_disk_fit(bool fit) { disk_fit_ = fit; }
  bool is_leasing() const { return !reclaiming_ && disk_fit_; }

  // Finds the slabs that an earlier donor has left in memory. It fails, and changes nothing, if
  // some have pages that are not on the disk, and these options would not let it lend them on.
  // They count as lent from then on, though no tenant has them yet.
  Status claim_kept_memory();
  bool has_kept_records() const { return !kept_.empty(); }
  // Takes those up, and the ones on the disk. Call it once the disk has loaded.
  void restore();
  // Whether freeing the memory that is lent would cost no page.
  bool is_all_on_disk() const;
  // From now on, destroying the ledger frees the slabs' memory.
  void erase_records();

  // The memory that it may have now, in whole slabs. Its quotas may allow fewer new ones.
  uint64_t free_memory_for(const Tenant& tenant) const;
  // Its room includes the reserve only for a repair.
  Load load_for(const Tenant& tenant, bool for_repair) const;
  uint64_t repair_reserve() const { return options_.reserve_of(options_.offer); }
  // The volume has found too little room anywhere, and is asking here.
  void note_need(Tenant& tenant);
  // Until the next call, these origins may not lease the last `bytes` of the offer, and nor may
  // volumes that are at their share.
  void reserve(uint64_t bytes, std::set<Origin> origins_at_share);
  Outcome lease(Tenant& tenant, SlabId id, const LeaseTerms& terms, bool for_repair,
                SlabHeader header = {});
  // The whole change has been made when this returns, and a kill before then leaves none of it.
  void change_header(Slab& slab, const std::function<void(SlabHeader&)>& change);

  void set_standing(Slab& slab, Standing standing);
  // Destroys the slab. That is the volume's own wish, so it gets no notice.
  void release(Slab& slab);
  void release_all(Tenant& tenant);
  // The same without the volume's consent. Only an operator's command or setting may ask for it.
  void drop_all(Tenant& tenant);

  // Whether it has just refused a write, or there is none.
  bool disk_is_failing() const { return !options_.has_disk || env_.clock.now() < disk_retry_at_; }
  // Lets a donor that uses no disk park this slab all the same, if there is room. After its host's
  // reboot the memory must be free, and the pages must be kept in case that was no reboot.
  // They must also outlast a stop of this donor.
  void find_disk_for(Slab& slab);
  // For the slabs that have outlasted a donor, and found no room on its disk then.
  void find_missing_disks();
  // A slab that may leave memory can always be parked; others, unless the disk fails or is busy
  // enough.
  bool can_park(const Slab& slab) const;
  // Saves the rest of a writable slab and frees its memory, at once if there is no rest. If the
  // disk fails, the slab stays as it was.
  void park(Slab& slab);
  void stop_parking(Slab& slab);
  // Frees the memory of a slab with nothing unsaved. If it has no disk it is blank, and is
  // destroyed.
  void seize(Slab& slab);
  // Call it before reading a parked slab in order to lend it again.
  void note_unparking(Slab& slab);
  // Lends a parked slab again. The memory must hold what the disk does.
  void return_to_memory(Slab& slab, std::unique_ptr<MemorySlab> memory);
  uint64_t parking_bytes() const { return parking_bytes_; }
  uint64_t bytes_ever_parked() const { return bytes_ever_parked_; }

  // `visit` may destroy the slab that it is given.
  template <typename Visit>
  void for_each_slab(Visit visit) {
    for (auto& [token, tenant] : tenants_) {
      for (auto next = tenant.slabs.begin(); next != tenant.slabs.end();) {
        visit(next++->second);
      }
    }
  }

 private:
  uint64_t quota_of(const Tenant& tenant) const;
  // Each takes the place that it wants out of `places`, which all have the slab's label.
  void restore_in_memory(SlabRecord record, KeptRecord kept, std::vector<KeptSlab>& places);
  void restore_parked(SlabRecord record, KeptRecord kept, std::vector<KeptSlab>& places);
  void restore_torn(std::vector<KeptSlab>& places);
  void log_restored(uint64_t missing_bytes);
  Slab& add_kept(const SlabLabel& label, uint64_t size, std::unique_ptr<MemorySlab> memory,
                 std::unique_ptr<DiskSlab> disk);
  // Null where memory does not last.
  Result<std::unique_ptr<MemoryRecord>> new_record();
  static void learn_agent(Slab& slab);
  void write_record(Slab& slab) const;
  void continue_parking(Slab& slab);
  void leave_on_disk(Slab& slab);
  void on_save_ended(Slab& slab, const Status& saved);
  bool has_disk_only_for_repairs() const;
  void log_lack_of_disk(std::string_view reason);
  void on_stamp_ended(Slab& slab, const Status& stamped);
  std::unique_ptr<DiskSlab> reserve_disk(const Tenant& tenant, SlabId id);

  Environment env_;
  DonorOptions options_;
  DonorStats stats_;
  Quotas quotas_{options_};
  uint64_t largest_slab_size_ = options_.slab_size;
  uint64_t reserved_bytes_ = 0;
  std::set<Origin> origins_at_share_;
  std::function<void()> wake_write_policy_;
  Stamper stamper_;
  Saver saver_;
  ParkedReads parked_reads_;
  Unparker unparker_{*this, env_.clock};
  std::map<Token, Tenant> tenants_;
  std::vector<std::pair<SlabRecord, KeptRecord>> kept_;  // Until restore().
  bool reclaiming_ = false;
  bool disk_fit_ = true;

  uint64_t parking_bytes_ = 0;
  uint64_t bytes_ever_parked_ = 0;
  Instant disk_retry_at_{};
  bool disk_failure_logged_ = false;
  Instant disk_full_logged_at_ = Instant::min();
};

}  // namespace spillway
