#include "monitor/http_connection.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <sodium.h>
#include <sys/ioctl.h>

namespace tessera::monitor {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Error = boost::system::error_code;

// For a request's head, and for each step of a body or an answer.
constexpr Duration kTransferTime = 30s;
// So a caller cannot keep its place by a byte now and then.
constexpr size_t kStepBytes = 4096;
// TCP sends a lost packet three times within this.
constexpr Duration kLongestPause = 2s;
constexpr Duration kTurnPeriod = 50ms;
constexpr Duration kWatchPeriod = 1s;
constexpr size_t kReadBytes = 65'536;
// Reads grow with the body. A block's text then takes 15 of them and not 47, which saves 0.7 ms.
constexpr size_t kMostReadBytes = 4 * kReadBytes;
// Also for the line that starts a chunk, and for the fields behind the last.
constexpr size_t kMostHeadBytes = 8192;
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
constexpr unsigned kUnauthorized = 401;
constexpr unsigned kForbidden = 403;
constexpr unsigned kHttp10 = 10;

// Removes a request's head from `text`, and returns it with each line ended as the standard says.
// Nothing if the head is not whole. Empty lines before it are skipped.
std::optional<std::string> take_head(std::string_view& text) {
  std::string head;
  for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    std::string_view line = text.substr(0, end);
    text.remove_prefix(end + 1);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.empty() && head.empty()) continue;
    head.append(line).append("\r\n");
    if (line.empty()) return head;
  }
  return std::nullopt;
}

// The scheme may be in either case. The rest takes the same time wherever it differs.
bool same_authorization(std::string_view given, std::string_view expected) {
  const size_t scheme = expected.find(' ');
  return !expected.empty() && given.size() == expected.size() &&
         boost::beast::iequals(given.substr(0, scheme), expected.substr(0, scheme)) &&
         sodium_memcmp(&given[scheme], &expected[scheme], given.size() - scheme) == 0;
}

bool is_address_or_localhost(std::string_view host) {
  return wire::parse_endpoint(host) ||
         boost::beast::iequals(host.substr(0, host.rfind(':')), "localhost");
}

// Empty unless a web page may have sent it.
std::string_view sign_of_a_page(const http::fields& request, const ServerLimits& limits) {
  constexpr std::string_view kPage = "A web page may not call here.\n";
  if (request.count(http::field::origin) > 0) return kPage;
  if (!limits.refuses_names) return {};
  const std::string_view site = request["Sec-Fetch-Site"];
  if (!site.empty() && site != "none") return kPage;
  const std::string_view host = request[http::field::host];
  if (host.empty() || is_address_or_localhost(host)) return {};
  return "Call this server by its address or as localhost: a web page could use any other name.\n";
}

Response refusal(Error error) {
  if (error == http::error::body_limit) return {413, "The request is too large.\n"};
  return {400, fmt::format("The request is not HTTP: {}.\n", error.message())};
}

}  // namespace

Connection::Connection(Protocol::socket socket, const Service& service)
    : stream_(std::move(socket)), timer_(stream_.get_executor()), service_(service) {}

void Connection::close() {
  stream_.close();
  timer_.cancel();
}

bool Connection::stands_still() {
  Error ignored;
  return monotonic_now() - moved_ >= kLongestPause &&
         stream_.socket().available(ignored) < kStepBytes;
}

bool Connection::is_slow() const { return moved_ - turn_began_ >= kLongestPause; }

void Connection::on_headway() {
  heard_ = moved_ = monotonic_now();
  read_since_ = 0;
  stream_.expires_after(kTransferTime);
}

Instant Connection::worth_keeping_until() const {
  if (streams_) return kNever;
  return heard_ + (handling_ ? service_.limits.reply_within : authorized_ ? 1s : 0s);
}

void Connection::await_request() {
  parser_.emplace().body_limit(service_.limits.body_bytes);
  std::string().swap(response_.body());
  on_headway();
  parse();
}

void Connection::read() {
  const size_t bytes = std::clamp(body_bytes(), kReadBytes, kMostReadBytes);
  stream_.async_read_some(buffer_.prepare(bytes),
                          [self = shared_from_this()](Error error, size_t size) {
                            if (error) return;
                            self->heard_ = monotonic_now();
                            self->read_since_ += size;
                            if (self->read_since_ >= kStepBytes) self->on_headway();
                            self->buffer_.commit(size);
                            self->parse();
                          });
}

// An ordinary call never waits.
void Connection::read_body() {
  if (body_bytes() < kReadBytes || service_.has_room(*this)) return read();
  if (!is_open()) return;
  on_headway();
  turn_began_ = moved_;
  timer_.expires_after(kTurnPeriod);
  timer_.async_wait([self = shared_from_this()](Error cancelled) {
    if (!cancelled) self->read_body();
  });
}

void Connection::parse() {
  if (!parser_->is_header_done() && !parse_head()) return;
  Error error;
  while (!error && !parser_->is_done() && buffer_.size() > 0) {
    // The parser has no limit of its own on what is not body, and throws at a long field.
    buffer_.consume(parser_->put(asio::buffer(buffer_.data(), kMostHeadBytes), error));
  }
  if (error && (error != http::error::need_more || buffer_.size() >= kMostHeadBytes)) {
    return answer(turn_, refusal(error));
  }
  if (parser_->is_done()) return handle();
  if (service_.limits.preview)
    service_.limits.preview(parser_->get().body(), parser_->content_length().value_or(0), notes_);
  read_body();
}

// Returns whether to go on with the body. Otherwise it has started the next operation.
bool Connection::parse_head() {
  const std::string_view text(static_cast<const char*>(buffer_.data().data()),
                              std::min(buffer_.size(), kMostHeadBytes));
  std::string_view rest = text;
  const std::optional<std::string> head = take_head(rest);
  if (!head) {
    text.size() < kMostHeadBytes ? read() : answer(turn_, {431, "The headers are too long.\n"});
    return false;
  }
  buffer_.consume(text.size() - rest.size());
  Error error;
  parser_->put(asio::buffer(*head), error);
  const auto& request = parser_->get();
  const auto& expected = service_.limits.authorization;
  const std::string_view sign = sign_of_a_page(request, service_.limits);
  const bool is_from_page = !sign.empty();
  authorized_ = !is_from_page &&
                (!expected || same_authorization(request[http::field::authorization], expected()));
  // HTTP 1.0 has no interim answers, so its callers would take this one for the last.
  const bool waits = request.version() > kHttp10 &&
                     boost::beast::iequals(request[http::field::expect], "100-continue");
  if (error || !authorized_) {
    Response response = error          ? refusal(error)
                        : is_from_page ? Response{kForbidden, std::string(sign)}
                                       : Response{kUnauthorized, "The credentials are wrong.\n"};
    // Java 17 hangs on a body that comes in place of the interim answer.
    if (waits) response.body.clear();
    answer(turn_, std::move(response));
    return false;
  }
  on_headway();
  turn_began_ = moved_;
  if (parser_->is_done() || !waits) return true;
  asio::async_write(stream_, asio::buffer(kContinue),
                    [self = shared_from_this()](Error failure, size_t) {
                      if (!failure) self->parse();
                    });
  return false;
}

void Connection::handle() {
  const uint64_t turn = turn_;
  handling_ = true;
  timer_.expires_after(service_.limits.reply_within);
  timer_.async_wait([self = shared_from_this(), turn](Error cancelled) {
    if (!cancelled) self->answer(turn, {503, "No answer came in time.\n"});
  });
  auto& message = parser_->get();
  const std::string_view target = message.target();
  const std::string_view path = target.substr(0, target.find('?'));
  try {
    service_.handler({.method = message.method_string(),
                      .target = std::string(path),
                      .body = std::move(message.body()),
                      .authorization = message[http::field::authorization],
                      .notes = std::exchange(notes_, {}),
                      .query = std::string(target.substr(std::min(path.size() + 1, target.size()))),
                      .last_event_id = message["Last-Event-ID"],
                      .has_x_block = message.count("X-Block") > 0},
                     make_reply());
  } catch (const std::exception& failure) {
    answer(turn, {500, fmt::format("{}\n", failure.what())});
  }
}

Reply Connection::make_reply() {
  return [weak_io = service_.io, weak = weak_from_this(), turn = turn_](Response response) {
    const auto io = weak_io.lock();
    if (!io) return;
    asio::post(*io, [weak, turn, response = std::move(response)]() mutable {
      if (const auto self = weak.lock()) self->answer(turn, std::move(response));
    });
  };
}

void Connection::answer(uint64_t turn, Response response) {
  if (turn != turn_) return;
  ++turn_;
  handling_ = false;
  heard_ = monotonic_now();
  timer_.cancel();
  auto& request = parser_->get();
  std::string().swap(request.body());
  notes_.reset();
  const bool stays_open = parser_->is_done() && parser_->keep_alive() && !response.on_stream;
  response_ = {};
  response_.result(response.status);
  response_.set(http::field::content_type, response.content_type);
  response_.set(http::field::connection, stays_open ? "keep-alive" : "close");
  if (response.status == kUnauthorized) {
    response_.set(http::field::www_authenticate, R"(Basic realm="jsonrpc")");
  }
  writer_.emplace(response_);
  if (response.on_stream) return open_stream(std::move(response));
  response_.content_length(response.body.size());
  if (request.method() != http::verb::head) response_.body() = std::move(response.body);
  writing_ = true;
  on_headway();
  write_answer();
  watch_answer(0);
  service_.on_answer();
}

void Connection::write_answer() {
  stream_.expires_never();
  http::async_write_some(stream_, *writer_, [self = shared_from_this()](Error error, size_t) {
    if (error) return self->close();
    self->on_headway();
    if (!self->writer_->is_done()) return self->write_answer();
    self->writing_ = false;
    self->timer_.cancel();
    if (self->response_.keep_alive()) return self->await_request();
    std::ignore = self->stream_.socket().shutdown(asio::socket_base::shutdown_send, error);
    self->discard_the_rest();
  });
}

// The kernel holds megabytes, and takes more only when a third of those has left. So a slow
// caller's headway shows only in that queue.
void Connection::watch_answer(int queued) {
  timer_.expires_after(kWatchPeriod);
  timer_.async_wait([self = shared_from_this(), before = queued](Error cancelled) {
    if (cancelled || !self->writing_ || !self->is_open()) return;
    int after = 0;
    ioctl(self->stream_.socket().native_handle(), SIOCOUTQ, &after);
    if (after != before) self->heard_ = self->moved_ = monotonic_now();
    monotonic_now() - self->moved_ < kTransferTime ? self->watch_answer(after) : self->close();
  });
}

void Connection::open_stream(Response response) {
  streams_ = true;
  stream_.expires_never();
  response_.set(http::field::cache_control, "no-store");
  response_.chunked(parser_->get().version() > kHttp10);
  http::async_write_header(
      stream_, *writer_,
      [self = shared_from_this(), opened = std::move(response.on_stream)](Error error, size_t) {
        if (error) return;
        self->discard_the_rest();
        opened(self);
      });
}

void Connection::write(std::string text, std::function<void()> written) {
  const auto kept = std::make_shared<std::string>(
      response_.chunked() ? fmt::format("{:x}\r\n{}\r\n", text.size(), text) : std::move(text));
  asio::async_write(stream_, asio::buffer(*kept),
                    [self = shared_from_this(), kept, then = std::move(written)](
                        Error error, size_t) { error ? self->close() : then(); });
}

// The last chunk is an empty one.
void Connection::end() {
  write({}, [this] { close(); });
}

// Closing with bytes unread would reset the connection, and the caller would lose the answer.
void Connection::discard_the_rest() {
  stream_.async_read_some(buffer_.prepare(kReadBytes),
                          [self = shared_from_this()](Error error, size_t) {
                            if (!error) self->discard_the_rest();
                          });
}

}  // namespace tessera::monitor
