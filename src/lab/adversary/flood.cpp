// The flood generator. Each send is from one source. A GSO train is cut into datagrams only at the
// relay's socket, which spares both sides the IP layer; a train of one costs the relay what a
// packet from a network card would.
#include <cmath>
#include <deque>

#include "adversary/attackers.h"

namespace tessera::adversary {
namespace {

constexpr size_t kGarbageBytes = 64;
constexpr uint32_t kDatagramsPerStep = 1024;
// About twice what they take of a thread, so it keeps the rate on a host that is busy with a block.
constexpr Duration kSendTime = 7us;
constexpr Duration kDatagramTime = 1880ns;
// A thread that has fallen further behind forgets the rest, and the flood is then short.
constexpr Duration kLongestCatchUp = 200ms;
// A recording is replayed only after this. In virtual time the recorder may be up to one least
// delay ahead of a sender, which must not show.
constexpr Duration kReplayAfter = 10ms;

// Keeps, for each target, a recent valid request of one admitted attacker.
class Recorder final : Tactic {
 public:
  struct Recording {
    wire::Endpoint source{};
    Bytes request;  // empty until the attacker is admitted
    Instant made = kLongAgo;
  };

  explicit Recorder(const Scope& scope)
      : recordings_(scope.relays.size()), attackers_(scope, 0, 1, *this) {}

  void copy_latest(size_t target, Instant now, Recording& into) const {
    const std::scoped_lock lock(mutex_);
    const auto& [latest, earlier] = recordings_[target];
    into = now >= latest.made + kReplayAfter ? latest : earlier;
  }
  const Attackers& attackers() const { return attackers_; }

 private:
  void visit(Contact& contact, Instant now) override {
    if (!contact.tip) return;
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    contact.channel.begin(out, wire::Type::request);
    wire::encode(out, grasping_request(contact.tip->header.hash(), contact.tip->body_bytes,
                                       contact.channel.counter));
    contact.channel.end(out);
    const std::scoped_lock lock(mutex_);
    auto& [latest, earlier] = recordings_[contact.index];
    earlier = std::exchange(
        latest,
        {attackers_.address_of(contact), {out.written().begin(), out.written().end()}, now});
  }

  mutable std::mutex mutex_;
  std::vector<std::pair<Recording, Recording>> recordings_;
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
        log_(*scope.venue),
        worker_(scope.venue->make_worker(log_)),
        spoofer_(worker_->make_spoofer()) {
    worker_->start([this] { return step(); });
  }
  ~Sender() { worker_->stop(); }

  uint64_t sent() const {
    log_.check();
    return sent_;
  }

 private:
  Instant step() {
    const Instant now = scope_.venue->now();
    due_ = std::max(due_, now - kLongestCatchUp);
    for (uint32_t datagrams = 0; datagrams < kDatagramsPerStep && due_ <= now;
         datagrams += order_.train, due_ += train_gap_) {
      send_train(trains_++ % scope_.relays.size(), now);
    }
    return due_ > now ? due_ : swarm::Worker::kAtOnce;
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

  void send_train(size_t target, Instant now) {
    wire::Endpoint source = source_address(scope_, dice_.roll());
    source.port = 0;
    if (recorder_ != nullptr) {
      recorder_->copy_latest(target, now, recording_);
      if (recording_.request.empty()) return;
      source = recording_.source;
    }
    if (!order_.spoof.empty()) source = order_.spoof[dice_.below(order_.spoof.size())];

    Writer out(train_);
    const FloodKind kind = next_kind();
    for (size_t i = 0; i < order_.train; ++i) write_datagram(out, kind, target);

    const ByteView train = out.written();
    if (spoofer_.send_train(source, target_address(scope_, target), train,
                            train.size() / order_.train)) {
      sent_ += order_.train;
    }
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
  Instant due_ = std::max(order_.start, scope_.venue->now());
  uint64_t trains_ = 0;
  model::SmallDice dice_;
  Bytes request_payload_ = any_request();
  Recorder::Recording recording_;
  std::array<uint8_t, wire::kMaxTrainBytes> train_{};
  std::atomic<uint64_t> sent_ = 0;
  swarm::Log log_;
  std::unique_ptr<swarm::Worker> worker_;
  swarm::Spoofer& spoofer_;
};

class Flood final : public Attack {
 public:
  Flood(Scope scope, FloodOrder order) : scope_(std::move(scope)), order_(std::move(order)) {
    if (order_.kind == FloodKind::replay) recorder_ = std::make_unique<Recorder>(scope_);
    const double each_s = to_seconds(kSendTime / order_.train + kDatagramTime);
    const auto threads =
        std::min<unsigned>(std::ceil(order_.packets_per_s * each_s), scope_.venue->cores());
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
