#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/removed_pager.h"
#include "base/size.h"
#include "nri/connection.h"
#include "nri/messages.pb.h"
#include "nri/plugin.h"

namespace spillway::nri {
namespace {

using testing::HasSubstr;

const NodeSettings kUsualNode{.total_multiple = 3};

Applicant applicant_with(Annotations annotations, uint64_t limit = kGiB,
                         std::string name = "query") {
  annotations.emplace("spillway.enable", "true");
  return {.annotations = std::move(annotations), .container = std::move(name), .limit = limit};
}

uint64_t allowance_of(const Applicant& applicant, const NodeSettings& settings = kUsualNode) {
  EXPECT_TRUE(check_application(applicant, settings, true));
  return grant_for(applicant, settings).value_or(Grant{}).allowance;
}

std::string refusal_of(const Applicant& applicant, bool has_swap = true) {
  const Status status = check_application(applicant, kUsualNode, has_swap);
  return status ? "" : status.error().message;
}

TEST(PodGrants, CoverAllOfATotalAndTwiceTheOverrun) {
  EXPECT_EQ(allowance_of(applicant_with({})), 2 * kGiB);
  EXPECT_EQ(allowance_of(applicant_with({{"spillway.total", "1.25Gi"}})), 1360 * kMiB);
  EXPECT_EQ(allowance_of(applicant_with({{"spillway.total", "3Gi"}})), 4 * kGiB);
  EXPECT_EQ(allowance_of(applicant_with({{"spillway.memory", "896Mi"}})), 256 * kMiB);
  EXPECT_EQ(allowance_of(applicant_with({}), {.total_multiple = 0}), kEndless);
}

TEST(PodGrants, AnAnnotationWithAContainersNameIsForThatContainerAlone) {
  const Annotations pod = {{"spillway.enable/proxy", "false"},
                           {"spillway.memory", "512Mi"},
                           {"spillway.memory/query", "768Mi"}};
  EXPECT_EQ(allowance_of(applicant_with(pod, kGiB, "query")), 512 * kMiB);
  EXPECT_EQ(allowance_of(applicant_with(pod, kGiB, "query2")), kGiB);
  EXPECT_EQ(grant_for(applicant_with(pod, kGiB, "proxy"), kUsualNode).value().allowance, 0);
}

TEST(PodGrants, ASidecarWithNothingToGainIsPassedOver) {
  EXPECT_EQ(allowance_of(applicant_with({}, 0)), 0);
  EXPECT_EQ(allowance_of(applicant_with({{"spillway.memory", "4Gi"}})), 0);
  EXPECT_THAT(refusal_of(applicant_with({{"spillway.enable/query", "true"}}, 0)),
              HasSubstr("needs a memory limit"));
}

TEST(PodGrants, WhatWouldDoNothingIsRefused) {
  for (const auto& [key, value, words] : std::vector<std::array<std::string, 3>>{
           {"spillway.memroy", "1Gi", "spillway.memroy"},
           {"spillway.enable", "yes", "true or false"},
           {"spillway.borrow-limit", "1Mi", "spillway.total"},
           {"spillway.disk-limit", "1Mi", "spillway.total"},
           {"spillway.pager-cpus", "0.5", std::string(kPagerWasRemoved)},
           {"spillway.trust-io-uring", "true", std::string(kPagerWasRemoved)},
           {"spillway.memory", "0", "above zero"},
           {"spillway.memory", "1Gi", "must be less"},
           {"spillway.total", "1Gi", "must be more"},
           {"spillway.total", "4Gi", "at most 3 times"},
           {"spillway.protection", "4+3", "fewer failures"}}) {
    EXPECT_THAT(refusal_of(applicant_with({{key, value}})), HasSubstr(words));
  }
  EXPECT_THAT(refusal_of(applicant_with({{"spillway.memory", "1Mi"}, {"spillway.total", "2Gi"}})),
              HasSubstr("only one"));
  EXPECT_THAT(refusal_of({.annotations = {{"spillway.total", "2Gi"}}, .limit = kGiB}),
              HasSubstr("spillway.enable"));
  EXPECT_THAT(refusal_of(applicant_with({}), false), HasSubstr("swap is off"));
}

TEST(PodGrants, OtherPodsAreLeftToTheKubeletUnlessTheirClassIsPaged) {
  const Applicant burstable{.limit = kGiB, .is_burstable = true};
  const NodeSettings settings{.total_multiple = 2, .pages_burstable = true};
  EXPECT_FALSE(grant_for(burstable, kUsualNode));
  EXPECT_EQ(allowance_of(burstable, settings), kGiB);
  EXPECT_FALSE(grant_for({.limit = kGiB}, settings));
  EXPECT_TRUE(check_application(burstable, settings, false));
}

class NriPlugin : public testing::Test {
 protected:
  NriPlugin() {
    pod_.set_id("pod-id");
    pod_.set_name("nightly");
    pod_.set_pod_namespace("reports");
    (*pod_.mutable_annotations())["spillway.enable"] = "true";
    container_.set_id("container-id");
    container_.set_pod_id("pod-id");
    container_.set_name("query");
    container_.set_state(wire::Container::RUNNING);
    set_limit(*container_.mutable_on_linux()->mutable_resources(), kGiB);
  }
  ~NriPlugin() override { std::filesystem::remove_all(folder_); }

  static void set_limit(wire::Resources& resources, uint64_t limit) {
    resources.mutable_memory()->mutable_limit()->set_value(static_cast<int64_t>(limit));
    (*resources.mutable_unified())["memory.swap.max"] = "0";
  }

  static std::string allowance_in(const wire::Updates& updates) {
    EXPECT_EQ(updates.updates_size(), 1);
    return updates.updates(0).on_linux().resources().unified().at("memory.swap.max");
  }

  wire::ContainerEvent event() const {
    wire::ContainerEvent event;
    *event.mutable_pod() = pod_;
    *event.mutable_container() = container_;
    return event;
  }

  template <typename Answer>
  Answer call(std::string_view method, const auto& argument) {
    Answer answer;
    const Result<std::string> bytes = plugin_.handle(method, argument.SerializeAsString());
    EXPECT_TRUE(bytes && answer.ParseFromString(*bytes));
    return answer;
  }

  const Path folder_ = Path(testing::TempDir()) / fmt::format("spillway-nri-{}", ::getpid());
  wire::Pod pod_;
  wire::Container container_;
  std::vector<StartedContainer> started_;
  bool has_swap_ = true;
  int requests_for_swap_ = 0;
  Plugin plugin_{{.settings = [] { return kUsualNode; },
                  .has_swap = [this] { return has_swap_; },
                  .ask_for_swap = [this] { ++requests_for_swap_; },
                  .on_start = [this](const StartedContainer& one) { started_.push_back(one); },
                  .shown_limits = folder_}};
};

TEST_F(NriPlugin, ShowsATotalAndLeavesTheLimitAlone) {
  (*pod_.mutable_annotations())["spillway.total"] = "2Gi";
  EXPECT_EQ(call<wire::Creation>("CreateContainer", event()).adjustment().mounts_size(), 0);
  container_.mutable_on_linux()->add_namespaces()->set_type("cgroup");
  const auto adjustment = call<wire::Creation>("CreateContainer", event()).adjustment();
  EXPECT_FALSE(adjustment.on_linux().resources().has_memory());
  EXPECT_EQ(adjustment.on_linux().resources().unified().at("memory.swap.max"), "2281701376");
  ASSERT_EQ(adjustment.mounts_size(), 2);
  EXPECT_EQ(adjustment.mounts(1).destination(), "/sys/fs/cgroup/memory.max");
  EXPECT_EQ(read_file(adjustment.mounts(1).source()).value_or(""), "2147483648\n");
  container_.set_pid(1);
  call<wire::Updates>("StartContainer", event());
  EXPECT_TRUE(std::filesystem::is_empty(folder_));
}

// Bug 2121.
TEST_F(NriPlugin, AsksForSwapOnlyForAContainerThatLacksNothingElse) {
  has_swap_ = false;
  EXPECT_FALSE(plugin_.handle("CreateContainer", event().SerializeAsString()));
  EXPECT_EQ(requests_for_swap_, 1);
  (*pod_.mutable_annotations())["spillway.total"] = "nonsense";
  EXPECT_FALSE(plugin_.handle("CreateContainer", event().SerializeAsString()));
  pod_.clear_annotations();
  EXPECT_TRUE(plugin_.handle("CreateContainer", event().SerializeAsString()));
  EXPECT_EQ(requests_for_swap_, 1);
}

TEST_F(NriPlugin, KeepsTheAllowanceThroughAResize) {
  wire::ContainerEvent resize = event();
  EXPECT_EQ(allowance_in(call<wire::Updates>("UpdateContainer", resize)), "2147483648");
  set_limit(*resize.mutable_wanted(), 2 * kGiB);
  EXPECT_EQ(allowance_in(call<wire::Updates>("UpdateContainer", resize)), "4294967296");
}

TEST_F(NriPlugin, CatchesUpOnceTheWholeInventoryHasCome) {
  wire::Inventory first, second;
  *first.add_pods() = pod_;
  first.set_more(true);
  *second.add_containers() = container_;
  container_.set_state(wire::Container::STOPPED);
  *second.add_containers() = container_;
  const auto early = call<wire::Updates>("Synchronize", first);
  EXPECT_TRUE(early.more() && early.updates().empty() && !plugin_.is_synchronized());
  const auto last = call<wire::Updates>("Synchronize", second);
  EXPECT_EQ(allowance_in(last), "2147483648");
  EXPECT_TRUE(!last.more() && plugin_.is_synchronized());
}

// Bug 2125.
TEST_F(NriPlugin, GivesNoLateAllowanceThatItWouldHaveRefused) {
  (*pod_.mutable_annotations())["spillway.protection"] = "3";
  wire::Inventory inventory;
  *inventory.add_pods() = pod_;
  *inventory.add_containers() = container_;
  EXPECT_TRUE(call<wire::Updates>("Synchronize", inventory).updates().empty());
  EXPECT_TRUE(call<wire::Updates>("UpdateContainer", event()).updates().empty());
  EXPECT_TRUE(started_.empty());
}

TEST_F(NriPlugin, NamesOnlyContainersThatMaySwap) {
  container_.set_pid(1);
  (*pod_.mutable_annotations())["spillway.memory"] = "512Mi";
  call<wire::Updates>("StartContainer", event());
  pod_.clear_annotations();
  call<wire::Updates>("StartContainer", event());
  ASSERT_EQ(started_.size(), 1);
  EXPECT_EQ(started_[0].names.full_name(), "reports/nightly/query");
  EXPECT_EQ(started_[0].resident, 512 * kMiB);
}

std::string big_endian(size_t number) {
  const uint32_t swapped = htonl(number);
  return {reinterpret_cast<const char*>(&swapped), sizeof swapped};
}

TEST(NriConnection, JoinsACallThatComesInPiecesAndSplitsALongAnswer) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd runtime(ends[0]);
  wire::Request request;
  request.set_payload(std::string(5000, 'x'));
  const std::string body = request.SerializeAsString();
  const std::string call = big_endian(body.size()) + big_endian(7) + '\1' + '\0' + body;
  const auto piece = [](uint32_t stream, const std::string& part) {
    return big_endian(stream) + big_endian(part.size()) + part;
  };
  const std::string sent = piece(1, call.substr(0, 3)) + piece(2, "ok") + piece(1, call.substr(3));
  ASSERT_EQ(::write(runtime.get(), sent.data(), sent.size()), std::ssize(sent));
  ::shutdown(runtime.get(), SHUT_WR);
  const auto echo = [](std::string_view, const std::string& argument) { return argument; };
  EXPECT_THAT(serve_runtime(Fd(ends[1]), echo).message, HasSubstr("closed"));

  wire::Response response;
  response.set_payload(request.payload());
  const std::string answer = big_endian(response.ByteSizeLong()) + big_endian(7) + '\2' + '\0' +
                             response.SerializeAsString();
  std::string received(2 * answer.size(), '\0');
  received.resize(::recv(runtime.get(), received.data(), received.size(), MSG_WAITALL));
  EXPECT_THAT(received, testing::StartsWith(big_endian(2)));
  EXPECT_THAT(received,
              testing::EndsWith(piece(1, answer.substr(0, 4096)) + piece(1, answer.substr(4096))));
}

}  // namespace
}  // namespace spillway::nri
