// The server's side of one HTTP connection. Everything happens on the server's thread.
//
// It takes what common clients send beside the standard: lines that end in a bare line feed, and a
// body that follows at once although the request is refused. The password and the length are
// checked before any of the body is kept.
#pragma once

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "monitor/http.h"

namespace tessera::monitor {

// Lives for as long as one of its operations is pending.
class Connection final : public Stream, public std::enable_shared_from_this<Connection> {
 public:
  using Protocol = boost::asio::generic::stream_protocol;
  struct Service {
    std::weak_ptr<boost::asio::io_context> io;
    Handler handler;
    ServerLimits limits;
    // Both may close connections, the calling one included.
    std::function<bool(const Connection&)> has_room;  // for more of its body
    std::function<void()> on_answer;
  };

  Connection(Protocol::socket socket, const Service& service);

  void await_request();
  void close();
  void write(std::string text, std::function<void()> written) override;
  void end() override;

  bool is_open() { return stream_.socket().is_open(); }
  // Of a request that is not whole yet.
  size_t body_bytes() const { return parser_->get().body().size(); }
  // Of an answer that the caller has not taken whole.
  size_t answer_bytes() const { return response_.body().size(); }
  // For want of bytes from the caller, and not of a turn to read them.
  bool stands_still();
  // Its body still moves, long after its turn has begun.
  bool is_slow() const;
  // A crowded server closes the connection for which this is earliest.
  Instant worth_keeping_until() const;

 private:
  void on_headway();
  void read();
  void read_body();
  void parse();
  bool parse_head();
  void handle();
  Reply make_reply();
  void answer(uint64_t turn, Response response);
  void write_answer();
  void watch_answer(int queued);
  void open_stream(Response response);
  void discard_the_rest();

  boost::beast::basic_stream<Protocol> stream_;
  boost::asio::steady_timer timer_;
  const Service& service_;
  boost::beast::flat_buffer buffer_;
  std::optional<boost::beast::http::request_parser<boost::beast::http::string_body>> parser_;
  boost::beast::http::response<boost::beast::http::string_body> response_;
  std::optional<boost::beast::http::response_serializer<boost::beast::http::string_body>> writer_;
  std::any notes_;
  uint64_t turn_ = 0;  // Counts answers, so that a late reply is not taken for the next one.
  Instant heard_ = monotonic_now();
  Instant moved_ = heard_;  // See on_headway().
  Instant turn_began_ = heard_;
  size_t read_since_ = 0;
  bool authorized_ = false;
  bool handling_ = false;
  bool writing_ = false;  // an answer
  bool streams_ = false;
};

}  // namespace tessera::monitor
