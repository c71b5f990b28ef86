#include "swarm/swarm.h"

#include <sched.h>
#include <sys/resource.h>

#include "base/error.h"
#include "swarm/shard.h"
#include "swarm/worker.h"

namespace tessera::swarm {
namespace {

// A client's admission costs a key exchange with each relay, about 1 ms of CPU on either side.
// Starts are spread, so that this takes a few cores, and so that polls do not come in step.
constexpr Duration kStartGap = 150us;
constexpr size_t kLeastClientsPerThread = 64;
constexpr Duration kAdmissionPoll = 50ms;

unsigned thread_count(const Setup& setup) {
  if (setup.threads > 0) return setup.threads;
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "counting the cores");
  // Receiving a byte costs about as much as sending it, so the relays get the other half.
  const size_t most = std::max(1, CPU_COUNT(&cores) / 2);
  return std::clamp<size_t>(setup.clients.size() / kLeastClientsPerThread, 1, most);
}

std::vector<bool> choose_processes(const Setup& setup) {
  std::vector<ClientId> nodes;
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    if (!setup.clients[id].pool_key) nodes.push_back(id);
  }
  std::vector<bool> chosen(setup.clients.size());
  const size_t count = std::min<size_t>(setup.processes, nodes.size());
  for (size_t i = 0; i < count; ++i) chosen[nodes[(2 * i + 1) * nodes.size() / (2 * count)]] = true;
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
    for (const wire::Endpoint& address : client.addresses) {
      if (last == address) continue;
      if (!is_local(address)) {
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
      : commons(std::move(setup)), is_process(choose_processes(commons.setup)) {}

  struct Crew {
    Crew(Commons& commons, std::optional<wire::Endpoint> only)
        : shard(commons, only), worker([this] { return shard.step(); }, commons.log) {}
    Shard shard;
    Worker worker;
  };

  // Client I is number I / N of shard I % N.
  Crew& crew_of(ClientId client) { return crews.at(client % crews.size()); }
  uint32_t index_of(ClientId client) const { return client / crews.size(); }

  template <class Order>
  void post_to_all(const Order& order) {
    for (Crew& crew : crews) crew.worker.post([order, &crew] { order(crew.shard); });
  }
  template <class Order>
  void post_for_each(std::span<const ClientId> clients, const Order& order) {
    for (const ClientId client : clients) {
      Crew& crew = crew_of(client);
      crew.worker.post([order, &crew, index = index_of(client)] { order(crew.shard, index); });
    }
  }
  // One shard at a time, so `question` needs no lock.
  template <class Question>
  void ask_all(const Question& question) {
    for (Crew& crew : crews) crew.worker.call([&] { question(crew.shard); });
  }

  Commons commons;
  std::vector<bool> is_process;
  std::deque<Crew> crews;
};

Swarm::Swarm(Setup setup) : impl_(std::make_unique<Impl>(std::move(setup))) {}
Swarm::~Swarm() = default;

void Swarm::make_known(const ledger::BlockPtr& block, double unseen) {
  impl_->commons.catalog.add(block, unseen);
}

void Swarm::start() {
  const Setup& setup = impl_->commons.setup;
  raise_file_limit();
  const std::optional<wire::Endpoint> only = only_address(setup);
  const unsigned threads = thread_count(setup);
  for (unsigned first = 0; first < threads; ++first) {
    Impl::Crew& crew = impl_->crews.emplace_back(impl_->commons, only);
    crew.worker.post([this, &setup, &crew, first, threads] {
      for (ClientId id = first; id < setup.clients.size(); id += threads) {
        crew.shard.add(id, impl_->is_process[id]);
      }
      crew.shard.reserve();
    });
  }
  impl_->ask_all([](const Shard& /*ready*/) {});
  impl_->commons.log.check();

  const Instant now = monotonic_now();
  for (ClientId id = 0; id < setup.clients.size(); ++id) {
    if (setup.clients[id].joins_later) continue;
    impl_->post_for_each(std::array{id}, [at = now + id * kStartGap](Shard& shard, uint32_t index) {
      shard.start(index, at);
    });
  }
}

size_t Swarm::wait_for_admission(Duration timeout) {
  const Instant deadline = monotonic_now() + timeout;
  while (true) {
    size_t waiting = 0;
    impl_->ask_all([&](const Shard& shard) { waiting += shard.unadmitted(); });
    impl_->commons.log.check();
    if (waiting == 0 || monotonic_now() >= deadline) return waiting;
    std::this_thread::sleep_for(kAdmissionPoll);
  }
}

void Swarm::join(std::span<const ClientId> clients) {
  impl_->post_for_each(clients,
                       [](Shard& shard, uint32_t index) { shard.start(index, monotonic_now()); });
}

void Swarm::send_ahead(const ledger::Hash& block) {
  const KnownBlock* known = impl_->commons.catalog.find(block);
  if (known == nullptr) throw InputError("block {} was not made known to the swarm", block.hex());
  impl_->post_to_all([known](Shard& shard) { shard.send_ahead(known->seen); });
}

void Swarm::send_others_ahead() {
  impl_->post_to_all([this](Shard& shard) { shard.send_ahead(impl_->commons.catalog.others()); });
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

std::vector<Record> Swarm::take_records() { return impl_->commons.log.take(); }

Counters Swarm::counters() {
  Counters total;
  impl_->ask_all([&](const Shard& shard) { shard.add_counters(total); });
  for (Impl::Crew& crew : impl_->crews) total.cpu += crew.worker.cpu();
  return total;
}

Lag Swarm::take_lag() {
  LagHistogram all;
  impl_->ask_all([&](Shard& shard) { all.merge(shard.take_lag()); });
  return all.summary();
}

bool Swarm::is_process(ClientId client) const { return impl_->is_process.at(client); }

std::vector<wire::Endpoint> Swarm::endpoints() {
  std::vector<wire::Endpoint> all;
  impl_->ask_all(
      [&](const Shard& shard) { std::ranges::copy(shard.endpoints(), std::back_inserter(all)); });
  return all;
}

void Swarm::stop() {
  for (Impl::Crew& crew : impl_->crews) {
    crew.worker.stop();
    crew.shard.end_processes();
  }
}

}  // namespace tessera::swarm
