#include "swarm/shard.h"

#include "base/error.h"
#include "model/costs.h"
#include "model/pool_signs.h"
#include "swarm/process_client.h"

namespace tessera::swarm {
namespace {

// Clients run for this long before the sockets are read again, so that no timer sees a datagram
// as lost that has waited much longer in a socket.
constexpr Duration kSlice = 1ms;
// Timers wait until a backlog in the sockets has been read: otherwise clients ask again for what
// waits there, and the backlog feeds itself. The limit only keeps the thread's orders coming.
constexpr Duration kLongestCatchUp = 1s;
// A client is woken for each train, as a host that coalesces them is, or this long after a part of
// one has come. Waking for fewer datagrams costs more than reading them.
constexpr Duration kLongestBatch = 12ms;
// When a thread is behind, servers and clients that pull data run as if they had waited this much
// longer. If they ran late, their links would stand idle, and that time is never made up. With a
// greater lead, the others would miss their polls, and take their relays for lost.
constexpr Duration kLead = 250ms;
// A client pulls while its link was this lately busy with anything but stripes.
constexpr Duration kStreaming = 30ms;
// What is in flight has come through the relays' ports within a delay and a link's queue, 100 ms
// each. For eight 10 Gbit/s ports that is 2 GB, however many clients share it. Where they are few,
// each has little more in flight than a pushed sketch and a train.
constexpr Duration kLongestFlight = 2 * model::kQueueTime;
constexpr double kMostReservePerLink = 128 << 10;
// Pools are pushed the whole block at once, and upload through the same memory.
constexpr size_t kReservePerPool = 1 << 20;

template <class Object>
void prefetch(const Object& object) {
  for (size_t offset = 0; offset < sizeof object; offset += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

Instant next_delivery(const LinkQueue& downlink) {
  const Instant first = downlink.next_exit();
  return first == kNever ? kNever : std::min(downlink.train_exit(), first + kLongestBatch);
}

void address(Packet& packet, uint32_t sender, const wire::Path& path, Instant at) {
  packet.at = at;
  packet.path = path;
  packet.owner = sender;
}

// Decoding is charged as the symbols come, as if each of them restored a piece.
Duration cost_of(ByteView datagram) {
  using enum wire::Part;
  if (wire::type_of(datagram) != wire::Type::data) return model::cost::kClientDatagram;
  const auto part = Reader(wire::unsealed_payload(datagram)).get<wire::Part>();
  const bool repairs = part == body_repair || part == sketch_repair || part == recipe_repair;
  return model::cost::kClientDatagram + (repairs ? model::cost::kClientRepairSymbol : 0ns);
}

Record announcement_record(const wire::Announcement& announcement) {
  return {.kind = Record::Kind::announce,
          .block = announcement.holdings.tip.header.hash(),
          .work = announcement.holdings.work,
          .relay = announcement.relay,
          .time_ms = announcement.time_ms,
          .seq = announcement.seq};
}

}  // namespace

Shard::Station::Station(Shard& its_shard, ClientId its_id, const ClientSpec& its_spec, bool process)
    : shard(its_shard),
      reachable(its_spec.link.reachable),
      id(its_id),
      index(shard.alarms_.size()),
      capped(its_spec.link.downlink_mbit > 0),
      is_process(process),
      delays(shard.shared_.setup.roster->relays.size()),
      downlink(Lane(its_spec.link, Direction::to_client,
                    SmallDice(shard.shared_.setup.seed, 3 * id), shard.counters_),
               shard.pool_),
      uplink(its_spec.link, Direction::from_client, SmallDice(shard.shared_.setup.seed, 3 * id + 1),
             shard.counters_),
      spec(its_spec),
      interceptor(SmallDice(shard.shared_.setup.seed, 3 * id + 2)) {
  std::ranges::transform(spec.link.rtt, delays.begin(), [](Duration rtt) { return rtt / 2; });
}

void Shard::Station::send_train(const wire::Path& path, ByteView train, size_t stride) {
  shard.venue_.charge(model::cost::kClientSend + model::cost::kClientSendByte.of(train.size()));
  shard.sent_at_ = shard.real_ ? shard.now_ : shard.venue_.now();
  if (shard.real_) shard.lag_.leave_client(monotonic_now());
  shard.send(*this, path, train, stride);
  if (shard.real_) shard.lag_.enter_client(monotonic_now());
}

std::vector<wire::Endpoint> Shard::Station::locals() const {
  std::vector<wire::Endpoint> endpoints;
  for (const Port& port : ports) endpoints.push_back(port.endpoint);
  return endpoints;
}

Shard::Shard(SharedState& shared, Worker& worker, std::optional<wire::Endpoint> only)
    : shared_(shared),
      venue_(*shared.setup.venue),
      real_(!venue_.is_virtual()),
      least_delay_(venue_.least_delay()),
      peers_(*shared.setup.roster, shared.book),
      pool_(worker.pool()),
      ports_(shared.setup.make_ports ? shared.setup.make_ports(pool_) : worker.make_ports(only)),
      announcements_(
          [&shared](const wire::Announcement& announcement) {
            shared.log.add(announcement_record(announcement));
          },
          &shared.attestations) {}

uint32_t Shard::address_number(const Station& station, uint16_t local) {
  const ClientSpec& spec = station.spec;
  if (local < spec.addresses.size()) return local;
  if (spec.hidden_addresses.empty()) return 0;  // The serving port.
  const bool exposed = station.hosted && station.hosted->has_exposed(local - spec.addresses.size());
  return local + (exposed ? spec.hidden_addresses.size() : 0);
}

Port Shard::open_port(Station& station, const wire::Endpoint& address, uint16_t local) {
  const std::vector<wire::Endpoint>& fixed = station.spec.fixed_ports;
  const Port port =
      ports_.open(fixed.empty() ? address : fixed.at(station.opened++), station.index, local);
  shared_.book.add(port.endpoint, {&ports_, station.id, station.index, local});
  return port;
}

void Shard::add(ClientId id, bool is_process) {
  Station& station = stations_.emplace_back(*this, id, shared_.setup.clients[id], is_process);
  alarms_.push_back({.urgent_until = station.spec.serves_mbit ? kNever : kLongAgo});
  for (const wire::Endpoint& address : station.spec.locals()) {
    station.ports.push_back(open_port(station, address, station.ports.size()));
  }
  if (station.spec.serves_mbit) {
    shared_.log.add(
        {.kind = Record::Kind::serves, .client = id, .ports = {station.ports.back().endpoint}});
  }
  if (!is_process) return;
  prepare_process(shared_, id);
  station.process_ports =
      shared_.setup.process_namespaces
          ? namespace_ports(*shared_.setup.roster, station.locals())
          : loopback_ports(*shared_.setup.roster, station.spec.addresses, pool_);
}

void Shard::reserve() {
  if (!real_) return;
  const Setup& setup = shared_.setup;
  const double in_flight = setup.ports_mbit * 1e6 / 8 * to_seconds(kLongestFlight);
  const double share = in_flight / static_cast<double>(setup.clients.size());
  const auto per_link =
      static_cast<size_t>(share > 0 ? std::min(share, kMostReservePerLink) : kMostReservePerLink);
  size_t bytes = 0;
  for (const Station& station : stations_) {
    if (station.spec.link.rtt.empty() && !station.capped) continue;
    bytes += station.spec.pool_key ? kReservePerPool : per_link;
  }
  pool_.reserve(bytes);
}

// Every call that may make a client send goes through here.
template <class Call>
void Shard::in_client(Station& station, Call call) {
  if (real_) lag_.enter_client(monotonic_now());
  venue_.charge(std::max(station.busy_until, now_) - now_);
  call();
  station.busy_until = now_ + venue_.take_charges();
  if (real_) lag_.leave_client(monotonic_now());
}

void Shard::note_lag(Instant due) {
  if (real_) lag_.add(due, now_);
}

// Reads from the sockets and moves on whatever is due. False if the sockets hold more.
bool Shard::move_packets() {
  const bool drained = ports_.drain([this](Packet* packet) { arrive(packet); });
  read_inbox();
  now_ = venue_.now();
  while (outbound_.next() <= now_) transmit(outbound_.pop());
  ports_.flush();
  while (inbound_.next() <= now_) {
    Packet* packet = inbound_.pop();
    enter_downlink(stations_[packet->owner], packet);
  }
  while (wakes_.next() <= now_) {
    const Instant due = wakes_.next();
    const uint32_t index = wakes_.pop();
    if (alarms_[index].wake != due) continue;
    alarms_[index].wake = kNever;
    make_ready(index);
  }
  return drained;
}

Instant Shard::step() {
  // A backlog is delivered as it is read. Reading it all first would need fresh memory, and page
  // faults are slower than the relays.
  bool drained = move_packets();
  const Instant first = now_;
  while (!drained && now_ - first < kLongestCatchUp) {
    ready_.for_each([this](uint32_t index) { deliver(stations_[index]); });
    drained = move_packets();
  }
  const Instant end = now_ + kSlice;
  while (!ready_.empty() && now_ < end) {
    const uint32_t index = ready_.pop();
    if (!ready_.empty()) prefetch(stations_[ready_.first()]);
    run(stations_[index]);
    alarms_[index].ready = false;
  }
  ports_.flush();
  if (!drained || !ready_.empty()) return Worker::kAtOnce;
  return std::min({outbound_.next(), inbound_.next(), wakes_.next()});
}

void Shard::arrive(Packet* packet) {
  Station& station = stations_[packet->owner];
  packet->peer = peers_.at(packet->path.remote);
  if (packet->peer.kind == Peer::Kind::relay) {
    counters_.datagrams_in += packet->datagrams();
    counters_.bytes_in += packet->size;
  }
  if (!station.hosted) return pool_.give_back(packet);
  const Instant arrived = packet->at;
  packet = travel(station, packet, Direction::to_client);
  if (packet == nullptr) return;
  if (packet->at > arrived || station.capped) {
    return inbound_.push(packet->at, packet);
  }
  // Nothing holds it up, so it is used while it is still in the processor's cache.
  now_ = venue_.now();
  station.downlink.push(packet);
  deliver(station);
}

void Shard::read_inbox() {
  for (Packet* oldest = ports_.take_handed(); oldest != nullptr;) {
    Packet* packet = std::exchange(oldest, oldest->next);
    Station& station = stations_[packet->owner];
    if (!station.hosted || station.ports[packet->path.local].endpoint.port != packet->port) {
      pool_.give_back(packet);
    } else if (Packet* arrived = travel(station, packet, Direction::to_client)) {
      inbound_.push(arrived->at, arrived);
    }
  }
}

// Null if it cannot be folded.
Packet* Shard::fold(ByteView train, size_t stride) {
  const ByteView first = train.first(std::min(stride, train.size()));
  if (const ByteView stripe = announcements_.objects().stripe_for(first); !stripe.empty()) {
    if (Packet* packet = pool_.fold(train, stride, stripe)) return packet;
  }
  for (const ByteView body : announcements_.latest_bodies()) {
    if (Packet* packet = pool_.fold(train, stride, body)) return packet;
  }
  return nullptr;
}

void Shard::send(Station& station, const wire::Path& path, ByteView train, size_t stride) {
  if (const auto type = wire::type_of(train)) ++counters_.sends[static_cast<size_t>(*type)];
  const Peer* relay = peers_.relay_at(path.remote);
  if (relay == nullptr) return send_to_neighbour(station, path, train, stride);
  for (size_t offset = 0; offset < train.size(); offset += stride) {
    send_to_relay(station, path, *relay,
                  train.subspan(offset, std::min(stride, train.size() - offset)));
  }
}

void Shard::send_to_relay(Station& station, const wire::Path& path, Peer relay, ByteView datagram) {
  ++counters_.datagrams_out;
  if (path.local > 0 && address_number(station, path.local) >= station.spec.addresses.size() &&
      model::shows_a_pool(datagram)) {
    shared_.log.add(
        {.kind = Record::Kind::exposed, .client = station.id, .reason = model::kShownWhenHidden});
  }
  const Instant exit = station.uplink.carry(header_bytes(path.remote) + datagram.size(), sent_at_);
  if (exit == kNever) return;
  Packet* packet = pool_.copy_of(datagram);
  address(*packet, station.index, path, exit);
  packet->peer = relay;
  if (station.cut == Cut::replay) return answer_with_replay(station, packet);
  packet = travel(station, packet, Direction::from_client);
  if (packet != nullptr) depart(packet);
}

void Shard::send_to_neighbour(Station& station, const wire::Path& path, ByteView train,
                              size_t stride) {
  counters_.neighbour_datagrams += (train.size() + stride - 1) / stride;
  counters_.neighbour_bytes += train.size();
  station.uplink.carry_train(
      train, stride, header_bytes(path.remote), sent_at_,
      [&](ByteView part, Instant exit) { leave_uplink(station, path, part, stride, exit); });
}

void Shard::leave_uplink(Station& station, const wire::Path& path, ByteView train, size_t stride,
                         Instant exit) {
  // Data is folded apart from the message that leads it.
  if (train.size() > stride && wire::type_of(train) == wire::Type::stripe_follows) {
    leave_uplink(station, path, train.first(stride), stride, exit - 1ns);
    train = train.subspan(stride);
  }
  const Resident* to = peers_.resident_at(path.remote);
  const bool is_here = to != nullptr && to->ports != nullptr;
  Packet* packet = is_here ? fold(train, stride) : nullptr;
  if (packet == nullptr) packet = pool_.copy_of(train);
  address(*packet, station.index, path, exit);
  packet->stride = stride;
  if (station.cut == Cut::replay) {
    packet->peer = peers_.at(path.remote);
    return answer_with_replay(station, packet);
  }
  if (station.cut == Cut::drop) {
    replace(packet, {});
    return;
  }
  packet->peer = {station.id, Peer::Kind::client,
                  static_cast<uint8_t>(address_number(station, path.local))};
  if (!is_here) return depart(packet);
  packet->path = {station.ports[path.local].endpoint, to->local};
  packet->port = path.remote.port;
  packet->owner = to->station;
  ports_.hand_over(*to->ports, packet);
}

void Shard::answer_with_replay(Station& station, Packet* packet) {
  Interceptor& old = station.interceptor;
  packet = replace(packet, packet->peer.kind == Peer::Kind::relay
                               ? old.earlier_announcement(*packet)
                               : old.earlier(*packet, Direction::to_client));
  if (packet != nullptr) inbound_.push(packet->at, packet);
}

Duration Shard::delay_of(const Station& station, Peer peer) const {
  if (peer.kind == Peer::Kind::relay) return station.delays[peer.index];
  const auto& rtt_between = shared_.setup.rtt_between;
  // An outsider is taken to have a line like this client's, and the real network adds the distance.
  const ClientId other = peer.kind == Peer::Kind::client ? peer.index : station.id;
  return rtt_between ? rtt_between(station.id, other) / 2 : Duration{};
}

// Applies the path's fate and delay. Returns what comes out at the other end, if anything.
Packet* Shard::travel(Station& station, Packet* packet, Direction direction) {
  const Peer peer = packet->peer;
  Fate fate = Fate::pass;
  if (station.cut != Cut::none ||
      (peer.kind == Peer::Kind::relay && (station.reachable >> peer.index & 1) == 0)) {
    fate = Fate::drop;
  } else if (fates_) {
    fate = fates_(station.id, address_number(station, packet->path.local), peer, direction);
  }
  packet->at += std::max(delay_of(station, peer), least_delay_);
  switch (fate) {
    case Fate::pass:
      if (shared_.setup.remember_traffic) station.interceptor.remember(*packet, direction);
      break;
    case Fate::delay:
      packet->at += model::kAttackDelay;
      break;
    case Fate::tamper:
      packet = pool_.unfold(packet);
      station.interceptor.tamper(*packet);
      break;
    case Fate::drop:
      return replace(packet, {});
    case Fate::replay:
      return replace(packet, station.interceptor.earlier(*packet, direction));
  }
  return packet;
}

// Loses the packet, and returns one that holds `with` in its place, unless that is empty.
Packet* Shard::replace(Packet* packet, ByteView with) {
  counters_.lost += packet->datagrams();
  Packet* other = nullptr;
  if (!with.empty()) {
    other = pool_.copy_of(with);
    other->at = packet->at;
    other->path = packet->path;
    other->owner = packet->owner;
    other->peer = packet->peer;
  }
  pool_.give_back(packet);
  return other;
}

void Shard::depart(Packet* packet) {
  if (ports_.send_later(stations_[packet->owner].ports[packet->path.local], packet)) return;
  packet->at <= now_ ? transmit(packet) : outbound_.push(packet->at, packet);
}

void Shard::transmit(Packet* packet) {
  note_lag(packet->at);
  ports_.send_train(stations_[packet->owner].ports[packet->path.local], packet->path.remote,
                    packet->bytes(), packet->stride);
  pool_.give_back(packet);
}

void Shard::enter_downlink(Station& station, Packet* packet) {
  const bool was_idle = station.downlink.next_exit() == kNever;
  station.downlink.push(packet);
  if (was_idle) wake_at(station, next_delivery(station.downlink));
}

void Shard::deliver(Station& station) {
  if (station.downlink.next_exit() > now_) return;
  note_lag(next_delivery(station.downlink));
  bool pulls = false;
  in_client(station, [&] {
    const auto take = [&](const wire::Path& path, ByteView datagram, Instant exit) {
      venue_.charge(cost_of(datagram));
      station.hosted->receive(path, datagram, exit);
      pulls |= wire::type_of(datagram) == wire::Type::data;
    };
    station.downlink.deliver(now_, take, [&](const wire::Path& path, const transfer::Pieces& run) {
      const bool taken = station.hosted->take(path, run);
      if (taken) venue_.charge(run.count() * model::cost::kClientDatagram);
      return taken;
    });
  });
  Instant& urgent_until = alarms_[station.index].urgent_until;
  if (pulls && station.downlink.next_exit() != kNever)
    urgent_until = std::max(urgent_until, now_ + kStreaming);
  advance_soon(station);
}

void Shard::run(Station& station) {
  now_ = venue_.now();
  if (station.busy_until > now_) return set_alarm(station.index, station.busy_until);
  if (!station.hosted) {
    station.hosted =
        station.is_process
            ? make_process_client(shared_, station.id, std::move(station.process_ports), station)
            : make_library_client(shared_, station.id, station.locals(), station, announcements_,
                                  counters_);
    station.timer = now_ = venue_.now();
  }
  deliver(station);
  if (station.timer <= now_) {
    note_lag(station.timer);
    in_client(station, [&] {
      venue_.charge(model::cost::kClientTurn);
      station.timer = std::max(station.hosted->advance(now_), now_ + 1ns);
    });
  }
  const Instant next = std::min(station.timer, next_delivery(station.downlink));
  set_alarm(station.index, std::max(next, station.busy_until));
}

void Shard::set_alarm(uint32_t index, Instant at) {
  if (std::exchange(alarms_[index].wake, at) != at && at != kNever) wakes_.push(at, index);
}

void Shard::make_ready(uint32_t index) {
  if (std::exchange(alarms_[index].ready, true)) return;
  ready_.push(now_ < alarms_[index].urgent_until ? now_ - kLead : now_, index);
}

void Shard::wake_at(Station& station, Instant at) {
  if (at <= now_) return make_ready(station.index);
  if (at < alarms_[station.index].wake) set_alarm(station.index, at);
}

void Shard::advance_soon(Station& station) {
  station.timer = std::min(station.timer, now_);
  wake_at(station, now_);
}

void Shard::start(uint32_t index, Instant at) {
  Station& station = stations_[index];
  if (!std::exchange(station.started, true)) wake_at(station, at);
}

void Shard::submit(uint32_t index, ledger::BlockPtr block, client::SubmitOptions options) {
  Station& station = stations_[index];
  // A pool that was to join later cannot wait any longer.
  station.started = true;
  run(station);
  shared_.log.add({.kind = Record::Kind::submit, .client = station.id, .block = block->hash()});
  now_ = venue_.now();
  in_client(station, [&] { station.client()->submit(std::move(block), std::move(options), now_); });
  advance_soon(station);
  run(station);
  ports_.flush();
}

void Shard::send_ahead(std::span<const LooseTx> transactions, const KnownBlock* of,
                       const PartOfBlock& part) {
  std::vector<ledger::TxPtr> held;
  for (Station& station : stations_) {
    if (!station.spec.pool_key || !station.hosted) continue;
    const auto [from, to] = part ? part(station.id) : std::pair(0.0, 1.0);
    const auto at = [&](double fraction) {
      return transactions.begin() +
             std::lround(fraction * static_cast<double>(transactions.size()));
    };
    held.clear();
    shared_.share_of(station.id).for_block(of).add_share({at(from), at(to)}, held);
    if (held.empty()) continue;
    now_ = venue_.now();
    in_client(station,
              [&] { station.client()->own().send_ahead(held, now_, client::Audience::everyone); });
    advance_soon(station);
  }
}

void Shard::rebind(uint32_t index) {
  Station& station = stations_[index];
  // A serving port is forwarded by a fixed rule, so it stays.
  for (size_t local = 0; local < station.spec.addresses.size(); ++local) {
    ports_.close(station.ports[local]);
    station.ports[local] = open_port(station, station.spec.addresses[local], local);
  }
}

void Shard::end_processes() {
  for (Station& station : stations_) {
    if (station.is_process) station.hosted.reset();
  }
}

size_t Shard::unadmitted() const {
  const uint64_t all = UINT64_MAX >> (64 - shared_.setup.roster->relays.size());
  return std::ranges::count_if(stations_, [&](const Station& station) {
    if (!station.hosted) return station.started;
    return (all & station.reachable & ~station.hosted->admitted_by(now_)) != 0;
  });
}

size_t Shard::unsent_transactions() const {
  size_t unsent = 0;
  for (const Station& station : stations_) {
    if (station.spec.pool_key && station.hosted)
      unsent += station.client()->own().unsent_transactions();
  }
  return unsent;
}

std::vector<wire::Endpoint> Shard::endpoints() const {
  std::vector<wire::Endpoint> endpoints;
  for (const Station& station : stations_) {
    if (station.started) endpoints.push_back(station.ports[0].endpoint);
  }
  return endpoints;
}

void Shard::add_counters(Counters& total) const {
  for (const auto field :
       {&Counters::datagrams_in, &Counters::bytes_in, &Counters::datagrams_out,
        &Counters::neighbour_datagrams, &Counters::neighbour_bytes, &Counters::lost,
        &Counters::queue_drops, &Counters::compared_bytes, &Counters::private_copies}) {
    total.*field += counters_.*field;
  }
  std::ranges::transform(total.sends, counters_.sends, total.sends.begin(), std::plus());
  total.socket_drops += ports_.drops();
  for (const Station& station : stations_) {
    if (station.client() == nullptr) continue;
    using Own = client::Counters;
    const Own own = station.client()->own().counters();
    for (const auto field : std::initializer_list<uint64_t Own::*>{
             &Own::datagrams, &Own::dropped, &Own::requests, &Own::timeouts, &Own::refusals,
             &Own::data_bytes, &Own::duplicate_bytes, &Own::forecast_bytes, &Own::failed_checks}) {
      total.clients.*field += own.*field;
    }
  }
}

}  // namespace tessera::swarm
