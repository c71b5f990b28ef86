// Floods a client's serving port on 127.0.0.1 with separate datagrams, for a stated time.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "base/error.h"
#include "net/udp.h"
#include "wire/neighbour_messages.h"

namespace tessera {
namespace {

enum class Kind : uint8_t {
  garbage,
  greets,
  forged,    // sealed requests of the right age, with a wrong MAC
  requests,  // genuine ones, for blocks that the client lacks
  uploads,   // genuine ones of full size, which nobody asked for
};

wire::Greeting greet(int socket, net::UdpOutbox& outbox, const wire::Path& to) {
  net::Receiver receiver;
  std::optional<wire::Greeting> greeting;
  for (int tries = 0; tries < 100 && !greeting; ++tries) {
    wire::DatagramBuffer buffer;
    outbox.send(to, wire::frame(buffer, wire::Greet{}));
    outbox.flush();
    std::this_thread::sleep_for(50ms);
    receiver.receive(socket,
                     [&](const wire::Endpoint& /*from*/, ByteView datagram, Instant /*at*/) {
                       greeting = wire::parse<wire::Greeting>(wire::unsealed_payload(datagram));
                     });
  }
  if (!greeting) throw InputError("no client serves on {}", to_string(to.remote));
  return *greeting;
}

// One thread's socket, from a /24 of its own, and its session.
class Flooder {
 public:
  Flooder(uint16_t port, uint8_t number)
      : socket_(net::bind_udp(wire::parse_endpoint(fmt::format("127.1.{}.1", number)).value())),
        channel_{&outbox_, {wire::parse_endpoint(fmt::format("127.0.0.1:{}", port)).value()}} {
    const wire::Greeting greeting = greet(socket_.get(), outbox_, channel_.path);
    channel_.session = {{.id = number, .epoch = greeting.epoch}, greeting.secret};
  }

  void run(Kind kind, Instant end) {
    if (kind == Kind::forged) ++channel_.session.secret.k0;
    while (monotonic_now() < end) {
      wire::DatagramBuffer buffer{};
      channel_.outbox->send(channel_.path, write(kind, buffer));
    }
  }

 private:
  ByteView write(Kind kind, wire::DatagramBuffer& buffer) {
    if (kind == Kind::garbage) return ByteView(buffer).first(64);
    if (kind == Kind::greets) return wire::frame(buffer, wire::Greet{});
    Writer out(buffer);
    channel_.begin(out, kind == Kind::uploads ? wire::Type::upload : wire::Type::request);
    wire::encode(out, wire::Request{.token = channel_.counter, .ranges = {{0, 1000}}});
    if (kind == Kind::uploads) out.pad(1000);
    channel_.end(out);
    return out.written();
  }

  Descriptor socket_;
  net::UdpOutbox outbox_{{socket_.get()}};
  wire::Channel channel_;
};

}  // namespace
}  // namespace tessera

int main(int argc, char** argv) try {
  using namespace tessera;
  using enum Kind;
  const std::map<std::string, Kind> kinds{{"garbage", garbage},
                                          {"greets", greets},
                                          {"forged", forged},
                                          {"requests", requests},
                                          {"uploads", uploads}};
  CLI::App app("Floods a serving port on loopback.");
  uint16_t port = 0;
  std::string kind;
  unsigned threads = 6;
  double seconds = 5;
  app.add_option("port", port)->required();
  app.add_option("kind", kind)->required()->check(CLI::IsMember(kinds));
  app.add_option("--threads", threads)->check(CLI::Range(1, 64));
  app.add_option("--seconds", seconds)->check(CLI::Range(0.0, 600.0));
  CLI11_PARSE(app, argc, argv);

  std::deque<Flooder> flooders;
  while (flooders.size() < threads) flooders.emplace_back(port, flooders.size());
  const Instant end = monotonic_now() + from_seconds(seconds);
  std::vector<std::jthread> running;
  running.reserve(threads);
  for (Flooder& flooder : flooders)
    running.emplace_back(&Flooder::run, &flooder, kinds.at(kind), end);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return tessera::kExitBadInput;
}
