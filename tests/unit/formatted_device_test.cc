#include "swap/formatted_device.h"

#include <gtest/gtest.h>

#include <cstring>

#include "swap/settings.h"

namespace spillway::swap {
namespace {

// Counts requests, takes every write, and has lost every page.
class ForgetfulDevice final : public block::Device {
 public:
  uint64_t size() const override { return 8 * kMiB; }
  void submit(block::Request request) override {
    ++requests_;
    request.done(request.operation != block::Operation::kRead);
  }
  int requests() const { return requests_; }

 private:
  int requests_ = 0;
};

std::optional<std::string> one_page(block::Device& device, block::Operation operation,
                                    uint64_t page) {
  std::string data(kPageSize, 'x');
  bool succeeded = false;
  device.submit({operation, page * kPageSize, kPageSize, reinterpret_cast<std::byte*>(data.data()),
                 [&](bool ok) { succeeded = ok; }});
  return succeeded ? std::optional(data) : std::nullopt;
}

TEST(FormattedDevice, TheHeaderIsMadeUpAndCannotBeChanged) {
  ForgetfulDevice pages;
  FormattedDevice device(pages, FormattedDevice::Age::kInUse);
  EXPECT_FALSE(one_page(device, block::Operation::kWrite, 0));
  const std::string header = one_page(device, block::Operation::kRead, 0).value();
  EXPECT_TRUE(header.ends_with("SWAPSPACE2"));
  std::array<uint32_t, 3> fields{};
  std::memcpy(fields.data(), &header[1024], sizeof fields);
  EXPECT_EQ(fields, (std::array<uint32_t, 3>{1, 2047, 0}));
  EXPECT_EQ(pages.requests(), 0);
}

TEST(FormattedDevice, GivesZerosOnlyBeforeTheFirstWrite) {
  ForgetfulDevice pages;
  FormattedDevice device(pages, FormattedDevice::Age::kNew);
  EXPECT_EQ(one_page(device, block::Operation::kRead, 5), std::string(kPageSize, '\0'));
  EXPECT_TRUE(one_page(device, block::Operation::kWrite, 9));
  EXPECT_FALSE(one_page(device, block::Operation::kRead, 5));

  FormattedDevice taken_over(pages, FormattedDevice::Age::kInUse);
  EXPECT_FALSE(one_page(taken_over, block::Operation::kRead, 5));
}

TEST(SwapSettings, VersionOneOpensAndALaterOneIsRefused) {
  const Result<Settings> settings = Settings::parse(
      R"({"version":1,"host":"h","agent_socket":"/a.sock","areas":2,"size":67108864,)"
      R"("borrow_limit":5,"disk_limit":6,"transport":"nbd","modelled":true})");
  ASSERT_TRUE(settings);
  EXPECT_EQ(settings->area_size(), 32 * kMiB);
  EXPECT_EQ(Settings::parse(settings->to_string())->agent_socket, "/a.sock");
  EXPECT_FALSE(Settings::parse(R"({"version":2})"));
  EXPECT_FALSE(Settings::parse("nonsense"));
}

}  // namespace
}  // namespace spillway::swap
