#include "swarm/shard.h"

#include "base/error.h"
#include "swarm/follower.h"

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
// When a thread is behind, a client whose link was busy this lately runs first. If it ran late, its
// link would stand idle, and that time is never made up.
constexpr Duration kStreaming = 30ms;
// Eight 10 Gbit/s ports fill 1 GB of delay and queues: 70 KB for each of 14,350 clients. With
// more clients, it is the pushed sketch that all of them have in flight at once.
constexpr size_t kReservePerLink = 128 << 10;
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
      delays(shard.commons_.setup.roster->relays.size()),
      downlink(Lane(its_spec.link, Direction::to_client, Dice(shard.commons_.setup.seed, 3 * id),
                    shard.counters_),
               shard.pool_),
      uplink(its_spec.link, Direction::to_relay, Dice(shard.commons_.setup.seed, 3 * id + 1),
             shard.counters_),
      spec(its_spec),
      interceptor(Dice(shard.commons_.setup.seed, 3 * id + 2)) {
  std::ranges::transform(spec.link.rtt, delays.begin(), [](Duration rtt) { return rtt / 2; });
}

void Shard::Station::send_train(const wire::Path& path, ByteView train, size_t stride) {
  for (size_t offset = 0; offset < train.size(); offset += stride) {
    shard.depart(*this, path, train.subspan(offset, std::min(stride, train.size() - offset)));
  }
}

Shard::Shard(Commons& commons, std::optional<wire::Endpoint> only)
    : commons_(commons),
      ports_(pool_, only),
      announcements_([&commons](const wire::Announcement& announcement) {
        commons.log.add(announcement_record(announcement));
      }) {
  const auto& relays = commons.setup.roster->relays;
  for (uint32_t relay = 0; relay < relays.size(); ++relay) {
    for (const wire::Endpoint& address : relays[relay].addresses) {
      relays_.emplace_back(address, relay);
    }
  }
}

void Shard::add(ClientId id, bool is_process) {
  Station& station = stations_.emplace_back(*this, id, commons_.setup.clients[id], is_process);
  alarms_.emplace_back();
  for (const wire::Endpoint& address : station.spec.addresses) {
    station.ports.push_back(ports_.open(address, station.index, station.ports.size()));
  }
  if (is_process) prepare_follower(commons_, id);
}

void Shard::reserve() {
  size_t bytes = 0;
  for (const Station& station : stations_) {
    if (station.spec.link.rtt.empty() && !station.capped) continue;
    bytes += station.spec.pool_key ? kReservePerPool : kReservePerLink;
  }
  pool_.reserve(bytes);
}

// Reads from the sockets and moves on whatever is due. False if the sockets hold more.
bool Shard::move_packets() {
  const bool drained = ports_.drain([this](Packet* packet) { arrive(packet); });
  now_ = monotonic_now();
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

bool Shard::step() {
  // A backlog is delivered as it is read. Reading it all first would need fresh memory, and page
  // faults are slower than the relays.
  bool drained = move_packets();
  const Instant first = now_;
  while (!drained && now_ - first < kLongestCatchUp) {
    for (const uint32_t index : ready_) deliver(stations_[index]);
    drained = move_packets();
  }
  const Instant end = now_ + kSlice;
  while (!ready_.empty() && now_ < end) {
    const uint32_t index = ready_.front();
    ready_.pop_front();
    if (!ready_.empty()) prefetch(stations_[ready_.front()]);
    run(stations_[index]);
    alarms_[index].ready = false;
  }
  ports_.flush();
  return drained && ready_.empty();
}

std::optional<uint32_t> Shard::relay_at(const wire::Endpoint& remote) const {
  for (const auto& [address, relay] : relays_) {
    if (address == remote) return relay;
  }
  return std::nullopt;
}

void Shard::arrive(Packet* packet) {
  Station& station = stations_[packet->owner];
  const auto relay = relay_at(packet->path.remote);
  if (!relay || !station.occupant) return pool_.give_back(packet);
  packet->relay = *relay;
  counters_.datagrams_in += packet->datagrams();
  counters_.bytes_in += packet->size;
  const Instant arrived = packet->at;
  packet = travel(station, packet, Direction::to_client);
  if (packet == nullptr) return;
  if (packet->at > arrived || station.capped) {
    return inbound_.push(packet->at, packet);
  }
  // Nothing holds it up, so it is used while it is still in the processor's cache.
  now_ = monotonic_now();
  station.downlink.push(packet);
  deliver(station);
}

void Shard::depart(Station& station, const wire::Path& path, ByteView datagram) {
  const auto relay = relay_at(path.remote);
  if (!relay) return;
  ++counters_.datagrams_out;
  const Instant exit = station.uplink.carry(header_bytes(path.remote) + datagram.size(), now_);
  if (exit == kNever) return;
  Packet* packet = pool_.copy_of(datagram);
  packet->at = exit;
  packet->path = path;
  packet->owner = station.index;
  packet->relay = *relay;
  if (station.cut == Cut::replay) {
    packet = replace(packet, station.interceptor.earlier_announcement(*packet));
    if (packet != nullptr) inbound_.push(packet->at, packet);
    return;
  }
  packet = travel(station, packet, Direction::to_relay);
  if (packet == nullptr) return;
  if (packet->at <= now_) return transmit(packet);
  outbound_.push(packet->at, packet);
}

// Applies the path's fate and delay. Returns what comes out at the other end, if anything.
Packet* Shard::travel(Station& station, Packet* packet, Direction direction) {
  Fate fate = Fate::pass;
  if (station.cut != Cut::none || (station.reachable >> packet->relay & 1) == 0) {
    fate = Fate::drop;
  } else if (fates_) {
    fate = fates_(station.id, packet->path.local, packet->relay, direction);
  }
  packet->at += station.delays[packet->relay];
  switch (fate) {
    case Fate::pass:
      if (commons_.setup.remember_traffic) station.interceptor.remember(*packet, direction);
      break;
    case Fate::delay:
      packet->at += kHijackDelay;
      break;
    case Fate::tamper:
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
    other->relay = packet->relay;
  }
  pool_.give_back(packet);
  return other;
}

void Shard::transmit(Packet* packet) {
  lag_.add(now_ - packet->at);
  ports_.send(stations_[packet->owner].ports[packet->path.local], packet->path.remote,
              packet->bytes());
  pool_.give_back(packet);
}

void Shard::enter_downlink(Station& station, Packet* packet) {
  const bool was_idle = station.downlink.next_exit() == kNever;
  station.downlink.push(packet);
  if (was_idle) wake_at(station, next_delivery(station.downlink));
}

void Shard::deliver(Station& station) {
  if (station.downlink.next_exit() > now_) return;
  lag_.add(std::max(now_ - next_delivery(station.downlink), Duration{}));
  station.downlink.deliver(now_, [&](const wire::Path& path, ByteView datagram, Instant exit) {
    station.occupant->receive(path, datagram, exit);
  });
  if (station.downlink.next_exit() != kNever)
    alarms_[station.index].streams_until = now_ + kStreaming;
  advance_soon(station);
}

void Shard::run(Station& station) {
  now_ = monotonic_now();
  if (!station.occupant) {
    station.occupant = station.is_process ? make_follower(commons_, station.id, station, pool_)
                                          : make_resident(commons_, station.id, station,
                                                          announcements_, counters_);
    station.timer = now_ = monotonic_now();
  }
  deliver(station);
  if (station.timer <= now_) {
    lag_.add(now_ - station.timer);
    station.timer = std::max(station.occupant->advance(now_), now_ + 1ns);
  }
  set_alarm(station.index, std::min(station.timer, next_delivery(station.downlink)));
}

void Shard::set_alarm(uint32_t index, Instant at) {
  if (std::exchange(alarms_[index].wake, at) != at && at != kNever) wakes_.push(at, index);
}

void Shard::make_ready(uint32_t index) {
  if (std::exchange(alarms_[index].ready, true)) return;
  now_ < alarms_[index].streams_until ? ready_.push_front(index) : ready_.push_back(index);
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
  commons_.log.add({.kind = Record::Kind::submit, .client = station.id, .block = block->hash()});
  now_ = monotonic_now();
  station.client()->submit(std::move(block), std::move(options), now_);
  advance_soon(station);
  run(station);
  ports_.flush();
}

void Shard::send_ahead(std::span<const LooseTx> transactions) {
  std::vector<ledger::TxPtr> held;
  for (Station& station : stations_) {
    if (!station.spec.pool_key || !station.occupant) continue;
    held.clear();
    commons_.membership_of(station.id).add_share(transactions, held);
    now_ = monotonic_now();
    station.client()->send_ahead(held, now_);
    advance_soon(station);
  }
}

void Shard::rebind(uint32_t index) {
  auto& ports = stations_[index].ports;
  for (size_t local = 0; local < ports.size(); ++local) {
    ports_.close(ports[local]);
    ports[local] = ports_.open(ports[local].endpoint, index, local);
  }
}

void Shard::end_processes() {
  for (Station& station : stations_) {
    if (station.is_process) station.occupant.reset();
  }
}

size_t Shard::unadmitted() const {
  const uint64_t all = UINT64_MAX >> (64 - commons_.setup.roster->relays.size());
  return std::ranges::count_if(stations_, [&](const Station& station) {
    if (!station.occupant) return station.started;
    return (all & station.reachable & ~station.occupant->admitted_by(now_)) != 0;
  });
}

size_t Shard::unsent_transactions() const {
  size_t unsent = 0;
  for (const Station& station : stations_) {
    if (station.spec.pool_key && station.occupant)
      unsent += station.client()->unsent_transactions();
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
       {&Counters::datagrams_in, &Counters::bytes_in, &Counters::datagrams_out, &Counters::lost,
        &Counters::queue_drops, &Counters::compared_bytes, &Counters::private_copies}) {
    total.*field += counters_.*field;
  }
  total.socket_drops += ports_.drops();
  for (const Station& station : stations_) {
    if (station.client() == nullptr) continue;
    using Own = client::Counters;
    const Own own = station.client()->counters();
    for (const auto field : std::initializer_list<uint64_t Own::*>{
             &Own::datagrams, &Own::dropped, &Own::requests, &Own::timeouts, &Own::refusals,
             &Own::data_bytes, &Own::duplicate_bytes, &Own::failed_checks}) {
      total.clients.*field += own.*field;
    }
  }
}

}  // namespace tessera::swarm
