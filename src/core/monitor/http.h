// Small HTTP/1.1 servers for metrics, health and control, and the client that asks them.
//
// A server has a thread of its own, so a slow caller never holds up the program. Connections,
// request sizes and waits are all bounded. A web page can make a browser send to any address, its
// own host's too, so a request that names an Origin is answered with status 403.
//
// A transfer takes as long as it needs while it moves. Bodies that are arriving share the memory of
// eight of the largest. Beyond that they take turns, and those that stand still are closed. Slow
// ones hold no turn, and share the memory of 128.
#pragma once

#include <any>
#include <filesystem>
#include <functional>
#include <memory>
#include <variant>

#include "base/time.h"
#include "wire/endpoint.h"

namespace tessera::monitor {

// TCP, or a Unix socket that only its owner can use. The path may have any length.
using Address = std::variant<wire::Endpoint, std::filesystem::path>;

struct Request {
  std::string method = "GET";
  std::string target;  // A server's handler gets it without the query.
  std::string body;
  std::string authorization;
  bool repeatable = false;  // For a client: it does no harm if the server gets it twice.
  std::any notes;           // For a server: what `preview` has made of the body.
  std::string query;        // For a server, as are the next.
  std::string last_event_id;
  bool has_x_block = false;  // That header comes from a proxy which repeats the call after a 503.
};

// The body of a response that goes on. Only the server's thread may use it. It lasts until the
// caller hangs up, so keep only a weak pointer.
class Stream {
 public:
  virtual ~Stream() = default;
  // One at a time, with no limit on the wait. `written` is called unless the caller has gone.
  virtual void write(std::string text, std::function<void()> written) = 0;
  // Not during a write.
  virtual void end() = 0;
};

struct Response {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
  // If set, it is given the body to write, in place of `body`.
  std::function<void(const std::shared_ptr<Stream>&)> on_stream;
};

// May be called from any thread, also late or after the server is gone. The first call counts.
using Reply = std::function<void(Response)>;
// Runs on the server's thread. An exception is answered with status 500.
using Handler = std::function<void(Request, Reply)>;

struct ServerLimits {
  size_t body_bytes = 4096;
  // A request that gets no reply within this is answered with status 503.
  Duration reply_within = 2s;
  // If set, a request whose Authorization header is not what this returns is answered with status
  // 401. While it returns nothing, all are.
  std::function<std::string()> authorization;
  // If set, it is shown what has come of a body whenever the server waits for more. `expected` is
  // the stated length, or 0.
  std::function<void(std::string_view body, size_t expected, std::any& notes)> preview;
  // At this limit the quietest connection is closed, so idle ones cannot shut a caller out. A
  // stream never is, so the handler must allow fewer of those.
  size_t connections = 256;
  // Of answers that callers have yet to take. Beyond it the quietest of those are closed, so it
  // must hold one for each caller that the handler may answer at once.
  size_t answer_bytes = size_t{64} << 20;
  // A page's GET names no Origin if its site's name has been pointed at this host. So a request for
  // any name but `localhost` is answered with status 403, as is one that a browser sends for a
  // page.
  bool refuses_names = false;
};

class Server {
 public:
  // Throws InputError if it cannot listen. A socket file that is left over is replaced.
  Server(const Address& address, Handler handler, ServerLimits limits = {});
  ~Server();

  // For a TCP address with port 0.
  uint16_t port() const;
  // Runs `task` on the server's thread. Any thread may call it. Those with no delay keep their
  // order.
  void post(std::function<void()> task, Duration delay = 0s);
  // On return, no handler or task runs any more.
  void stop();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Blocks. A body is sent as JSON. Throws std::system_error unless a complete answer, of 8 MB at
// most or 64 MB from a Unix socket, comes in time.
Response ask(const Address& address, const Request& request, Duration timeout = 10s);

}  // namespace tessera::monitor
