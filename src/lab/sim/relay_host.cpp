#include "sim/relay_host.h"

#include <utility>

#include "overview/record.h"
#include "sim/world.h"
#include "slowpath/intake/inventory.h"
#include "transfer/coding/prepared_block.h"

namespace tessera::sim {
namespace {

constexpr size_t kSocketDatagrams = 2000;
constexpr Line kRelayLine{10'000, 10'000};

size_t cache_bytes(const World& world) {
  return world.options.cached_blocks * world.options.block_bytes + 20'000;
}

Bytes take_all(const feed::LinePtr& line) {
  const ByteView bytes = line ? line->out.take(line->out.size()) : ByteView();
  return {bytes.begin(), bytes.end()};
}

}  // namespace

// The front, and what the processes share. It lasts until both paths have died.
struct RelayHost::Memory {
  Memory(World& world, wire::RelayId id)
      : bytes(fastpath::Cache::memory_for(cache_bytes(world))),
        keyring({world.random.roll(), world.random.roll()}),
        accounts(world.options.relay_sizes.share_lines),
        port(transfer::mbit_to_bytes_per_s(world.options.relay_uplink_mbit)) {
    keyring.load(*world.roster, id, std::span(&world.relay_keys[id], 1));
  }

  Bytes bytes;
  fastpath::Cache cache{bytes};
  fastpath::Keyring keyring;
  fastpath::State state;
  std::vector<fastpath::ShareLine> accounts;
  fastpath::Order order{state, accounts, cache, keyring.pass_key()};
  transfer::Port port;
  std::optional<front::Front> front;
  std::deque<std::tuple<wire::Path, Bytes, Instant>> front_socket;
};

RelayHost::RelayHost(World& world, const wire::RosterRelay& listed)
    : store_options{.signature_cache = world.signatures},
      world_(world),
      id_(listed.id),
      host_(world.network.add_host(fmt::format("r{}", id_), kRelayLine)),
      clock_{world.scheduler, world.random.between(1s, 1000h)},
      clients_(world.network, host_, listed.addresses),
      mesh_(world.network, host_, listed.mesh_addresses),
      fast_process_(world.scheduler, clock_,
                    [this] { return fast_->advance(clock_.now(), clients_); }),
      front_process_(world.scheduler, clock_, [this] { return advance_front(); }),
      slow_process_(
          world.scheduler, clock_,
          [this] {
            const Instant next = slow_->advance(clock_.now(), clock_.wall());
            feed_front();
            return next;
          },
          [this] { cut_power(); }) {
  clients_.listen(std::bind_front(&RelayHost::receive_from_client, this));
  mesh_.listen(std::bind_front(&RelayHost::receive_from_peer, this));
  preload();
}

RelayHost::~RelayHost() { end_slow_path(); }

void RelayHost::preload() {
  {
    store::Chain chain(disk_, world_.blocks.params(), store_options);
    for (const Block& block : world_.blocks.all()) {
      chain.accept(block.block,
                   slowpath::Inventory::note_for(transfer::PreparedBlock(block.block).info()));
    }
  }
  back_up_disk();
}

void RelayHost::receive_from_client(const wire::Path& path, const Packet& packet) {
  const wire::Delivery delivery = wire::Delivery::unwrap(path, packet.bytes);
  const std::optional<wire::Type> type = wire::type_of(delivery.datagram);
  if (type == wire::Type::poll)
    world_.observer.polled(*this,
                           world_.network.host_at(delivery.path.remote).value_or(packet.from));
  if (!heeds_clients && type == wire::Type::witness) return;
  if (type == wire::Type::join || fastpath::is_for_slow_path(packet.bytes)) {
    if (!fronts_ || memory_->front_socket.size() >= kSocketDatagrams) return;
    memory_->front_socket.emplace_back(path, packet.bytes, clock_.now());
    front_process_.post_datagram([this] { read_front_socket(); });
  } else {
    fast_process_.post_datagram([this, path, bytes = packet.bytes] {
      fast_->receive(path, bytes, clock_.now(), clients_);
    });
  }
}

void RelayHost::read_front_socket() {
  front::Front& front = memory_->front.value();
  for (auto& socket = memory_->front_socket;
       !socket.empty() && front.room(feed::Rank::pools, clock_.now()) > 0; socket.pop_front()) {
    const auto& [path, bytes, arrived] = socket.front();
    front.receive(feed::Rank::pools, path, bytes, arrived);
  }
}

Instant RelayHost::advance_front() {
  const Instant next = memory_->front.value().advance(clock_.now());
  const size_t waited = memory_->front_socket.size();
  read_front_socket();
  if (const Bytes bytes = take_all(front_line_); !bytes.empty()) {
    if (witnesses_) {
      slow_line_->in.append(bytes);
      witnesses_->receive(clock_.now());
      feed_front();
    }
    slow_process_.post([this, bytes] {
      slow_line_->in.append(bytes);
      slow_->receive_from_fronts(clock_.now());
    });
  }
  return memory_->front_socket.size() < waited ? clock_.now() : next;
}

void RelayHost::feed_front() {
  if (slow_line_->closed) throw std::logic_error("a front has broken a rule of its feed");
  if (Bytes bytes = take_all(slow_line_); !bytes.empty())
    front_process_.post([line = front_line_, bytes = std::move(bytes)] { line->in.append(bytes); });
}

void RelayHost::receive_from_peer(const wire::Path& path, const Packet& packet) {
  slow_process_.post_datagram([this, path, packet, arrived = clock_.now()] {
    world_.observer.peer_received(*this, packet);
    slow_->receive_from_peer(path, packet.bytes, arrived);
  });
}

void RelayHost::start() {
  if (!memory_) start_front();
  if (!fast_) start_fast();
  try {
    if (!slow_) start_slow();
  } catch (const store::PowerCut&) {
    return cut_power();
  } catch (const store::DiskError& error) {
    // Its supervisor tries again.
    world_.trace.event("r{} cannot start: {}", id_, error.what());
    end_slow_path();
    world_.scheduler.after(1s, [this] { start(); });
  }
  if (fast_running() || slow_running()) front_process_.resume();
  world_.observer.review();
}

void RelayHost::start_slowly(Duration opening) {
  if (!memory_) start_front();
  if (!fast_) start_fast();
  open_feed();
  witnesses_.emplace(slowpath::Identity{world_.roster, id_, {world_.relay_keys[id_]}}, *fronts_,
                     clock_.now());
  world_.run_for(opening);
  start();
  witnesses_.reset();
}

void RelayHost::start_fast() {
  world_.trace.event("r{} starts its fast path", id_);
  fast_ = std::make_unique<fastpath::FastPath>(
      fastpath::Setup{memory_->keyring, memory_->cache, memory_->port, memory_->state,
                      memory_->order, world_.options.relay_sizes},
      clock_.now(), clock_.wall());
  fast_process_.start();
}

void RelayHost::start_front() {
  memory_ = std::make_unique<Memory>(world_, id_);
  memory_->front.emplace(front::Context{memory_->keyring, memory_->cache, memory_->state,
                                        memory_->order, memory_->port, clients_});
  front_process_.start();
}

void RelayHost::open_feed() {
  fronts_ = std::make_unique<slowpath::Fronts>(
      slowpath::Identity{world_.roster, id_, {world_.relay_keys[id_]}}, memory_->keyring,
      memory_->state, memory_->port, [this](size_t /*joins*/, const auto& work, const auto& done) {
        work();
        done(clock_.now());
      });
  fronts_->attach("", slow_line_ = std::make_shared<feed::Line>());
  front_line_ = std::make_shared<feed::Line>();
  front_process_.post(
      [this, line = front_line_] { memory_->front.value().attach(line, clock_.now()); });
}

void RelayHost::start_slow() {
  if (!fronts_) open_feed();
  world_.trace.event("r{} starts its slow path", id_);
  chain_ = std::make_unique<store::Chain>(disk_, world_.blocks.params(), store_options);
  world_.observer.relay_started(*this);
  worker_free_at_ = {};
  slow_process_.start();
  slow_ = std::make_unique<slowpath::SlowPath>(
      slowpath::Setup{.identity = {world_.roster, id_, {world_.relay_keys[id_]}},
                      .chain = *chain_,
                      .fronts = *fronts_,
                      .keyring = memory_->keyring,
                      .fast = memory_->state,
                      .order = memory_->order,
                      .port = memory_->port,
                      .mesh = mesh_,
                      .host = *this,
                      .seed = world_.random.roll(),
                      .witnessed = witnesses_ ? witnesses_->witnessed() : slowpath::Witnessed{}},
      clock_.now());
  slow_->overview().set_pool_percent(pool_percent);
}

// A killed process runs no destructor, so whatever they write is undone.
void RelayHost::end_slow_path() {
  slow_process_.kill();
  if (front_line_) front_line_->closed = true;
  const std::unique_ptr<slowpath::Fronts> outlives_it = std::move(fronts_);
  disk_.end_process();
  if (!chain_) return;
  const store::MemoryDisk at_death = disk_;
  disk_.crash(0);
  slow_.reset();
  chain_.reset();
  disk_ = at_death;
}

void RelayHost::kill(Part part) {
  for_part(part, "is killed", &Process::kill);
  if (part != Part::slow) fast_.reset();
  if (part != Part::fast) {
    end_slow_path();
    world_.observer.relay_stopped(*this);
  }
  if (fast_ || slow_) return;
  front_process_.kill();
  memory_.reset();
}

void RelayHost::cut_power() {
  world_.trace.event("r{} loses power", id_);
  kill();
  disk_.crash(world_.random.roll());
  clock_.uptime_at_zero = 10s - world_.now();
  if (const auto outage = std::exchange(outage_, std::nullopt)) {
    world_.scheduler.after(*outage, [this] { start(); });
  }
}

void RelayHost::cut_power_after(uint64_t changes, Duration outage) {
  disk_.cut_power_after(changes);
  outage_ = outage;
}

void RelayHost::pause(Part part) { for_part(part, "pauses", &Process::pause); }
void RelayHost::resume(Part part) { for_part(part, "resumes", &Process::resume); }

void RelayHost::for_part(Part part, std::string_view verb, void (Process::*change)()) {
  constexpr std::array kParts{"", "'s fast path", "'s slow path"};
  world_.trace.event("r{}{} {}", id_, kParts.at(static_cast<size_t>(part)), verb);
  if (part != Part::slow) (fast_process_.*change)();
  if (part != Part::fast) (slow_process_.*change)();
  fast_running() || slow_running() ? front_process_.resume() : front_process_.pause();
  world_.observer.review();
}

void RelayHost::harm_disk(DiskFault fault, const Block* victim) {
  constexpr std::array kFaults{"emptied", "rolled back", "damaged", "cut short"};
  kill(Part::slow);
  world_.trace.event("r{}'s disk is {}", id_, kFaults.at(static_cast<size_t>(fault)));
  const ledger::Work written = most_work_on_disk();
  if (fault == DiskFault::empty) disk_ = {};
  if (fault == DiskFault::empty) memos_.clear();
  if (fault == DiskFault::old) disk_ = backup_;
  if (fault == DiskFault::flipped_byte)
    victim ? disk_.flip_byte_of(victim->block->bytes()) : disk_.flip_byte(world_.random.roll());
  if (fault == DiskFault::cut_file) disk_.cut_file(world_.random.roll());
  // The harm may spare the floor of a tip that was written, but not reported before the relay died.
  world_.observer.disk_harmed(*this, fault == DiskFault::empty, std::min(written, floor_on_disk()));
  if (!disk_full_) disk_.set_capacity(store::MemoryDisk::kUnlimited);
  disk_.fail_device(device_fails_);
}

void RelayHost::rot(const Block& victim) {
  world_.trace.event("r{}'s copy of {} rots", id_, brief(victim.hash));
  disk_.flip_byte_of(victim.block->bytes());
  chain_->load(victim.hash);
}

store::MemoryDisk RelayHost::copy_of_disk() const {
  store::MemoryDisk copy = disk_;
  copy.crash(0);
  copy.fail_device(false);
  copy.set_capacity(store::MemoryDisk::kUnlimited);
  return copy;
}

ledger::Work RelayHost::most_work_on_disk() const {
  store::MemoryDisk copy = copy_of_disk();
  const store::Chain chain(copy, world_.blocks.params(), store_options);
  ledger::Work most{};
  for (const Block& block : world_.blocks.all()) {
    if (block.valid && chain.holds(block.hash)) most = std::max(most, block.work);
  }
  return most;
}

ledger::Work RelayHost::floor_on_disk() const {
  store::MemoryDisk copy = copy_of_disk();
  const store::Chain chain(copy, world_.blocks.params(), store_options);
  return Reader(chain.read_state().bytes).get<ledger::Work>();  // The record starts with it.
}

std::set<ledger::Hash> RelayHost::unreadable_blocks() const {
  store::MemoryDisk copy = copy_of_disk();
  const store::Chain chain(copy, world_.blocks.params(), store_options);
  std::set<ledger::Hash> unreadable;
  for (const Block& block : world_.blocks.all()) {
    if (holds(block) && !chain.load(block.hash)) unreadable.insert(block.hash);
  }
  return unreadable;
}

void RelayHost::fill_disk(std::optional<uint64_t> spare_bytes) {
  world_.trace.event("r{}'s disk {}", id_, spare_bytes ? "fills up" : "has room again");
  disk_full_ = spare_bytes.has_value();
  disk_.set_capacity(spare_bytes ? disk_.used() + *spare_bytes : store::MemoryDisk::kUnlimited);
  world_.observer.review();
}

void RelayHost::fail_device(bool fail) {
  world_.trace.event("r{}'s device {}", id_, fail ? "fails" : "works again");
  disk_.fail_device(device_fails_ = fail);
  world_.observer.review();
}

void RelayHost::set_skew(Duration skew) {
  world_.trace.event("r{}'s clock is off by {} s", id_, skew / 1s);
  clock_.skew = skew;
  world_.observer.review();
}

const fastpath::Cache& RelayHost::cache() const { return memory_->cache; }

// The work takes effect at a drawn moment and is reported later, so a crash can fall in between.
void RelayHost::run(Worker worker, std::function<void()> work, std::function<void(Instant)> done) {
  Time& free_at = worker_free_at_.at(static_cast<size_t>(worker));
  const Time effect = std::max(free_at, world_.now()) + world_.random.between(1us, job_time / 2);
  free_at = effect + world_.random.between(1us, job_time / 2);
  slow_process_.post_after(effect - world_.now(), std::move(work));
  slow_process_.post_after(free_at - world_.now(),
                           [this, done = std::move(done)] { done(clock_.now()); });
}

void RelayHost::keep(Memo memo, const Bytes& record, const OnWritten& done) {
  if (memo != Memo::overview && memo != Memo::miners) return;
  memos_[memo] = record;
  done({});
}

void RelayHost::on_given(const ledger::Hash& block, Instant /*last_byte*/) {
  world_.trace.event("r{} is given {}", id_, brief(block));
  world_.observer.given(*this, block);
}

void RelayHost::on_held(const ledger::Entry& entry) {
  world_.trace.event("r{} holds {} (height {})", id_, brief(entry.hash), entry.height);
  world_.observer.held(*this, entry.hash);
}

void RelayHost::on_rejected(const ledger::Hash& block, std::string_view reason) {
  world_.trace.event("r{} rejects {}: {}", id_, brief(block), reason);
  world_.observer.rejected(*this, block, reason);
}

void RelayHost::on_announced(const wire::Announcement& announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  world_.trace.event("r{} announces {} (height {}, {} sides, hears {:b}, seq {})", id_,
                     brief(holdings.tip.header.hash()), holdings.height, holdings.side_count,
                     announcement.heard, announcement.seq);
  world_.observer.announced(*this, announcement);
}

}  // namespace tessera::sim
