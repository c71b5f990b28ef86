// The server, against requests as other people's programs write them.
#include <gmock/gmock.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <future>
#include <thread>

#include "monitor/http.h"

namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;
using testing::StartsWith;

constexpr size_t kBodyBytes = size_t{8} << 20;
const std::string kPost = "POST / HTTP/1.1\r\nAuthorization: Basic abc\r\n";

class Caller {
 public:
  explicit Caller(const Server& server) {
    socket_.connect({asio::ip::address_v4::loopback(), server.port()});
  }
  void send(const std::string& text) { asio::write(socket_, asio::buffer(text)); }
  // Returns how many bytes have come. Fewer only if the server hangs up.
  size_t receive(size_t bytes) {
    boost::system::error_code error;
    std::string text(bytes, 0);
    return asio::read(socket_, asio::buffer(text), error);
  }
  // Empty if the server hangs up first.
  std::string receive_until(std::string_view end) {
    boost::system::error_code error;
    const size_t size = asio::read_until(socket_, asio::dynamic_buffer(unread_), end, error);
    const std::string text = unread_.substr(0, size);
    unread_.erase(0, size);
    return text;
  }

 private:
  static inline asio::io_context io;
  asio::ip::tcp::socket socket_{io};
  std::string unread_;
};

class HttpConnection : public testing::Test {
 protected:
  std::promise<Reply> held;
  Server server{*wire::parse_endpoint("127.0.0.1"),
                [this](const Request& request, const Reply& reply) {
                  request.body == "hold" ? held.set_value(reply)
                                         : reply({.body = "<" + request.body + ">"});
                },
                {kBodyBytes, 1h, [] { return "Basic abc"; }}};
  Caller caller{server};
};

TEST_F(HttpConnection, TakesEachCommonFormOneAfterAnother) {
  for (const std::string& request :
       {std::string("POST / HTTP/1.1\nAuthorization: Basic abc\nContent-Length: 4\n\na\n\nb"),
        std::string(
            "\r\nPOST / HTTP/1.1\r\nauthorization: basic abc\ncontent-length: 4\r\n\na\n\nb"),
        std::string("POST / HTTP/1.0\r\nAuthorization: Basic abc\r\nConnection: Keep-Alive\r\n"
                    "Content-Length: 4\r\n\r\na\n\nb"),
        kPost + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n3\r\n\n\nb\r\n0\r\n\r\n"}) {
    caller.send(request + request);
    for (const char c : request) caller.send({c});
    for (int i = 0; i < 3; ++i) {
      const std::string answer = caller.receive_until(">");
      EXPECT_THAT(answer, StartsWith("HTTP/1.1 200 OK\r\n")) << request;
      EXPECT_THAT(answer, testing::EndsWith("<a\n\nb>")) << request;
    }
  }
}

TEST_F(HttpConnection, LetsABodyFollowItsHeaders) {
  caller.send(kPost + "Content-Length: 1\r\nExpect: 100-Continue\r\n\r\n");
  EXPECT_EQ(caller.receive_until("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  caller.send("a");
  EXPECT_THAT(caller.receive_until("<a>"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpConnection, GivesAnOldCallerNoInterimAnswer) {
  std::string head = kPost;
  head.replace(head.find("1.1"), 3, "1.0");
  caller.send(head + "Content-Length: 1\r\nExpect: 100-continue\r\n\r\na");
  EXPECT_THAT(caller.receive_until("<a>"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpConnection, AsksForThePasswordBeforeTheBody) {
  caller.send(
      "POST / HTTP/1.1\r\nAuthorization: Basic ABC\r\nExpect: 100-continue\r\n"
      "Content-Length: 9\r\n\r\n");
  const std::string answer = caller.receive_until("\r\n\r\n");
  EXPECT_THAT(answer, StartsWith("HTTP/1.1 401"));
  EXPECT_THAT(answer, HasSubstr("WWW-Authenticate: Basic realm="));
  EXPECT_THAT(answer, HasSubstr("Content-Length: 0\r\n"));
}

TEST_F(HttpConnection, ARefusalReachesACallerThatFirstSendsEverything) {
  const std::string body(2 * kBodyBytes, 'x');
  for (const auto& [head, status] :
       {std::pair<std::string, std::string>{"POST / HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n",
                                            "401"},
        {kPost + "Content-Length: 16777216\r\n\r\n", "413"},
        {kPost + "Transfer-Encoding: chunked\r\n\r\n1000000\r\n", "413"},
        {kPost + "Transfer-Encoding: chunked\r\n\r\n1;", "400"},
        {kPost + "Origin: null\r\nContent-Length: 8000000\r\n\r\n", "403"},
        {kPost + "Long: ", "431"},
        {"no request\r\n\r\n", "400"}}) {
    Caller another(server);
    another.send(head + body);
    EXPECT_THAT(another.receive_until("\r\n"), StartsWith("HTTP/1.1 " + status)) << head;
  }
}

TEST_F(HttpConnection, ALongTrailerIsRefusedHoweverItIsSplit) {
  for (const size_t size : {9'000, 66'000}) {
    Caller another(server);
    another.send(kPost + "Transfer-Encoding: chunked\r\n\r\n0\r\nNote: " + std::string(8000, 'a'));
    std::this_thread::sleep_for(50ms);
    another.send(std::string(size - 8000, 'a') + "\r\n\r\n");
    EXPECT_THAT(another.receive_until("\r\n"), StartsWith("HTTP/1.1 400")) << size;
  }
}

// What a server with its own ways answers to `request`.
Response answer_of(const std::string& written, const Request& request) {
  asio::io_context io;
  asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  wire::Endpoint address = *wire::parse_endpoint("127.0.0.1");
  address.port = acceptor.local_endpoint().port();
  const std::jthread other([&] {
    asio::ip::tcp::socket socket = acceptor.accept();
    std::string head;
    boost::system::error_code ignored;
    asio::read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", ignored);
    asio::write(socket, asio::buffer(written), ignored);
  });
  return ask(address, request);
}

TEST(HttpClient, TakesALongTrailerForNoAnswer) {
  EXPECT_THROW(answer_of("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nNote: " +
                             std::string(66'000, 'a') + "\r\n\r\n",
                         {.target = "/"}),
               std::system_error);
}

TEST(HttpClient, HearsARefusalThatComesBeforeItsBodyHasLeft) {
  EXPECT_EQ(answer_of("HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n",
                      {"POST", "/", std::string(4 * kBodyBytes, 'x')})
                .status,
            401);
}

TEST_F(HttpConnection, UploadsThatOutgrowTheMemoryTakeTurns) {
  // Each keeps its last bytes back for a while, so that all are under way at once.
  const auto upload = [&] {
    Caller each(server);
    each.send(kPost + "Content-Length: 8388608\r\n\r\n" + std::string(kBodyBytes - 1, 'x'));
    std::this_thread::sleep_for(200ms);
    each.send("x");
    return each.receive_until("\r\n");
  };
  std::vector<std::future<std::string>> uploads(24);
  for (auto& each : uploads) each = std::async(std::launch::async, upload);
  for (auto& each : uploads) EXPECT_THAT(each.get(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpConnection, SlowUploadsHoldUpNoOtherAndAreNotClosed) {
  constexpr size_t kDrop = 4096;
  constexpr size_t kMostDrops = 120;
  const std::string head = kPost + "Content-Length: 8388608\r\n\r\n";
  std::atomic<int> begun = 0;
  std::atomic<bool> is_answered = false;
  const auto drip = [&] {
    Caller each(server);
    each.send(head + std::string(kBodyBytes - kMostDrops * kDrop, 'x'));
    ++begun;
    size_t left = kMostDrops;
    for (; left > 1 && !is_answered; --left) {
      each.send(std::string(kDrop, 'x'));
      std::this_thread::sleep_for(250ms);
    }
    EXPECT_TRUE(is_answered);
    each.send(std::string(left * kDrop, 'x'));
    return each.receive_until("\r\n");
  };
  std::vector<std::future<std::string>> slow(9);
  for (auto& each : slow) each = std::async(std::launch::async, drip);
  for (const Instant until = monotonic_now() + 2s; begun < 9 && monotonic_now() < until;)
    std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(500ms);
  caller.send(head + std::string(kBodyBytes, 'x'));
  EXPECT_THAT(caller.receive_until("\r\n"), StartsWith("HTTP/1.1 200"));
  is_answered = true;
  for (auto& each : slow) EXPECT_THAT(each.get(), StartsWith("HTTP/1.1 200"));
}

// The kernel takes megabytes of an answer, and no more until a third of those has left.
TEST_F(HttpConnection, AnAnswerThatIsReadSlowlyComesWholeAndAnUnreadOneEnds) {
  Caller idle(server);
  for (Caller* each : {&caller, &idle})
    each->send(kPost + "Content-Length: 8388608\r\n\r\n" + std::string(kBodyBytes, 'x'));
  size_t bytes = 0;
  for (int i = 0; i < 400; ++i) {
    bytes += caller.receive(2000);
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(bytes + caller.receive(kBodyBytes - bytes), kBodyBytes);
  EXPECT_LT(idle.receive(kBodyBytes), kBodyBytes);
}

TEST_F(HttpConnection, UnfinishedUploadsAreDroppedAndACallUnderWayIsNot) {
  caller.send(kPost + "Content-Length: 4\r\n\r\nhold");
  const Reply reply = held.get_future().get();
  std::deque<Caller> others;
  for (int i = 0; i < 12; ++i) {
    others.emplace_back(server).send(kPost + "Content-Length: 8388608\r\n\r\n" +
                                     std::string(kBodyBytes - 1, 'x'));
  }
  EXPECT_EQ(others.front().receive_until("\n"), "");
  for (int i = 0; i < 300; ++i) others.emplace_back(server);
  Caller last(server);
  last.send(kPost + "Content-Length: 1\r\n\r\na");
  EXPECT_THAT(last.receive_until("<a>"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(others[12].receive_until("\n"), "");
  reply({.body = "late"});
  EXPECT_THAT(caller.receive_until("late"), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace tessera::monitor
