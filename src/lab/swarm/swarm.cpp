#include "swarm/swarm.h"

#include <sys/resource.h>

#include "base/error.h"
#include "swarm/ports.h"
#include "swarm/shard.h"

namespace tessera::swarm {
namespace {

// A client's admission costs a key exchange with each relay, about 1 ms of CPU on either side.
// Starts are spread, so that this takes a few cores, and so that polls do not come in step.
constexpr Duration kStartGap = 150us;
// Until the threads run out. One thread reads a 1.5 MB block for this many in about 30 ms.
constexpr size_t kClientsPerThread = 96;
// A pool spends about 1.5 ms restoring a block from repair data, and on one thread they take turns.
constexpr size_t kPoolsPerThread = 24;
constexpr Duration kAdmissionPoll = 50ms;

unsigned most_threads(const Setup& setup) {
  if (setup.threads > 0) return setup.threads;
  // In a herd through neighbours, the relays need a tenth of the cores.
  return std::max(1U, setup.venue->cores() * 7 / 8);
}

// The clients of each thread. Pools and processes are timed as groups of their own, so they get
// threads of their own, where they never wait while the nodes' share of a block is read.
std::vector<std::vector<ClientId>> divide(const Setup& setup, const std::vector<bool>& is_process) {
  std::array<std::vector<ClientId>, 2> groups;
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    if (setup.clients[id].elsewhere) continue;
    groups[setup.clients[id].pool_key || is_process[id] ? 1 : 0].push_back(id);
  }
  // A server costs several times what another node does, so each thread gets as many.
  std::ranges::stable_partition(
      groups.front(), [&](ClientId id) { return setup.clients[id].serves_mbit.has_value(); });
  std::vector<std::vector<ClientId>> shards;
  for (const std::vector<ClientId>& group : groups) {
    const size_t first = shards.size();
    const size_t each = &group == &groups.back() ? kPoolsPerThread : kClientsPerThread;
    const size_t threads = std::min<size_t>((group.size() + each - 1) / each, most_threads(setup));
    shards.resize(first + threads);
    for (size_t i = 0; i < group.size(); ++i) shards[first + i % threads].push_back(group[i]);
  }
  return shards;
}

// A quarter of the processes serve, where enough nodes do; and more only if the others are too few.
std::vector<bool> choose_processes(const Setup& setup) {
  std::vector<ClientId> serving;
  std::vector<ClientId> others;
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    const ClientSpec& client = setup.clients[id];
    if (client.pool_key || client.middleman || client.day ||
        (client.serves_mbit && !setup.process_namespaces))
      continue;
    (client.serves_mbit ? serving : others).push_back(id);
  }
  std::vector<bool> chosen(setup.clients.size());
  const auto choose = [&](const std::vector<ClientId>& from, size_t most) {
    const size_t count = std::min(most, from.size());
    for (size_t i = 0; i < count; ++i) chosen[from[(2 * i + 1) * from.size() / (2 * count)]] = true;
    return count;
  };
  const size_t kept_for_servers = std::min<size_t>(setup.processes / 4, serving.size());
  choose(serving, setup.processes - choose(others, setup.processes - kept_for_servers));
  return chosen;
}

// Checks the clients. Returns their address if they have just one between them.
std::optional<wire::Endpoint> only_address(const Setup& setup) {
  std::optional<wire::Endpoint> last;
  bool several = false;
  for (const ClientSpec& client : setup.clients) {
    if (client.addresses.empty()) throw InputError("a client of the swarm has no address");
    if (!client.link.rtt.empty() && client.link.rtt.size() != setup.roster->relays.size()) {
      throw InputError("a client's link has {} round-trip times for {} relays",
                       client.link.rtt.size(), setup.roster->relays.size());
    }
    for (const wire::Endpoint& address : client.locals()) {
      if (last == address) continue;
      if (!setup.venue->is_virtual() && !is_local(address)) {
        throw InputError("the client address {} is not one of this host's", to_string(address));
      }
      several = last.has_value();
      last = address;
    }
  }
  return several ? std::nullopt : last;
}

void raise_file_limit() {
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "reading the limit on open files");
  files.rlim_cur = files.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &files), "raising the limit on open files");
}

}  // namespace

class Swarm::Impl {
 public:
  explicit Impl(Setup setup)
      : shared(std::move(setup)), is_process(choose_processes(shared.setup)) {}

  struct ShardThread {
    ShardThread(SharedState& shared, std::optional<wire::Endpoint> only)
        : worker(shared.setup.venue->make_worker(shared.log)), shard(shared, *worker, only) {
      worker->start([this] { return shard.step(); });
    }
    std::unique_ptr<Worker> worker;
    Shard shard;
  };

  struct Position {
    ShardThread* thread = nullptr;  // null if it is elsewhere
    uint32_t index = 0;             // in its shard
  };

  template <class Order>
  void post_to_all(const Order& order) {
    for (ShardThread& thread : threads)
      thread.worker->post([order, &thread] { order(thread.shard); });
  }
  template <class Order>
  void post_for_each(std::span<const ClientId> clients, const Order& order) {
    for (const ClientId client : clients) {
      const Position position = positions.at(client);
      if (position.thread == nullptr) continue;
      position.thread->worker->post(
          [order, position] { order(position.thread->shard, position.index); });
    }
  }
  // One shard at a time, so `question` needs no lock.
  template <class Question>
  void ask_all(const Question& question) {
    for (ShardThread& thread : threads) thread.worker->call([&] { question(thread.shard); });
  }

  SharedState shared;
  std::vector<bool> is_process;
  std::deque<ShardThread> threads;
  std::vector<Position> positions;  // by client
};

Swarm::Swarm(Setup setup) : impl_(std::make_unique<Impl>(std::move(setup))) {}
// Threads hold packets of each other's pools, so all must end before any pool does.
Swarm::~Swarm() { stop(); }

void Swarm::make_known(const ledger::BlockPtr& block, double unseen,
                       std::span<const ledger::TxPtr> unmined) {
  impl_->shared.blocks.add(block, unseen, unmined);
}

void Swarm::make_known_after(std::span<const ledger::TxPtr> arrivals,
                             const ledger::BlockPtr& block) {
  impl_->shared.blocks.add_after(arrivals, block);
}

void Swarm::withhold(const ledger::Hash& block, std::vector<bool> clients) {
  impl_->shared.blocks.withhold(block, std::move(clients));
}

void Swarm::start() {
  const Setup& setup = impl_->shared.setup;
  raise_file_limit();
  const std::optional<wire::Endpoint> only = only_address(setup);
  impl_->positions.resize(setup.clients.size());
  for (const std::vector<ClientId>& clients : divide(setup, impl_->is_process)) {
    Impl::ShardThread& thread = impl_->threads.emplace_back(impl_->shared, only);
    for (uint32_t i = 0; i < clients.size(); ++i) impl_->positions[clients[i]] = {&thread, i};
    thread.worker->post([this, &thread, clients] {
      for (const ClientId id : clients) thread.shard.add(id, impl_->is_process[id]);
      thread.shard.reserve();
    });
  }
  impl_->ask_all([](const Shard& /*ready*/) {});
  impl_->shared.log.check();

  const Instant now = setup.venue->now();
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    if (setup.clients[id].joins_later) continue;
    impl_->post_for_each(std::array{id}, [at = now + id * kStartGap](Shard& shard, uint32_t index) {
      shard.start(index, at);
    });
  }
}

size_t Swarm::wait_for_admission(Duration timeout) {
  Venue& venue = *impl_->shared.setup.venue;
  const Instant deadline = venue.now() + timeout;
  while (true) {
    size_t waiting = 0;
    // Asking 70,000 clients takes longer than a poll's period, and one that waits is enough.
    const bool late = venue.now() >= deadline;
    impl_->ask_all(
        [&](const Shard& shard) { waiting += late || waiting == 0 ? shard.unadmitted() : 0; });
    impl_->shared.log.check();
    if (waiting == 0 || late) return waiting;
    venue.sleep_for(kAdmissionPoll);
  }
}

void Swarm::join(std::span<const ClientId> clients) {
  impl_->post_for_each(clients, [venue = impl_->shared.setup.venue](Shard& shard, uint32_t index) {
    shard.start(index, venue->now());
  });
}

void Swarm::send_ahead(const ledger::Hash& block, const PartOfBlock& part) {
  const KnownBlock* known = impl_->shared.blocks.find(block);
  if (known == nullptr) throw InputError("block {} was not made known to the swarm", block.hex());
  impl_->post_to_all([known, part](Shard& shard) { shard.send_ahead(known->ahead, known, part); });
}

void Swarm::send_others_ahead() {
  impl_->post_to_all([this](Shard& shard) { shard.send_ahead(impl_->shared.blocks.others()); });
}

size_t Swarm::unsent_transactions() {
  size_t unsent = 0;
  impl_->ask_all([&](const Shard& shard) { unsent += shard.unsent_transactions(); });
  return unsent;
}

void Swarm::submit(ClientId pool, ledger::BlockPtr block, client::SubmitOptions options) {
  if (is_process(pool)) throw InputError("client {} is a process, so it cannot submit", pool);
  impl_->post_for_each(std::array{pool},
                       [block = std::move(block), options = std::move(options)](
                           Shard& shard, uint32_t index) { shard.submit(index, block, options); });
}

void Swarm::set_fates(Fates fates) {
  impl_->post_to_all([fates = std::move(fates)](Shard& shard) { shard.set_fates(fates); });
}

void Swarm::cut(std::span<const ClientId> clients, Cut cut) {
  impl_->post_for_each(clients, [cut](Shard& shard, uint32_t index) { shard.cut(index, cut); });
}

void Swarm::rebind(std::span<const ClientId> clients) {
  impl_->post_for_each(clients, [](Shard& shard, uint32_t index) { shard.rebind(index); });
}

std::vector<Record> Swarm::take_records() { return impl_->shared.log.take(); }

Counters Swarm::counters() {
  Counters total;
  impl_->ask_all([&](const Shard& shard) { shard.add_counters(total); });
  for (Impl::ShardThread& thread : impl_->threads) total.cpu += thread.worker->cpu();
  return total;
}

Lag Swarm::take_lag() {
  LagHistogram all;
  impl_->ask_all([&](Shard& shard) { all.merge(shard.take_lag()); });
  return all.summary();
}

std::vector<model::Exchange> Swarm::exchanges(ClientId client, Instant origin) {
  const Impl::Position position = impl_->positions.at(client);
  std::vector<model::Exchange> all;
  position.thread->worker->call([&] {
    if (const HostedClient* hosted = position.thread->shard.hosted(position.index))
      all = hosted->exchanges(origin);
  });
  return all;
}

bool Swarm::is_process(ClientId client) const { return impl_->is_process.at(client); }

std::vector<wire::Endpoint> Swarm::endpoints() {
  std::vector<wire::Endpoint> all;
  impl_->ask_all(
      [&](const Shard& shard) { std::ranges::copy(shard.endpoints(), std::back_inserter(all)); });
  for (const ClientSpec& client : impl_->shared.setup.clients) {
    if (client.elsewhere && !client.joins_later) all.push_back(client.fixed_ports[0]);
  }
  return all;
}

void Swarm::stop() {
  for (Impl::ShardThread& thread : impl_->threads) {
    thread.worker->stop();
    thread.shard.end_processes();
  }
}

}  // namespace tessera::swarm
