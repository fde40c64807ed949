#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "oci/annotations.h"

namespace spillway {
namespace {

oci::Annotations of_container(const std::string& name, oci::Annotations annotations) {
  annotations.insert({{"io.kubernetes.cri.container-type", "container"},
                      {"io.kubernetes.cri.sandbox-namespace", "reports"},
                      {"io.kubernetes.cri.sandbox-name", "nightly"},
                      {"io.kubernetes.cri.container-name", name}});
  return annotations;
}

TEST(PodAnnotations, OneWithAContainersNameIsForThatContainerAlone) {
  const oci::Annotations pod = {{"spillway.enable", "true"},
                                {"spillway.enable/proxy", "false"},
                                {"spillway.enable/query", "true"},
                                {"spillway.memory", "1Gi"},
                                {"spillway.memory/query", "4Gi"}};
  const auto query = oci::read_wishes(of_container("query", pod));
  const auto other = oci::read_wishes(of_container("query2", pod));
  const auto proxy = oci::read_wishes(of_container("proxy", pod));
  ASSERT_TRUE(query && other && proxy);
  EXPECT_EQ(query->request.resident, 4 * kGiB);
  EXPECT_FALSE(query->enabled_by_pod);
  EXPECT_EQ(other->request.resident, kGiB);
  EXPECT_TRUE(other->enabled_by_pod);
  EXPECT_EQ(proxy->enabled, false);
}

TEST(PodAnnotations, ASandboxIsNeverPaged) {
  const auto wishes = oci::read_wishes(
      {{"io.kubernetes.cri.container-type", "sandbox"}, {"spillway.enable", "true"}});
  ASSERT_TRUE(wishes);
  EXPECT_EQ(wishes->enabled, false);
}

TEST(PodAnnotations, AContainersNameIsAMistakeOutsideAPod) {
  const auto wishes = oci::read_wishes({{"spillway.memory/query", "4Gi"}});
  ASSERT_FALSE(wishes);
  EXPECT_THAT(wishes.error().message, testing::HasSubstr("spillway.memory/query"));
}

}  // namespace
}  // namespace spillway
