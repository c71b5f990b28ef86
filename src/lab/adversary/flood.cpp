// The flood generator. Each send is a GSO train from one source, which the kernel cuts into single
// datagrams at the relay's socket, so nearly all of its CPU time is the receiving side's work.
#include <cmath>
#include <deque>

#include "adversary/gang.h"
#include "base/error.h"

namespace tessera::adversary {
namespace {

// The most that every supported kernel takes in one send.
constexpr size_t kTrainDatagrams = 64;
constexpr size_t kGarbageBytes = 64;
// A thread can do about twice this, so it keeps the rate on a host that is busy with a block.
constexpr double kPacketsPerThread = 5e5;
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

  explicit Recorder(const Arena& arena)
      : recordings_(arena.relays.size()), gang_(arena, 0, 1, *this) {}

  void copy_latest(size_t target, Recording& into) const {
    const std::scoped_lock lock(mutex_);
    into = recordings_[target];
  }
  const Gang& gang() const { return gang_; }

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
    recordings_[contact.index] = {gang_.address_of(contact),
                                  {out.written().begin(), out.written().end()}};
  }

  mutable std::mutex mutex_;
  std::vector<Recording> recordings_;
  Gang gang_;
};

// One thread of a flood.
class Nozzle {
 public:
  Nozzle(const Arena& arena, const FloodOrder& order, const Recorder* recorder,
         double packets_per_s, uint64_t number)
      : arena_(arena),
        order_(order),
        recorder_(recorder),
        train_gap_(from_seconds(kTrainDatagrams / packets_per_s)),
        dice_(~arena.seed, number),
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
    for (int trains = 0; trains < 16 && due_ <= now; ++trains, due_ += train_gap_) {
      send_train(trains_++ % arena_.relays.size());
    }
    return due_ > now;
  }

  FloodKind next_kind() {
    constexpr std::array kMix{FloodKind::hello, FloodKind::request, FloodKind::garbage};
    return order_.kind == FloodKind::mixed ? kMix[dice_.below(kMix.size())] : order_.kind;
  }

  // A request as a client would send it, with the relay's epoch, but without the secret.
  void forge_request(Writer& out, size_t target) {
    const uint16_t epoch = arena_.roster->relays[arena_.relays[target]].keys.current.epoch();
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
    wire::Endpoint source = source_address(arena_, dice_.roll());
    source.port = 0;
    if (recorder_ != nullptr) {
      recorder_->copy_latest(target, recording_);
      if (recording_.request.empty()) return;
      source = recording_.source;
    }
    if (!order_.spoof.empty()) source = order_.spoof[dice_.below(order_.spoof.size())];

    Writer out(train_);
    const FloodKind kind = next_kind();
    for (size_t i = 0; i < kTrainDatagrams; ++i) write_datagram(out, kind, target);

    sockaddr_in6 to = swarm::socket_address(target_address(arena_, target));
    iovec bytes{train_.data(), out.written().size()};
    alignas(cmsghdr) std::array<uint8_t, 128> control{};
    msghdr header{&to, sizeof to, &bytes, 1, control.data()};
    swarm::set_source_and_stride(header, source, bytes.iov_len / kTrainDatagrams);
    if (sendmsg(socket_for(source.port), &header, 0) > 0) sent_ += kTrainDatagrams;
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

  const Arena& arena_;
  const FloodOrder& order_;
  const Recorder* recorder_;
  Duration train_gap_;
  Instant due_ = std::max(order_.start, monotonic_now());
  uint64_t trains_ = 0;
  swarm::Dice dice_;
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
  Flood(Arena arena, FloodOrder order) : arena_(std::move(arena)), order_(std::move(order)) {
    if (order_.kind == FloodKind::replay) recorder_ = std::make_unique<Recorder>(arena_);
    const auto threads = std::min<unsigned>(std::ceil(order_.packets_per_s / kPacketsPerThread),
                                            std::thread::hardware_concurrency());
    for (unsigned i = 0; i < threads; ++i) {
      nozzles_.emplace_back(arena_, order_, recorder_.get(), order_.packets_per_s / threads, i);
    }
  }

  Tally tally() const override {
    Tally total;
    if (recorder_) recorder_->gang().add_to(total);
    for (const Nozzle& nozzle : nozzles_) total.sent += nozzle.sent();
    return total;
  }

 private:
  Arena arena_;
  FloodOrder order_;
  std::unique_ptr<Recorder> recorder_;
  std::deque<Nozzle> nozzles_;
};

}  // namespace

std::unique_ptr<Attack> flood(const Arena& arena, FloodOrder order) {
  check_enclosed(arena, order.spoof);
  return std::make_unique<Flood>(arena, std::move(order));
}

}  // namespace tessera::adversary
