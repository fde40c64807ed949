#pragma once

#include <array>
#include <atomic>

#include "base/spin_mutex.h"

namespace spillway::pager {

// Keeps one process's page map in step with its layout, while faults and batches run in parallel.
//
// The kernel refuses to copy or move a page while a change to the layout lies unread in the
// userfaultfd. So if nothing is read between the decision to copy or move and the ioctl, an ioctl
// that succeeds has met the layout that the map described. A read cannot ask for faults alone, so
// every read waits for the ioctls in flight; only one that brings an event waits for the map's
// other users as well.
//
// There are four ways to hold it. None may wait for memory or for the network.
//   shared     Regions stay where they are. Each has a mutex for its contents.
//   Ioctl      Shared, and the userfaultfd is not read.
//   Reading    The one thread that may read the userfaultfd. It can be upgraded to exclusive.
//   exclusive  Nobody else holds it in any way, so no region's mutex is needed.
//
// docs/pager.md gives the order of all the pager's locks.
class LayoutLock {
 public:
  enum Kind : uint8_t { kMove, kCopy };

  class Ioctl {
   public:
    Ioctl(LayoutLock& lock, Kind kind);
    Ioctl(const Ioctl&) = delete;
    ~Ioctl();

    // The ioctl has returned. The lock stays shared, for recording what it did.
    void done();

   private:
    LayoutLock& lock_;
    const Kind kind_;
    bool done_ = false;
  };

  // Only waits for its turn. Call pause_ioctls() before the first read.
  class Reading {
   public:
    explicit Reading(LayoutLock& lock) : lock_(lock) { lock_.turn_.lock(); }
    Reading(const Reading&) = delete;
    ~Reading() { lock_.unlock(); }

   private:
    LayoutLock& lock_;
  };

  void lock_shared() { map_users_.enter(); }
  void unlock_shared() { map_users_.leave(); }
  void lock();
  void unlock();

  // For the thread that holds it for reading or exclusively. Both may be repeated.
  void pause_ioctls();
  void upgrade();
  // Whether a read would have to wait just now.
  bool is_busy() const { return ioctls_[kMove].is_in_use() || ioctls_[kCopy].is_in_use(); }

 private:
  // Counts the threads inside. One thread at a time may close it, which waits until all have left.
  class alignas(64) Gate {
   public:
    void enter();
    void leave();
    void close();
    void open();
    bool is_in_use() const { return state_ != 0; }

   private:
    static constexpr uint32_t kClosed = uint32_t{1} << 31;

    void wait_until(uint32_t mask, uint32_t value);
    void wake_sleepers();

    std::atomic<uint32_t> state_ = 0;
    std::atomic<uint32_t> sleepers_ = 0;
  };

  SpinMutex turn_;
  std::array<Gate, 2> ioctls_;
  Gate map_users_;
};

}  // namespace spillway::pager
