// What a later process finds of a slab on a real disk.

#include <gtest/gtest.h>

#include "os/direct_disk.h"

namespace spillway::disk_stamp_test {

TEST(DiskStamp, ComesBackWithThePlacesOfGatheredPages) {
  constexpr uint32_t kSize = 2 * kMiB;
  constexpr DiskStamp kStamp{1, 2, 3};
  const Path folder = Path(testing::TempDir()) / fmt::format("stamps-{}", ::getpid());
  const auto loop = *EventLoop::create();
  const auto run_until = [&](const auto& condition) {
    while (!condition()) {
      loop->turn(10ms);
    }
  };
  const Buffer memory(kSize);
  std::ranges::fill(memory.bytes(), std::byte{7});
  const Extent page{5 * kPageSize, kPageSize};
  {
    DirectDisk disk(*loop, testing::TempDir(), kGiB);
    ASSERT_TRUE(disk.keep_in(folder));
    const auto slab = *disk.allocate_lasting(kSize, bytes_of(kSize));
    ASSERT_TRUE(slab->start_gathering());
    slab->save({&page, 1}, memory.bytes(), [](const Status& saved) { EXPECT_TRUE(saved); });
    bool is_stamped = false;
    slab->stamp(kStamp, [&](const Status& /*stamped*/) { is_stamped = true; });
    run_until([&] { return is_stamped; });
  }
  DirectDisk disk(*loop, testing::TempDir(), kGiB);
  ASSERT_TRUE(disk.keep_in(folder));
  run_until([&] { return disk.loading_bytes() == 0; });
  const std::vector<KeptSlab> kept = disk.take_kept();
  ASSERT_EQ(kept.size(), 1);
  EXPECT_EQ(kept[0].stamp, kStamp);
  bool is_read = false;
  kept[0].slab->read({&page, 1}, [&](const Result<Buffer>& data) {
    EXPECT_TRUE(data && std::ranges::equal(data->bytes(), memory.bytes().first(kPageSize)));
    is_read = true;
  });
  run_until([&] { return is_read; });
  std::filesystem::remove_all(folder);
}

}  // namespace spillway::disk_stamp_test
