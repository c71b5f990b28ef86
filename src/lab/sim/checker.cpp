// Safety: what must never happen, whatever the faults.
#include "sim/checker.h"

#include "sim/forger.h"
#include "sim/world.h"
#include "transfer/page.h"
#include "wire/neighbour_messages.h"
#include "wire/small_blocks.h"

namespace tessera::sim {
namespace {

// Deadlines are also checked whenever what they wait for happens, so this only bounds the run.
constexpr Duration kReviewPeriod = 250ms;

std::string relay_name(const RelayHost& relay) { return fmt::format("r{}", relay.id()); }

// A work as short hexadecimal.
std::string brief(const ledger::Work& work) { return fmt::format("{:#x}", work.words[0]); }

}  // namespace

std::ostream& operator<<(std::ostream& out, const Violation& violation) {
  return out << fmt::format("{} at {:.3f} s: {}", violation.promise, to_seconds(violation.time),
                            violation.what);
}

void Checker::begin() {
  // The first tap, so that it sees what was sent and not what an attacker makes of it.
  world_.network.add_tap({~Hosts{}, ~Hosts{}, Harm::none, [this](const Packet& packet) {
                            watch_client_traffic(packet);
                            return true;
                          }});
  world_.scheduler.every(kReviewPeriod, kForever, [this] { review(); });
}

void Checker::record(std::string_view promise, std::string what) {
  if (violation_) return;
  world_.trace.event("BROKEN {}: {}", promise, what);
  violation_ = {std::string(promise), world_.now(), std::move(what)};
  world_.scheduler.stop();
}

Checker::BlockState& Checker::state(const Block& block) {
  if (block.index >= blocks_.size()) blocks_.resize(block.index + 1);
  return blocks_[block.index];
}

const std::string& Checker::name(const ClientHost& client) const {
  return world_.network.name(client.host());
}

const Block* Checker::valid_block(const ledger::Hash& hash, std::string_view who,
                                  std::string_view did) {
  const Block* block = world_.blocks.find(hash);
  if (block != nullptr && block->valid) return block;
  if (hash != world_.blocks.params().genesis.hash()) {
    fail("P5", "{} {} {}, which is not valid", who, did, sim::brief(hash));
  }
  return nullptr;
}

// P5 on the wire: nothing that a relay or an honest server sends to a client carries or names an
// invalid block.
void Checker::watch_client_traffic(const Packet& packet) {
  const size_t relays = world_.relays.size();
  if (packet.from >= relays) {
    for (const wire::Type type : {wire::Type::request, wire::Type::archive_request}) {
      if (const auto request = sealed_message<wire::Request>(packet, type)) {
        requests_[request->token] = request->block;
      }
    }
  }
  if (packet.to < relays) return;
  if (packet.from < relays) {
    if (const auto answer = sealed_message<wire::Attested>(packet)) {
      attested_.try_emplace(wire::peek<wire::Attestation>(answer->attestation).value().root,
                            world_.now());
    }
    return check_served(packet);
  }
  const auto sender = std::ranges::find(world_.clients, packet.from, &ClientHost::host);
  if (sender != world_.clients.end() && !sender->rogue()) watch_neighbour_traffic(*sender, packet);
}

void Checker::watch_neighbour_traffic(const ClientHost& sender, const Packet& packet) {
  if (sender.spec().pool_key && packet.source != sender.locals().front()) {
    fail("privacy", "{} showed a neighbour its second address", name(sender));
  }
  if (!sender.spec().serves_mbit || packet.source != sender.serving_port()) return;
  check_served(packet);
  if (const auto have = sealed_message<wire::Have>(packet)) {
    const auto said = wire::peek<wire::Announcement>(have->announcement).value();
    valid_block(said.holdings.tip.header.hash(), name(sender), "passed on word of");
  }
}

void Checker::check_served(const Packet& packet) {
  const std::string& who = world_.network.name(packet.from);
  if (wire::type_of(packet.bytes) == wire::Type::data) {
    Reader in(wire::unsealed_payload(packet.bytes));
    wire::DataHeader header;
    wire::decode(in, header);
    const auto asked = requests_.find(header.token);
    if (asked != requests_.end() && !pages_.contains(asked->second))
      valid_block(asked->second, who, "served");
  } else if (const auto list = sealed_message<wire::PageList>(packet)) {
    // No block can have a page's header.
    for (const wire::PageInfo& page : list->pages)
      pages_.insert(transfer::block_info(page).header.hash());
  } else if (const auto said = sealed_message<wire::Description>(packet)) {
    if (said->held) valid_block(said->block, who, "described");
  } else if (const auto slice = sealed_message<wire::BlockSlice>(packet)) {
    for (const auto& start : slice->starts) valid_block(start.block, who, "served");
  } else if (const auto page = sealed_message<wire::Headers>(packet)) {
    for (const ledger::Header& header : page->headers) valid_block(header.hash(), who, "listed");
  }
}

void Checker::relay_started(const RelayHost& relay) {
  const size_t id = relay.id();
  RelayState& self = relays_[id];
  ledger::Work& most = liveness_.relays[id].held;
  most = {};
  self.ever_harmed |= self.just_harmed;
  const auto unreadable = self.ever_harmed ? relay.unreadable_blocks() : std::set<ledger::Hash>{};
  // Earlier damage that only this start has come upon costs the block and what is built on it.
  std::set<const Block*> cut_off;
  for (const Block& block : world_.blocks.all()) {
    const bool holds = relay.holds(block);
    if (!holds && (state(block).rotten[id] || cut_off.contains(block.parent))) {
      cut_off.insert(&block);
    }
    if (holds) valid_block(block.hash, relay_name(relay), "found on its disk");
    state(block).rotten[id] = unreadable.contains(block.hash);
    if (holds) most = std::max(most, block.work);
    if (holds && state(block).released == kForever) state(block).released = {};
    if (state(block).held[id] && !holds && !self.just_harmed && !cut_off.contains(&block)) {
      fail("P3", "r{} lost {} in a crash, after it had counted as held", id,
           sim::brief(block.hash));
    }
    if (state(block).held[id]) state(block).last_held[id] = world_.now();
    state(block).held[id] = holds;
  }
  liveness_.relays[id].distrusted |= !cut_off.empty();
  self.started = world_.now();
  tally_["starts on a harmed disk"] += self.just_harmed;
  self.started_harmed = self.just_harmed;
  self.just_harmed = liveness_.relays[relay.id()].announced_since_start = false;
  self.blocks_at_start = blocks_;
  for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
    // A peer whose disk was harmed counts for nothing until it has started.
    self.peer_held_at_start[peer] = liveness_.relays[peer].held;
  }
  ++tally_["relay starts"];
}

// The most that the peer held when the relay started, short of any block that had rotted there
// and was sound neither at the relay nor at another peer that it has heard all along.
ledger::Work Checker::fetchable_work(size_t relay, size_t peer) const {
  const RelayState& self = relays_[relay];
  std::set<const Block*> whole{nullptr};
  ledger::Work most{};
  for (const Block& block : world_.blocks.all()) {
    if (block.index >= self.blocks_at_start.size() || !whole.contains(block.parent)) continue;
    const BlockState& then = self.blocks_at_start[block.index];
    for (size_t id = 0; id < world_.relays.size(); ++id) {
      const bool in_reach = id == relay || liveness_.relays[relay].hears[id].time() <= self.started;
      if (in_reach && then.held[id] && !then.rotten[id]) whole.insert(&block);
    }
    if (whole.contains(&block) && then.held[peer]) most = std::max(most, block.work);
  }
  return std::min(most, self.peer_held_at_start[peer]);
}

void Checker::relay_stopped(const RelayHost& relay) {
  for (BlockState& block : blocks_) block.given[relay.id()] = false;
  relays_[relay.id()].seen = relays_[relay.id()].asked = {};
}

void Checker::found_on_disk(const RelayHost& relay, const ledger::Work& work) {
  ledger::Work& must_reach = liveness_.relays[relay.id()].must_reach;
  if (work <= must_reach) return;
  world_.trace.event("r{} had written work {} without reporting it", relay.id(), brief(work));
  must_reach = work;
  ++tally_["blocks found on a disk that were never reported"];
}

void Checker::disk_harmed(const RelayHost& relay, bool emptied) {
  relays_[relay.id()].emptied = emptied;
  liveness_.relays[relay.id()].held = {};  // until it starts again
  relays_[relay.id()].disk_harmed = relays_[relay.id()].just_harmed = true;
  liveness_.relays[relay.id()].distrusted = true;
  ++tally_["disks harmed"];
}

void Checker::given(const RelayHost& relay, const ledger::Hash& hash) {
  const Block* block = world_.blocks.find(hash);
  if (block == nullptr || !block->valid) return;
  review();
  state(*block).given[relay.id()] = true;
  state(*block).released = std::min(state(*block).released, world_.now());
  last_release_ = world_.now();
  update_sources();
}

void Checker::held(const RelayHost& relay, const ledger::Entry& entry) {
  const Block* block = valid_block(entry.hash, relay_name(relay), "accepted");
  if (block == nullptr) return;
  review();
  state(*block).held[relay.id()] = true;
  state(*block).rotten[relay.id()] = false;
  ledger::Work& most = liveness_.relays[relay.id()].held;
  most = std::max(most, block->work);
  last_release_ = world_.now();
  update_sources();
  ++tally_["blocks held by a relay"];
}

void Checker::rejected(const RelayHost& relay, const ledger::Hash& hash, std::string_view reason) {
  const Block* block = world_.blocks.find(hash);
  if (block != nullptr && block->valid) {
    fail("P1", "r{} rejected the valid block {}: {}", relay.id(), sim::brief(hash), reason);
  }
  ++tally_["invalid blocks rejected"];
}

void Checker::announced(const RelayHost& relay, const wire::Announcement& announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  const std::string who = relay_name(relay);
  const Block* tip = valid_block(holdings.tip.header.hash(), who, "announced");
  if (tip != nullptr && (!state(*tip).held[relay.id()] || tip->work != holdings.work)) {
    fail("P5", "{} announced {} without holding it, or with wrong work", who,
         sim::brief(tip->hash));
  }
  for (const ledger::Hash& side : holdings.sides) valid_block(side, who, "announced");
  if (std::chrono::abs(WallTime{std::chrono::milliseconds(announcement.time_ms)} -
                       relay.clock().wall()) > 1s) {
    fail("P8", "{} signed a time that is not that of its clock", who);
  }

  RelayState& self = relays_[relay.id()];
  Liveness::Relay& model = liveness_.relays[relay.id()];
  if (!self.disk_harmed && announcement.seq <= self.last_seq) {
    fail("P4", "{} signed seq {} after {}", who, announcement.seq, self.last_seq);
  }
  check_not_less(relay, holdings.work);
  if (!model.announced_since_start) check_resynced(relay, holdings.work);
  if (!model.announced_since_start && self.started_harmed) {
    tally_["starts on a harmed disk that advertise within 3 s"] +=
        world_.now() <= self.started + kResyncTime;
  }
  self.emptied = false;
  model.announced_since_start = true;
  self.last_seq = announcement.seq;
  self.last_work = holdings.work;
  if (holdings.work >= model.announced) {
    model.announced = holdings.work;
    self.disk_harmed = model.distrusted = false;
  }
  ++tally_["announcements"];
}

// P4, first half: it has heard a peer, and has what those held that it could hear all along.
void Checker::check_resynced(const RelayHost& relay, const ledger::Work& work) {
  const RelayState& self = relays_[relay.id()];
  const Liveness::Relay& model = liveness_.relays[relay.id()];
  const bool sound = model.able_to_resync.time() <= self.started;
  bool heard_a_peer = world_.relays.size() == 1;
  for (size_t peer = 0; peer < world_.relays.size(); ++peer) {
    if (peer == relay.id()) continue;
    heard_a_peer |= self.seen[peer].time > self.started;
    if (!sound || model.hears[peer].time() > self.started) continue;
    if (const ledger::Work due = fetchable_work(relay.id(), peer); work < due) {
      fail("P4", "r{} advertised work {} before it had the {} of r{}", relay.id(), brief(work),
           brief(due), peer);
    }
  }
  if (!heard_a_peer) fail("P4", "r{} advertised before it had heard any peer", relay.id());
}

// P4, second half.
void Checker::check_not_less(const RelayHost& relay, const ledger::Work& work) {
  const RelayState& self = relays_[relay.id()];
  const Liveness::Relay& model = liveness_.relays[relay.id()];
  const ledger::Work& most = model.announced;
  if (work >= most) return;
  if (!self.disk_harmed || (model.announced_since_start && work < self.last_work)) {
    return fail("P4", "r{} announced work {} after {}", relay.id(), brief(work), brief(most));
  }
  if (model.announced_since_start) return;
  if (const auto witness = reachable_witness(relay, work)) {
    return fail("P4", "r{} announced work {} after {}, which {} could have shown it", relay.id(),
                brief(work), brief(most), *witness);
  }
  ++tally_["P4 excused: disk lost with no witness in reach"];
}

// Someone who saw this relay announce more, and could reach it ever since it started.
std::optional<std::string> Checker::reachable_witness(const RelayHost& relay,
                                                      const ledger::Work& work) {
  const size_t id = relay.id();
  const Time started = relays_[id].started;
  for (const RelayHost& peer : world_.relays) {
    const ledger::Work& seen = relays_[peer.id()].seen[id].work;
    const Seen& asked = relays_[peer.id()].asked[id];
    // A relay that finds its disk empty must wait for every peer, however long that takes. It
    // need not wait again for what a replay shows a peer after that has answered.
    const bool in_answer = relays_[id].emptied && (asked.time <= started || asked.work > work);
    if (seen > work && (in_answer || liveness_.relays[id].hears[peer.id()].time() <= started)) {
      return relay_name(peer);
    }
  }
  for (const ClientHost& client : world_.clients) {
    const Seen& seen = clients_[client.index()].seen[id];
    // A poll period holds one poll of each client, and loss can take that one.
    if (seen.work > work && seen.time <= started &&
        liveness_.clients[client.index()].path[id].time() <= started &&
        world_.network.link(client.host(), relay.host()).loss == 0) {
      return name(client);
    }
  }
  return std::nullopt;
}

void Checker::peer_received(const RelayHost& relay, const Packet& packet) {
  if (packet.from >= world_.relays.size()) return;
  Seen& seen = relays_[relay.id()].seen[packet.from];
  seen.time = world_.now();
  if (packet.tampered) return;
  Seen& asked = relays_[relay.id()].asked[packet.from];
  if (wire::type_of(packet.bytes) == wire::Type::inquiry &&
      asked.time <= relays_[packet.from].started) {
    asked = seen;
  }
  const auto said = announcement_in(packet);
  const Block* tip = said ? world_.blocks.find(said->holdings.tip.header.hash()) : nullptr;
  if (tip != nullptr && said->relay == packet.from) seen.work = std::max(seen.work, tip->work);
}

void Checker::client_started(const ClientHost& client) {
  clients_[client.index()].started = world_.now();
}

void Checker::client_stopped(const ClientHost& client, bool keeps_state) {
  review();
  ClientState& self = clients_[client.index()];
  self.announced.clear();
  self.told = {};
  if (!keeps_state) self = {};
  std::erase_if(submissions_, [&](const Submission& each) { return each.client == &client; });
}

void Checker::submitted(const ClientHost& client, const Block& block,
                        const client::SubmitOptions& how) {
  state(block).released = std::min(state(block).released, world_.now());
  submissions_.push_back({&client, &block, world_.now(), how});
}

void Checker::submission_ended(const ClientHost& client, const client::SubmitResult& result) {
  review();
  const auto submission = std::ranges::find_if(submissions_, [&](const Submission& each) {
    return each.client == &client && each.block->hash == result.block;
  });
  if (submission == submissions_.end()) return fail("P3", "{} got two results", name(client));
  const Block& block = *submission->block;
  const Time since = submission->time;
  submissions_.erase(submission);

  using State = client::SubmitResult::State;
  if (result.state == State::rejected && block.valid && liars_.none()) {
    fail("P1", "{} was told that the valid block {} is rejected: {}", name(client),
         sim::brief(block.hash), result.reason);
  }
  if (result.state != State::saved) return;
  const auto holders = std::ranges::count_if(world_.relays, [&](const RelayHost& relay) {
    return state(block).held[relay.id()] || state(block).last_held[relay.id()] > since;
  });
  if (holders < 2) {
    fail("P3", "{} counts {} as saved, but {} relays hold it", name(client), sim::brief(block.hash),
         holders);
  }
  ++tally_["blocks saved"];
}

void Checker::client_has(const ClientHost& client, const ledger::Block& block,
                         const ledger::Entry& entry) {
  const Block* truth = valid_block(entry.hash, name(client), "was given");
  if (truth == nullptr) return;
  if (!std::ranges::equal(block.bytes(), truth->bytes)) {
    fail("P5", "{} took other bytes for {}", name(client), sim::brief(entry.hash));
  }
  review();
  ++tally_["blocks delivered to a client"];
}

void Checker::client_tip(const ClientHost& client, const ledger::Entry& entry) {
  const Block* tip = valid_block(entry.hash, name(client), "moved its tip to");
  if (tip == nullptr) return;
  if (entry.work != tip->work || !client.holds(*tip)) {
    fail("P6", "{} took {} as its tip with wrong work, or without the block", name(client),
         sim::brief(tip->hash));
  }
  if (client.tip() != nullptr && tip->work <= client.tip()->work) {
    fail("P6", "{} moved its tip from work {} to work {}", name(client), brief(client.tip()->work),
         brief(tip->work));
  }
  review();
  ClientState& self = clients_[client.index()];
  self.first_tip = std::min(self.first_tip, world_.now());
  std::erase_if(self.announced, [&](const auto& each) { return each.first->work <= tip->work; });
}

void Checker::client_took(const ClientHost& client, const wire::Attestation& attestation) {
  ledger::Work& told = clients_[client.index()].told;
  told = std::max(told, attestation.work);
  Time& latest = liveness_.clients[client.index()].attested[attestation.relay];
  latest = std::max(latest, attested_.at(attestation.root));
  ++tally_["attestations taken"];
}

void Checker::client_heard(const ClientHost& client, const wire::Announcement& announcement,
                           bool directly) {
  if (liars_[announcement.relay]) return;
  const Block* tip =
      valid_block(announcement.holdings.tip.header.hash(), name(client), "believed in");
  if (tip == nullptr) return;
  const ledger::Work& work = announcement.holdings.work;
  ClientState& self = clients_[client.index()];
  Seen& seen = self.seen[announcement.relay];
  if (work < seen.work) return;  // It was overtaken on the way.
  // Only what a relay has said to the client itself makes that a witness.
  if (!directly) self.told = std::max(self.told, work);
  if (directly && work > seen.work) seen = {work, world_.now()};
  if (client.tip() != nullptr && work > client.tip()->work) {
    self.announced.emplace_back(tip, world_.now());
  }
}

}  // namespace tessera::sim
