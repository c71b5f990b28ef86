#include "monitor/http.h"

#include <future>

#include "monitor/metrics.h"
#include "support/scratch.h"

namespace tessera::monitor {
namespace {

namespace fs = std::filesystem;

const wire::Endpoint kAnyPort = *wire::parse_endpoint("127.0.0.1");

wire::Endpoint address_of(const Server& server) {
  wire::Endpoint address = kAnyPort;
  address.port = server.port();
  return address;
}

void echo(const Request& request, const Reply& reply) {
  reply({.body = request.method + request.target + request.body + request.authorization});
}

TEST(Http, PassesTheRequestWithoutItsQuery) {
  const Server server(kAnyPort, echo);
  EXPECT_EQ(ask(address_of(server), {"POST", "/a?b", "c", "d"}).body, "POST/acd");
}

TEST(Http, AUnixSocketIsPrivateAndMayHaveALongPath) {
  const Scratch scratch;
  const fs::path socket = scratch / std::string(200, 'x') / "control.sock";
  fs::create_directory(socket.parent_path());
  {
    const Server earlier(socket, echo);
  }
  const Server server(socket, echo);
  EXPECT_EQ(ask(socket, {.target = "/"}).body, "GET/");
  EXPECT_EQ(fs::status(socket).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST(Http, AnOrdinaryFileIsNotReplacedByTheSocket) {
  const Scratch scratch;
  const fs::path file = scratch.write("notes", "mine");
  EXPECT_THAT([&] { Server(file, echo); }, Refuses("cannot listen"));
  EXPECT_EQ(read_text(file), "mine");
}

TEST(Http, ATakenPortIsNamed) {
  const Server first(kAnyPort, echo);
  EXPECT_THAT([&] { Server(address_of(first), echo); },
              Refuses(wire::to_string(address_of(first))));
}

TEST(Http, AStuckProgramIsReportedAndItsLateReplyIsHarmless) {
  std::promise<Reply> kept;
  {
    const Server server(kAnyPort,
                        [&](const Request&, const Reply& reply) { kept.set_value(reply); },
                        {.reply_within = 10ms});
    EXPECT_EQ(ask(address_of(server), {.target = "/healthz"}).status, 503);
  }
  kept.get_future().get()({});
}

TEST(Http, RefusesALargeBody) {
  const Server server(kAnyPort, echo, {.body_bytes = 3});
  EXPECT_EQ(ask(address_of(server), {"POST", "/", "four"}).status, 413);
}

TEST(Metrics, GroupsSeriesAndEscapesLabels) {
  Metrics metrics;
  metrics.counter("drops_total", "Drops.", 2, {{"reason", "a"}});
  metrics.gauge("height", "Height.", 7);
  metrics.counter("drops_total", "Drops.", 3, {{"reason", "b\""}});
  EXPECT_EQ(
      metrics.response().body,
      "# HELP drops_total Drops.\n# TYPE drops_total counter\ndrops_total{reason=\"a\"} 2\n"
      "drops_total{reason=\"b\\\"\"} 3\n# HELP height Height.\n# TYPE height gauge\nheight 7\n");
}

}  // namespace
}  // namespace tessera::monitor
