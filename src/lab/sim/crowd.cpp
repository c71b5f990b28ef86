#include "sim/crowd.h"

#include <bit>
#include <numeric>

#include "sim/crowd_waits.h"
#include "sim/taps.h"
#include "transfer/coding/packer.h"

namespace tessera::sim {
namespace {

constexpr size_t kRelays = 8;
constexpr size_t kNodesPerPool = 40;
constexpr double kFullSizeClients = 14'350;
constexpr double kSketchShare = 0.03;  // of a block's bytes
constexpr size_t kBacklogBlocks = 3;   // Mempools hold so much that is never mined.
constexpr double kCalmLoad = 0.5;
constexpr double kHijackedShare = 0.7;
constexpr Duration kHijackTime = 30s;
constexpr Duration kLateTime = 2s;
constexpr double kSlowEntryRoom = 10;
constexpr double kPortBurstPackets = 256;
constexpr double kServeMbit = 200;
// A turn for every datagram would take a third of the run's time.
constexpr Duration kBatchTime = 2ms;
// Clients start within a second, and the pools then send their backlog ahead.
constexpr Time kBacklogSent = 2s;
constexpr Time kNewcomersStart = 4s;
constexpr Time kSettled = 8s;

struct Group {
  double share = 0;  // of the nodes, or of the pools
  double known_tx = 0;
  Duration least_rtt{};
  Duration most_rtt{};
  double loss = 0;
  Line line;
};
// Those that serve come from the front.
const std::array kNodeGroups{Group{0.3, 0.92, 5ms, 120ms, 0.0005, {1000, 1000}},
                             Group{0.2, 0.88, 20ms, 160ms, 0.005, {50, 1000}},
                             Group{0.5, 0, 20ms, 160ms, 0.005, {50, 1000}}};
const std::array kPoolGroups{Group{1.0 / 6, 0.99, 5ms, 120ms, 0.0005, {1000, 1000}},
                             Group{5.0 / 6, 0.98, 10ms, 160ms, 0.002, {200, 200}}};
constexpr Group kNewcomers{0, 0, 5ms, 120ms, 0, {1000, 1000}};

struct Member {
  Group group;
  std::optional<size_t> pool_key;
  bool serves = false;
  bool hijacked = false;
  bool captive = false;
  bool corrupt = false;
};

double fraction(size_t index, size_t count) {
  return (static_cast<double>(index) + 0.5) / static_cast<double>(count);
}

Group group_at(std::span<const Group> groups, double position) {
  while (groups.size() > 1 && (position -= groups.front().share) >= 0) groups = groups.subspan(1);
  return groups.front();
}

// Nodes first, then pools.
std::vector<Member> draw_members(const CrowdOptions& options) {
  Dice random(~options.seed);
  const size_t pools = (options.nodes + kNodesPerPool - 1) / kNodesPerPool;
  std::vector<Member> members;
  for (size_t node = 0; node < options.nodes; ++node) {
    const double position = fraction(node, options.nodes);
    members.push_back(
        {.group = group_at(kNodeGroups, position),
         .serves = position < options.serving,
         .hijacked = options.shape == Shape::hijack_end && random.chance(kHijackedShare),
         .captive = 1 - position < options.captive});
    Member& member = members.back();
    member.corrupt = member.serves && Dice(options.seed + node).chance(options.corrupt);
  }
  for (size_t pool = 0; pool < pools; ++pool)
    members.push_back({.group = group_at(kPoolGroups, fraction(pool, pools)), .pool_key = pool});
  for (Member& member : members) {
    if (options.shape == Shape::herd || member.hijacked) member.group.known_tx = 0;
  }
  return members;
}

// The bytes of each block that must reach this client.
double needs(const Member& member, const CrowdOptions& options) {
  const double known = member.group.known_tx;
  return static_cast<double>(options.block_bytes) * (1 - known + (known > 0 ? kSketchShare : 0));
}

double mbit_of(double packets_per_s) {
  return packets_per_s * transfer::kWireBytesPerDatagram * 8 / 1e6;
}

bool is_unscaled(wire::Type type) {
  using enum wire::Type;
  return type == tx_want || type == filler || type == marked_tx_list || type == marked_tx_data ||
         type == usage;
}

size_t type_index(const Packet& packet) {
  return static_cast<size_t>(wire::type_of(packet.bytes).value());
}

class Crowd {
 public:
  explicit Crowd(const CrowdOptions& options)
      : options_(options), members_(draw_members(options)), world_(world_options()) {}

  CrowdResult run() {
    try {
      add_relays();
      add_clients();
      world_.run_for(kBacklogSent);
      send_ahead(world_.known->others());
      world_.run_for(first_block() - scenario::kSendAheadLead - world_.now());
      play();
    } catch (const std::exception& error) {
      world_.observer.fail("crash", "{}", error.what());
    }
    return judge();
  }

 private:
  double scale() const { return static_cast<double>(members_.size()) / kFullSizeClients; }
  // Of a port that is sized by `block_s`.
  double port_packets_per_s() const {
    double bytes = 0;
    for (const Member& member : members_) bytes += needs(member, options_);
    return bytes / options_.block_s / kRelays / wire::kPieceBytes;
  }
  double room() const { return options_.shape == Shape::slow_entry ? kSlowEntryRoom : 1; }
  Duration interval(double load) const { return from_seconds(options_.block_s / load); }
  Time first_block() const {
    return kSettled + (options_.serving > 0 ? scenario::kNeighbourWait : 0s);
  }
  bool hijack() const { return options_.shape == Shape::hijack_end; }
  Duration block_gap() const {
    return hijack() ? kHijackTime / static_cast<int64_t>(options_.blocks) : interval(options_.load);
  }
  Time load_end() const {
    return first_block() + block_gap() * static_cast<int64_t>(options_.blocks);
  }

  WorldOptions world_options() const {
    const auto scaled = [&](size_t full) {
      return std::bit_ceil(static_cast<size_t>(static_cast<double>(full) * scale()));
    };
    const fastpath::Sizes full =
        fastpath::Limits::of({.clients = 4 * static_cast<size_t>(kFullSizeClients)}).fast;
    const double claim = options_.port == PortKind::honest ? 1 : options_.claim;
    return {.seed = options_.seed,
            .relays = kRelays,
            .pool_keys = members_.size() - options_.nodes,
            .block_bytes = options_.block_bytes,
            .trace = options_.trace,
            .relay_uplink_mbit = mbit_of(port_packets_per_s() * room()) * claim,
            .relay_sizes = {.waiting_requests = scaled(full.waiting_requests),
                            .share_lines = scaled(full.share_lines),
                            .ticket_slots = scaled(full.ticket_slots)},
            .cached_blocks = 36,
            .backlog_bytes = kBacklogBlocks * options_.block_bytes};
  }

  void make_port(HostId relay, PortKind kind, double packets_per_s) {
    Network& network = world_.network;
    if (kind == PortKind::slow || kind == PortKind::honest)
      return network.set_line(relay, {0, mbit_of(packets_per_s)});
    network.set_line(relay, {0, kind == PortKind::smoothed ? world_.options.relay_uplink_mbit : 0});
    network.police(relay, {packets_per_s, kPortBurstPackets}, [this](const Packet& packet) {
      return is_unscaled(wire::type_of(packet.bytes).value()) ? scale() : 1;
    });
  }

  void add_relays() {
    for (RelayHost& relay : world_.relays) {
      for (HostId peer = 0; peer < relay.host(); ++peer) {
        world_.network.link(peer, relay.host()) = {.delay = world_.random.between(10ms, 100ms),
                                                   .loss = 0.002};
      }
      if (options_.shape == Shape::slow_entry && relay.host() > 0) {
        world_.network.set_line(relay.host(), {0, world_.options.relay_uplink_mbit});
      } else {
        make_port(relay.host(), options_.port, port_packets_per_s());
      }
      relay.start();
    }
  }

  Duration delay_of(const Group& group) {
    return world_.random.between(group.least_rtt, group.most_rtt) / 2;
  }

  // It starts within a second of `from`.
  void add_client(const Member& member, Time from) {
    const Group& group = member.group;
    ClientSpec spec{.pool_key = member.pool_key,
                    .line = group.line,
                    .known_tx = group.known_tx,
                    .batch_time = kBatchTime};
    if (member.serves) spec.serves_mbit = spec.line.up_mbit = kServeMbit;
    ClientHost& client = world_.add_client(spec);
    for (const RelayHost& relay : world_.relays) {
      const double loss = member.captive && relay.host() > 0 ? 1 : group.loss;
      world_.network.link(client.host(), relay.host()) = {delay_of(group), {}, loss};
    }
    for (size_t other = 0; other < client.index() && members_[other].serves; ++other) {
      const Group& its = members_[other].group;
      world_.network.link(client.host(), world_.clients[other].host()) = {
          (delay_of(group) + delay_of(its)) / 2, {}, group.loss + its.loss};
    }
    world_.scheduler.at(from + world_.random.between(0s, 1s), [&client] { client.start(); });
    if (member.corrupt) {
      world_.scheduler.at(first_block(),
                          [&client] { client.turn_rogue(adversary::RogueKind::corrupt); });
    }
  }

  void add_clients() {
    for (const Member& member : members_) add_client(member, member.captive ? 1s : 0s);
    for (size_t count = 0; count < options_.newcomers; ++count)
      add_client({.group = kNewcomers}, kNewcomersStart);
  }

  void send_ahead(std::span<const swarm::LooseTx> transactions) {
    for (ClientHost& pool : world_.clients) {
      if (!pool.spec().pool_key) continue;
      std::vector<ledger::TxPtr> held;
      pool.share().add_share(transactions, held);
      if (!held.empty()) pool.send_ahead(held, client::Audience::everyone);
    }
  }

  // Its transactions appear now, and it is submitted after their lead.
  void mine() {
    const Block& block = world_.blocks.mine({.bytes = options_.block_bytes});
    world_.known->add(block.block, 0);
    send_ahead(world_.known->find(block.hash)->ahead);
    ClientHost& pool = world_.clients[world_.random.between(options_.nodes, members_.size() - 1)];
    client::SubmitOptions how;
    if (options_.shape == Shape::slow_entry) how = {.first = {0}, .only_first = true};
    mined_.push_back(&block);
    world_.scheduler.after(scenario::kSendAheadLead,
                           [&pool, &block, how] { pool.submit(block, how); });
  }

  void start_hijack() {
    Hosts victims;
    for (const ClientHost& client : world_.clients)
      victims[client.host()] = members_[client.index()].hijacked;
    hijack_.emplace(world_.network, both_ways(cut(victims, ~Hosts{})));
    world_.scheduler.at(load_end(), [this] { hijack_.reset(); });
  }

  // They read in order, and so catch up at twice the speed.
  void start_reading_late() {
    const Time end = world_.now() + kLateTime;
    const Duration most = from_seconds(options_.late_s);
    world_.network.add_tap(
        {world_.client_hosts(), world_.relay_hosts(), Harm::none, [=, this](const Packet& packet) {
           const Duration late = std::min(most, most - (world_.now() - end) / 2);
           if (late <= 0s) return true;
           const Link& way = world_.network.link(packet.from, packet.to);
           if (!world_.random.chance(way.loss)) world_.network.inject(packet, way.delay + late);
           return false;
         }});
  }

  void count_ports() {
    const Hosts relays = world_.relay_hosts();
    world_.network.add_tap({relays, ~Hosts{}, Harm::none, [this](const Packet& packet) {
                              ++result_.ports.sent[type_index(packet)];
                              return true;
                            }});
    world_.network.on_overflow = [this](HostId at, const Packet& packet) {
      PortCounts& ports = result_.ports;
      if (at < kRelays)
        ++(at == packet.from ? ports.dropped_out : ports.dropped_in)[type_index(packet)];
    };
  }

  uint64_t datagrams_sent() const {
    uint64_t datagrams = 0;
    for (const ClientHost& client : world_.clients) datagrams += client.meter().datagrams();
    return datagrams;
  }
  CountsByType sends() const {
    CountsByType all{};
    for (const ClientHost& client : world_.clients)
      std::ranges::transform(all, client.meter().sends(), all.begin(), std::plus());
    return all;
  }

  bool all_delivered() const {
    return std::ranges::all_of(world_.clients, [&](const ClientHost& client) {
      return std::ranges::all_of(mined_, [&](const Block* block) { return client.holds(*block); });
    });
  }

  void play() {
    Scheduler& scheduler = world_.scheduler;
    const Time end = load_end() + from_seconds(options_.patience_s);
    scheduler.at(first_block(), [this, end] {
      earlier_sends_ = sends();
      count_ports();
      world_.scheduler.every(kSamplePeriod, end, [this] { sent_.push_back(datagrams_sent()); });
      if (hijack()) start_hijack();
      if (options_.late_s > 0) start_reading_late();
    });
    scheduler.every(block_gap(), load_end() - scenario::kSendAheadLead, [this] { mine(); });
    // No calm block is mined once everyone has caught up, or too late to be delivered.
    if (options_.shape == Shape::overload) {
      const Duration gap = interval(kCalmLoad);
      scheduler.at(load_end() + gap / 2 - scenario::kSendAheadLead, [this, gap, end] {
        world_.scheduler.every(gap, end - 2 * kClientDeadline, [this] {
          if (mined_.size() == options_.blocks || !all_delivered()) mine();
        });
      });
    }
    const size_t least = options_.blocks + (options_.shape == Shape::overload ? 1 : 0);
    const auto done = [&] { return mined_.size() >= least && all_delivered(); };
    while (world_.now() < end && !scheduler.stopped() && !done()) world_.run_for(kSamplePeriod);
  }

  CrowdResult judge() {
    result_.outcome = outcome_of(world_);
    result_.port_packets_per_s = port_packets_per_s();
    if (sent_.empty()) return result_;
    std::vector<Demand> demands;
    demands.reserve(members_.size());
    for (const Member& member : members_)
      demands.push_back({needs(member, options_), member.hijacked ? load_end() : Time{}});
    const CrowdWaits waits(world_.observer.history(), kRelays, world_.clients.size(),
                           std::move(demands), world_.now());
    waits.summarise(options_.blocks, load_end(), result_);

    const Duration busy =
        interval(std::min(options_.load, 1.0)) * static_cast<int64_t>(options_.blocks);
    const check::Span window = hijack() ? check::Span{load_end(), waits.last_delivery()}
                                        : check::Span{first_block(), first_block() + busy};
    const double capacity = port_packets_per_s() * room() * kRelays * wire::kPieceBytes;
    result_.goodput = waits.bytes_completed(window) / to_seconds(window.length()) / capacity;

    const auto clients = static_cast<double>(members_.size());
    const auto sample_at = [&](Time at) {
      return std::min<size_t>((at - first_block()) / kSamplePeriod, sent_.size() - 1);
    };
    const size_t first = sample_at(window.begin);
    const size_t last = sample_at(window.end);
    result_.datagrams_per_client_s = static_cast<double>(sent_[last] - sent_[first]) / clients /
                                     to_seconds(kSamplePeriod * std::max<size_t>(last - first, 1));
    std::ranges::transform(sends(), earlier_sends_, result_.sends.begin(), std::minus());
    result_.sends_per_client = std::accumulate(result_.sends.begin(), result_.sends.end(), 0.0) /
                               clients / static_cast<double>(mined_.size());
    return result_;
  }

  static constexpr Duration kSamplePeriod = 100ms;

  CrowdOptions options_;
  std::vector<Member> members_;
  CrowdResult result_;
  World world_;
  std::optional<Interference> hijack_;
  std::vector<const Block*> mined_;
  CountsByType earlier_sends_{};
  std::vector<uint64_t>
      sent_;  // the clients' datagrams so far, each period from the first block on
};

}  // namespace

CrowdOptions CrowdOptions::of(Shape shape) {
  switch (shape) {
    case Shape::overload:
      break;
    case Shape::herd:
      return {.shape = shape, .port = PortKind::honest, .blocks = 3, .load = 0.43};
    case Shape::hijack_end:
      return {.shape = shape, .port = PortKind::honest, .blocks = 4};
    case Shape::slow_entry:
      return {.shape = shape, .claim = 1, .block_s = 5, .load = 5.0 / 3};
  }
  return {};
}

CrowdResult run_crowd(const CrowdOptions& options) { return Crowd(options).run(); }

}  // namespace tessera::sim
