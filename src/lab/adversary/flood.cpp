// The flood generator. Each send is from one source. A GSO train is cut into datagrams only at the
// relay's socket, which spares both sides the IP layer; a train of one costs the relay what a
// packet from a network card would.
#include <cmath>
#include <deque>

#include "adversary/attackers.h"
#include "base/error.h"

namespace tessera::adversary {
namespace {

constexpr size_t kGarbageBytes = 64;
constexpr uint32_t kDatagramsPerStep = 1024;
// About twice what they take of a thread, so it keeps the rate on a host that is busy with a block.
constexpr Duration kSendTime = 7us;
constexpr Duration kDatagramTime = 1880ns;
// A thread that has fallen further behind forgets the rest, and the flood is then short.
constexpr Duration kLongestCatchUp = 200ms;
// Sockets that send from another's port are bound here, where they take none of its datagrams.
constexpr std::string_view kNobody = "127.255.255.254";

Descriptor sending_socket(wire::Endpoint address, uint16_t port) {
  Descriptor socket = swarm::udp_socket();
  const int least = 1;  // replies are not read
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &least, sizeof least), "sizing a socket");
  const int reuse = port != 0 ? 1 : 0;
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse),
          "sharing a port");
  address.port = port;
  sockaddr_in6 name = swarm::socket_address(address);
  checked(bind(socket.get(), reinterpret_cast<sockaddr*>(&name), sizeof name),
          "binding a flood's port");
  return socket;
}

// Keeps, for each target, a recent valid request of one admitted attacker.
class Recorder final : Tactic {
 public:
  struct Recording {
    wire::Endpoint source{};
    Bytes request;  // empty until the attacker is admitted
  };

  explicit Recorder(const Scope& scope)
      : recordings_(scope.relays.size()), attackers_(scope, 0, 1, *this) {}

  void copy_latest(size_t target, Recording& into) const {
    const std::scoped_lock lock(mutex_);
    into = recordings_[target];
  }
  const Attackers& attackers() const { return attackers_; }

 private:
  void visit(Contact& contact, Instant /*now*/) override {
    if (!contact.tip) return;
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    contact.channel.begin(out, wire::Type::request);
    wire::encode(out, grasping_request(contact.tip->header.hash(), contact.tip->body_bytes,
                                       contact.channel.counter));
    contact.channel.end(out);
    const std::scoped_lock lock(mutex_);
    recordings_[contact.index] = {attackers_.address_of(contact),
                                  {out.written().begin(), out.written().end()}};
  }

  mutable std::mutex mutex_;
  std::vector<Recording> recordings_;
  Attackers attackers_;
};

// One thread of a flood.
class Sender {
 public:
  Sender(const Scope& scope, const FloodOrder& order, const Recorder* recorder,
         double packets_per_s, uint64_t number)
      : scope_(scope),
        order_(order),
        recorder_(recorder),
        train_gap_(from_seconds(order.train / packets_per_s)),
        dice_(~scope.seed, number),
        own_socket_(sending_socket({}, 0)),
        worker_([this] { return step(); }, log_) {}

  uint64_t sent() const {
    log_.check();
    return sent_;
  }

 private:
  bool step() {
    const Instant now = monotonic_now();
    due_ = std::max(due_, now - kLongestCatchUp);
    for (uint32_t datagrams = 0; datagrams < kDatagramsPerStep && due_ <= now;
         datagrams += order_.train, due_ += train_gap_) {
      send_train(trains_++ % scope_.relays.size());
    }
    return due_ > now;
  }

  FloodKind next_kind() {
    constexpr std::array kMix{FloodKind::hello, FloodKind::request, FloodKind::garbage};
    return order_.kind == FloodKind::mixed ? kMix[dice_.below(kMix.size())] : order_.kind;
  }

  // A request as a client would send it, with the relay's epoch, but without the secret.
  void forge_request(Writer& out, size_t target) {
    const uint16_t epoch = scope_.roster->relays[scope_.relays[target]].keys.current.epoch();
    const auto admitted = static_cast<uint32_t>(dice_.roll() | 1);
    wire::Channel channel{.session = {.credential = {dice_.roll(), admitted, epoch}},
                          .pass = static_cast<wire::Pass>(dice_.roll())};
    channel.begin(out, wire::Type::request);
    out.write(request_payload_);
    out.put(dice_.roll());
  }

  void write_datagram(Writer& out, FloodKind kind, size_t target) {
    if (kind == FloodKind::hello) {
      out.put(wire::kVersion);
      out.put(wire::Type::hello);
      wire::encode(out, wire::Hello{.nonce = dice_.roll()});
    } else if (kind == FloodKind::request) {
      forge_request(out, target);
    } else if (kind == FloodKind::garbage) {
      for (size_t i = 0; i < kGarbageBytes; i += sizeof(uint64_t)) out.put(dice_.roll());
    } else {
      out.write(recording_.request);
    }
  }

  void send_train(size_t target) {
    wire::Endpoint source = source_address(scope_, dice_.roll());
    source.port = 0;
    if (recorder_ != nullptr) {
      recorder_->copy_latest(target, recording_);
      if (recording_.request.empty()) return;
      source = recording_.source;
    }
    if (!order_.spoof.empty()) source = order_.spoof[dice_.below(order_.spoof.size())];

    Writer out(train_);
    const FloodKind kind = next_kind();
    for (size_t i = 0; i < order_.train; ++i) write_datagram(out, kind, target);

    sockaddr_in6 to = swarm::socket_address(target_address(scope_, target));
    iovec bytes{train_.data(), out.written().size()};
    alignas(cmsghdr) std::array<uint8_t, 128> control{};
    msghdr header{&to, sizeof to, &bytes, 1, control.data()};
    swarm::set_source_and_stride(header, source, bytes.iov_len / order_.train);
    if (sendmsg(socket_for(source.port), &header, 0) > 0) sent_ += order_.train;
  }

  int socket_for(uint16_t port) {
    if (port == 0) return own_socket_.get();
    Descriptor& socket = borrowed_ports_[port];
    if (socket.get() < 0) socket = sending_socket(*wire::parse_endpoint(kNobody), port);
    return socket.get();
  }

  static Bytes any_request() {
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    wire::encode(out, grasping_request({}, wire::kMaxRequestBytes, 1));
    return {out.written().begin(), out.written().end()};
  }

  const Scope& scope_;
  const FloodOrder& order_;
  const Recorder* recorder_;
  Duration train_gap_;
  Instant due_ = std::max(order_.start, monotonic_now());
  uint64_t trains_ = 0;
  model::SmallDice dice_;
  Bytes request_payload_ = any_request();
  Recorder::Recording recording_;
  std::array<uint8_t, wire::kMaxTrainBytes> train_{};
  Descriptor own_socket_;
  boost::unordered_flat_map<uint16_t, Descriptor> borrowed_ports_;
  std::atomic<uint64_t> sent_ = 0;
  swarm::Log log_;
  swarm::Worker worker_;
};

class Flood final : public Attack {
 public:
  Flood(Scope scope, FloodOrder order) : scope_(std::move(scope)), order_(std::move(order)) {
    if (order_.kind == FloodKind::replay) recorder_ = std::make_unique<Recorder>(scope_);
    const double each_s = to_seconds(kSendTime / order_.train + kDatagramTime);
    const auto threads = std::min<unsigned>(std::ceil(order_.packets_per_s * each_s),
                                            std::thread::hardware_concurrency());
    for (unsigned i = 0; i < threads; ++i) {
      senders_.emplace_back(scope_, order_, recorder_.get(), order_.packets_per_s / threads, i);
    }
  }

  Tally tally() const override {
    Tally total;
    if (recorder_) recorder_->attackers().add_to(total);
    for (const Sender& sender : senders_) total.sent += sender.sent();
    return total;
  }

 private:
  Scope scope_;
  FloodOrder order_;
  std::unique_ptr<Recorder> recorder_;
  std::deque<Sender> senders_;
};

}  // namespace

std::unique_ptr<Attack> flood(const Scope& scope, FloodOrder order) {
  check_enclosed(scope, order.spoof);
  return std::make_unique<Flood>(scope, std::move(order));
}

}  // namespace tessera::adversary
