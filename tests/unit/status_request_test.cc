// Strangers may ask for the status, but must not be able to queue work on the agent's thread.

#include <gtest/gtest.h>

#include "agent/control_server.h"
#include "agent/metrics_server.h"
#include "sim/world/machine.h"

namespace spillway {
namespace {

class StatusRequests : public testing::Test {
 protected:
  std::unique_ptr<Stream> ask(std::string request) {
    std::unique_ptr<Stream> stream = stranger_.connect(host_.address(kPort));
    stream->want(/*to_receive=*/false, /*to_send=*/false);
    stream->on_ready([] {});
    world_.run_for(10ms);
    const iovec part{request.data(), request.size()};
    EXPECT_EQ(stream->send({&part, 1}).bytes, request.size());
    world_.run_for(10ms);
    return stream;
  }

  std::string answer_on(Stream& stream) {
    world_.run_for(10ms);
    std::string text(4096, '\0');
    const iovec part{text.data(), text.size()};
    text.resize(stream.receive({&part, 1}).bytes);
    return text;
  }

  // The last caller must hear only what was collected after it had asked.
  void expect_two_collections_for_a_flood_of(const std::string& request) {
    for (int each = 0; each < 200; ++each) {
      ask(request);
    }
    const std::unique_ptr<Stream> last = ask(request);
    ASSERT_EQ(collections_.size(), 1);
    collections_[0]("earlier");
    EXPECT_EQ(answer_on(*last), "");
    ASSERT_EQ(collections_.size(), 2);
    collections_[1]("later");
    EXPECT_NE(answer_on(*last).find("later"), std::string::npos);
    EXPECT_EQ(collections_.size(), 2);
  }

  static constexpr uint16_t kPort = 80;
  sim::World world_{0};
  sim::Machine host_{world_, 1};
  sim::Machine stranger_{world_, 2};
  std::deque<MetricsServer::Reply> collections_;
};

TEST_F(StatusRequests, ScrapesShareOneCollection) {
  const auto collect = [&](MetricsServer::Reply reply) { collections_.push_back(reply); };
  const auto server = MetricsServer::open(host_.environment(), host_.address(kPort),
                                          {{"/metrics", {"text/plain", collect}}});
  expect_two_collections_for_a_flood_of("GET /metrics HTTP/1.1\r\n\r\n");
}

TEST_F(StatusRequests, UntrustedCallersShareOneCollection) {
  const auto obey = [&](const Message&, const ControlServer::Reply& reply) {
    collections_.push_back([reply](const std::string& text) { reply(Refusal{text}); });
  };
  ControlServer server(host_, {.command = obey});
  const auto listener = host_.listen(host_.address(kPort), [&](std::unique_ptr<Stream> stream) {
    server.accept(std::move(stream), {.uid = 54321});
  });
  expect_two_collections_for_a_flood_of(encode_message(StatusRequest{}));
}

}  // namespace
}  // namespace spillway
