// Small HTTP/1.1 servers for metrics, health and control, and the client that asks them.
//
// A server has a thread of its own, so a slow caller never holds up the program. Connections,
// request sizes and waits are all bounded. A web page can make a browser send to any address, its
// own host's too, so a request that names an Origin is answered with status 403.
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
};

struct Response {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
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
};

class Server {
 public:
  // Throws InputError if it cannot listen. A socket file that is left over is replaced.
  Server(const Address& address, Handler handler, ServerLimits limits = {});
  ~Server();

  // For a TCP address with port 0.
  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Blocks. A body is sent as JSON. Throws std::system_error unless a complete answer, of 8 MB at
// most or 64 MB from a Unix socket, comes in time.
Response ask(const Address& address, const Request& request, Duration timeout = 10s);

}  // namespace tessera::monitor
