// A herd of HTTP clients: each has a connection open, all ask for one file at the same moment, and
// each compares every byte. Prints the milliseconds until the last has it, per round. With one
// --start and --interval, the herds of several hosts ask together.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "base/error.h"
#include "base/files.h"
#include "base/time.h"

namespace tessera {
namespace {

struct Settings {
  std::filesystem::path file;
  std::vector<std::string> servers{"127.0.0.1"};
  uint16_t port = 0;
  size_t clients = 14'350;
  size_t threads = 16;
  size_t rounds = 5;
  double start_s = 0;
  double interval_s = 6;
  size_t window = SIZE_MAX;
  size_t read_bytes = 256 << 10;
  int socket_bytes = 0;
};

// One thread's clients.
class Flock {
 public:
  Flock(const Settings& settings, ByteView truth, size_t clients)
      : settings_(settings),
        truth_(truth),
        request_(fmt::format("GET /{} HTTP/1.1\r\nHost: herd\r\n\r\n",
                             settings.file.filename().string())),
        epoll_(checked(epoll_create1(0), "making an epoll")),
        connections_(clients),
        buffer_(settings.read_bytes) {
    for (size_t i = 0; i < clients; ++i) {
      open(connections_[i], settings.servers[i % settings.servers.size()]);
    }
  }

  void fetch() {
    size_t asked = 0;
    std::array<epoll_event, 64> events{};
    for (size_t done = 0; done < connections_.size();) {
      while (asked < connections_.size() && asked - done < settings_.window) {
        ask(connections_[asked++]);
      }
      const int ready = checked(epoll_wait(epoll_.get(), events.data(), events.size(), 60'000),
                                "waiting for the server");
      if (ready == 0) throw InputError("the server has been silent for a minute");
      for (int i = 0; i < ready; ++i) done += read(*static_cast<Connection*>(events[i].data.ptr));
    }
  }

 private:
  struct Connection {
    Descriptor socket;
    std::string head;
    bool in_body = false;
    size_t compared = 0;
  };

  void open(Connection& connection, const std::string& address) {
    connection.socket = Descriptor(checked(socket(AF_INET, SOCK_STREAM, 0), "opening a socket"));
    const int fd = connection.socket.get();
    if (settings_.socket_bytes > 0) {
      checked(setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &settings_.socket_bytes, sizeof(int)),
              "sizing a socket");
    }
    const sockaddr_in server{AF_INET, htons(settings_.port), {inet_addr(address.c_str())}};
    checked(connect(fd, reinterpret_cast<const sockaddr*>(&server), sizeof server), "connecting");
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = &connection}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watching a socket");
  }

  void ask(Connection& connection) {
    connection.head.clear();
    connection.in_body = false;
    connection.compared = 0;
    checked(send(connection.socket.get(), request_.data(), request_.size(), MSG_NOSIGNAL),
            "asking");
  }

  // Reads all that waits. True if that completes the file.
  bool read(Connection& connection) {
    while (true) {
      const ssize_t size =
          recv(connection.socket.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      if (size < 0 && errno == EAGAIN) return false;
      if (checked(size, "reading") == 0) throw InputError("the server closed a connection");
      const ByteView body = skip_head(connection, ByteView(buffer_).first(size));
      if (body.size() > truth_.size() - connection.compared ||
          !std::equal(body.begin(), body.end(), truth_.begin() + ssize_t(connection.compared))) {
        throw InputError("the server sent other bytes than {}", settings_.file.string());
      }
      connection.compared += body.size();
      if (connection.compared == truth_.size()) return true;
    }
  }

  static ByteView skip_head(Connection& connection, ByteView bytes) {
    for (; !connection.in_body && !bytes.empty(); bytes = bytes.subspan(1)) {
      connection.head.push_back(static_cast<char>(bytes[0]));
      connection.in_body = connection.head.ends_with("\r\n\r\n");
    }
    return bytes;
  }

  const Settings& settings_;
  ByteView truth_;
  std::string request_;
  Descriptor epoll_;
  std::vector<Connection> connections_;
  Bytes buffer_;
};

// A round that begins late, because the one before has overrun, is timed from when it was due.
Instant wait_for_round(const Settings& settings, size_t round) {
  if (round == 0 || settings.start_s == 0) return monotonic_now();
  const double due_s = settings.start_s + static_cast<double>(round - 1) * settings.interval_s;
  const Instant due =
      monotonic_now() + from_seconds(due_s) - std::chrono::system_clock::now().time_since_epoch();
  std::this_thread::sleep_until(due);
  return due;
}

void run(const Settings& settings) {
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "reading the limit on open files");
  files.rlim_cur = files.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &files), "raising the limit on open files");
  const Bytes truth = read_file(settings.file);
  std::vector<Flock> flocks;
  flocks.reserve(settings.threads);
  for (size_t i = 0; i < settings.threads; ++i) {
    flocks.emplace_back(settings, truth, (settings.clients + i) / settings.threads);
  }
  // Round 0 is not timed: it lets every connection grow its windows.
  for (size_t round = 0; round <= settings.rounds; ++round) {
    const Instant began = wait_for_round(settings, round);
    std::vector<std::future<void>> fetches;
    fetches.reserve(flocks.size());
    for (Flock& flock : flocks) fetches.push_back(std::async(&Flock::fetch, &flock));
    for (auto& fetch : fetches) fetch.get();
    if (round > 0) fmt::print("{:.0f}\n", 1000 * to_seconds(monotonic_now() - began));
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) {
  return tessera::run_program("http_herd", [&] {
    tessera::Settings settings;
    CLI::App app("Times a herd of HTTP clients.");
    app.option_defaults()->always_capture_default();
    app.add_option("file", settings.file, "The file that the server has under this name")
        ->required();
    app.add_option("--server", settings.servers, "Servers, which share the clients evenly")
        ->check(CLI::ValidIPV4);
    app.add_option("--port", settings.port, "The server's port")->required();
    app.add_option("--clients", settings.clients, "Connections");
    app.add_option("--threads", settings.threads, "Client threads")->check(CLI::PositiveNumber);
    app.add_option("--rounds", settings.rounds, "Timed rounds");
    app.add_option("--start", settings.start_s, "Unix time of the first timed round; 0 is at once");
    app.add_option("--interval", settings.interval_s, "Seconds between rounds, with --start");
    app.add_option("--window", settings.window, "Clients of a thread that may ask at once")
        ->check(CLI::PositiveNumber);
    app.add_option("--read-bytes", settings.read_bytes, "Size of a read");
    app.add_option("--socket-bytes", settings.socket_bytes, "Receive buffer; 0 is automatic");
    CLI11_PARSE(app, argc, argv);
    tessera::run(settings);
    return 0;
  });
}
