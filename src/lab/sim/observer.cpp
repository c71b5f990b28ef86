#include "sim/observer.h"

#include <ranges>

#include "check/backlogs.h"
#include "check/checker.h"
#include "sim/world.h"

namespace tessera::sim {
namespace {

using Kind = check::Record::Kind;

// A relay does not say when it falls silent, so it is asked at least this often.
constexpr Duration kReviewPeriod = 250ms;

scenario::RelaySet set_of(const std::vector<wire::RelayId>& relays) {
  scenario::RelaySet set = 0;
  for (const wire::RelayId relay : relays) set |= scenario::only(relay);
  return set;
}

Severity severity_of(const check::Violation& found) {
  if (found.wrong) return Severity::wrong_answer;
  const bool of_a_block = found.promise == 1 || found.promise == 2;
  return of_a_block && found.late_by == kForever ? Severity::undelivered : Severity::late;
}

}  // namespace

std::ostream& operator<<(std::ostream& out, const Violation& violation) {
  return out << fmt::format("{} at {:.3f} s: {}", violation.promise, to_seconds(violation.time),
                            violation.what);
}

void Observer::begin() {
  add({.kind = Kind::start, .time_ms = kStartDate.time_since_epoch() / 1ms});
  const ledger::Header& genesis = world_.blocks.params().genesis;
  add({.kind = Kind::prefix, .block = genesis.hash(), .work = ledger::work_of(genesis.bits)});
  // The first tap, so that it sees what was sent and not what an attacker makes of it.
  world_.network.add_tap({~Hosts{}, ~Hosts{}, Harm::none, [this](const Packet& packet) {
                            wiretap_.on_packet(packet);
                            return true;
                          }});
  world_.scheduler.every(kReviewPeriod, kForever, [this] { review(); });
}

Time Observer::stamp() { return stamped_ = std::max(world_.now(), stamped_ + 2ns); }

void Observer::add(check::Record record) {
  record.at = stamp();
  history_.push_back(std::move(record));
}

void Observer::add(check::Record record, const ClientHost& client) {
  record.who = log_.number_of(client);
  add(std::move(record));
}

void Observer::review() {
  const Time now = stamp();
  log_.update(now);
  disks_.update(now);
  for (const RelayHost& relay : world_.relays) {
    if (!relay.slow_running() || relay.advertising()) continue;
    add({.kind = Kind::silent, .who = relay.id(), .reason = relay.report().silent_because});
  }
}

void Observer::expect_lies_from(Hosts hosts) {
  for (HostId host = 0; host < world_.network.hosts(); ++host) {
    if (hosts[host]) log_.liars.try_emplace(host, stamp());
  }
}

void Observer::stop_with(Violation violation) {
  if (failure_) return;
  world_.trace.event("BROKEN {}: {}", violation.promise, violation.what);
  violation.time = world_.now();
  failure_ = std::move(violation);
  world_.scheduler.stop();
}

void Observer::record_new_blocks() {
  for (const Block& block : world_.blocks.all() | std::views::drop(blocks_recorded_)) {
    add({.kind = Kind::mined,
         .valid = block.valid,
         .block = block.hash,
         .parent = block.header.parent,
         .work = block.work,
         .amount = block.bytes.size()});
  }
  blocks_recorded_ = world_.blocks.all().size();
}

std::vector<Violation> Observer::violations() {
  record_new_blocks();
  review();
  check::Conditions conditions = log_.conditions(stamp());
  // In a crowd a client gets its turn only after a batch of datagrams.
  Duration batch = kTurn;
  for (const ClientHost& client : world_.clients) batch = std::max(batch, client.spec().batch_time);
  conditions.leeway = {.timer = 1ms + (batch - kTurn),
                       .backlog = backlog_,
                       .resync = kResyncTime,
                       .submit_by_chain = kClientDeadline - scenario::kSubmitDeadline,
                       .any_first_relay = true,
                       .isolation_by_relay = true,
                       .unknowable_saves = unknowable_saves_};
  const check::Facts facts(history_, world_.relays.size(), conditions.clients.size(), 0);
  check::Findings findings;
  if (world_.options.has_deadlines) {
    check::find_backlogs(conditions.relays, facts);
    findings = check::judge({std::move(conditions), facts}, history_);
  } else {
    check::judge_safety(conditions, facts, history_, findings);
  }
  std::vector<Violation> all;
  if (failure_) all.push_back(*failure_);
  for (const check::Violation& found : findings.violations) {
    all.push_back({found.promise_name(), found.at, found.rule + ": " + found.example, found.count,
                   severity_of(found)});
  }
  std::ranges::stable_sort(all, {}, &Violation::time);
  return all;
}

std::optional<Violation> Observer::violation() {
  const std::vector<Violation> all = violations();
  return all.empty() ? std::nullopt : std::optional(all.front());
}

void Observer::relay_started(const RelayHost& relay) {
  disks_.on_started(relay);
  log_.relays[relay.id()].crashes.back().end = stamp();
  heard_peer_[relay.id()] = false;
  count("relay starts");
}

void Observer::relay_stopped(const RelayHost& relay) {
  disks_.on_stopped(relay);
  std::vector<check::Span>& crashes = log_.relays[relay.id()].crashes;
  if (crashes.back().end != kForever) crashes.push_back({stamp()});
}

void Observer::disk_harmed(const RelayHost& relay, bool emptied, const ledger::Work& floor) {
  disks_.on_harmed(relay, emptied, floor);
  count("disks harmed");
}

void Observer::given(const RelayHost& relay, const ledger::Hash& hash) {
  add({.kind = Kind::given, .who = relay.id(), .block = hash});
}

void Observer::held(const RelayHost& relay, const ledger::Hash& hash) {
  add({.kind = Kind::held, .who = relay.id(), .block = hash});
  if (const Block* block = world_.blocks.find(hash)) disks_.on_held(relay, *block);
  disks_.update(stamp());
  count("blocks held by a relay");
}

void Observer::rejected(const RelayHost& relay, const ledger::Hash& hash, std::string_view reason) {
  add({.kind = Kind::rejected, .who = relay.id(), .block = hash, .reason = std::string(reason)});
  count("invalid blocks rejected");
}

void Observer::announced(const RelayHost& relay, const wire::Announcement& announcement) {
  const wire::Holdings& holdings = announcement.holdings;
  // The time is recorded as if the relay's clock were right.
  add({.kind = Kind::sign,
       .who = relay.id(),
       .block = holdings.tip.header.hash(),
       .work = holdings.work,
       .time_ms = static_cast<int64_t>(announcement.time_ms) - relay.clock().skew / 1ms,
       .seq = announcement.seq});
  for (const ledger::Hash& side : holdings.sides) wiretap_.served(relay.host(), side, "announced");
  disks_.on_announced(relay, holdings.work);
  disks_.update(stamp());
  count("announcements");
}

void Observer::peer_received(const RelayHost& relay, const Packet& packet) {
  if (packet.from >= world_.relays.size()) return;
  if (!std::exchange(heard_peer_[relay.id()], true))
    add({.kind = Kind::heard_peer, .who = relay.id()});
  disks_.on_peer_packet(relay, packet);
}

void Observer::client_started(const ClientHost& client) {
  log_.clients[log_.number_of(client)].following.update(client.tip() != nullptr, stamp());
  review();
}

void Observer::client_stopped(const ClientHost& client, bool keeps_state) {
  review();
  log_.clients[log_.number_of(client)].following.update(false, stamp());
  // Neither fresh nor stale, until it says so again.
  add({.kind = Kind::status, .state = client::Status::isolated}, client);
  for (auto [open, end] = submitting_.equal_range(&client); open != end; ++open)
    add({.kind = Kind::withdrawn, .block = open->second}, client);
  submitting_.erase(&client);
  heard_.erase(&client);
  if (!keeps_state) log_.forget(client);
}

void Observer::submitted(const ClientHost& client, const Block& block,
                         const client::SubmitOptions& how) {
  add({.kind = Kind::submit,
       .valid = block.valid,
       .block = block.hash,
       .parent = block.header.parent,
       .work = block.work,
       .amount = block.bytes.size(),
       .relays = how.only_first ? set_of(how.first) : 0},
      client);
  submitting_.emplace(&client, block.hash);
}

void Observer::submission_ended(const ClientHost& client, const client::SubmitResult& result) {
  // In the order of SubmitResult::State.
  constexpr std::array kKinds{Kind::saved, Kind::refused, Kind::withdrawn, Kind::withdrawn};
  const Kind kind = kKinds.at(static_cast<size_t>(result.state));
  add({.kind = kind,
       .block = result.block,
       .relays = set_of(result.receipts),
       .reason = result.reason},
      client);
  const auto open = std::ranges::find(
      submitting_, std::pair<const ClientHost* const, ledger::Hash>(&client, result.block));
  if (open != submitting_.end()) submitting_.erase(open);
  count("blocks saved", kind == Kind::saved ? 1 : 0);
}

void Observer::client_has(const ClientHost& client, const ledger::Block& block,
                          const ledger::Hash& hash) {
  const Block* truth = world_.blocks.find(hash);
  const bool exact = truth == nullptr || std::ranges::equal(block.bytes(), truth->bytes);
  add({.kind = Kind::have,
       .valid = exact,
       .block = hash,
       .reason = exact ? "" : "with other bytes"},
      client);
  count("blocks delivered to a client");
}

void Observer::client_gave(const ClientHost& client, const ledger::Entry& entry) {
  const Block* block = world_.blocks.find(entry.hash);
  if (block != nullptr && block->height == entry.height && block->work == entry.work) return;
  // Work is cheap here, so a header that a liar has garbled may have it by chance.
  const Block* parent = block == nullptr ? world_.blocks.find(entry.header.parent) : nullptr;
  if (parent != nullptr && !log_.liars.empty() && entry.height == parent->height + 1 &&
      entry.work == parent->work + ledger::work_of(entry.header.bits) &&
      ledger::has_claimed_work(entry.header, entry.hash, world_.blocks.params())) {
    return;
  }
  fail("P6", "{} gave a false height or work for {}", world_.network.name(client.host()),
       brief(entry.hash));
}

void Observer::client_tip(const ClientHost& client, const ledger::Entry& entry) {
  add({.kind = Kind::tip, .block = entry.hash, .work = entry.work}, client);
  client_gave(client, entry);
  ConditionLog::Client& logged = log_.clients[log_.number_of(client)];
  logged.first_tip = std::min(logged.first_tip, stamped_);
  logged.following.update(true, stamped_);
}

void Observer::client_took(const ClientHost& client, const wire::Attestation& attestation) {
  const Duration age = world_.now() - wiretap_.signed_at(attestation.root);
  add({.kind = Kind::attested,
       .work = attestation.work,
       .amount = static_cast<uint64_t>(age / 1us),
       .relays = scenario::only(attestation.relay)},
      client);
  count("attestations taken");
}

void Observer::client_heard(const ClientHost& client, const wire::Announcement& announcement,
                            bool directly) {
  if (log_.liars.contains(announcement.relay)) return;
  const wire::Holdings& holdings = announcement.holdings;
  const uint32_t number = log_.number_of(client);
  // One that was overtaken on the way says nothing new.
  if (holdings.work < disks_.told(number, announcement.relay))
    return wiretap_.served(client.host(), holdings.tip.header.hash(), "believed");
  // Only what a relay has said to the client itself makes that a witness.
  if (directly) disks_.on_client_told(number, announcement.relay, holdings.work);
  const ledger::Hash tip = holdings.tip.header.hash();
  const uint64_t from = directly ? scenario::only(announcement.relay) : 0;
  if (!heard_[&client].emplace(tip, from, client.tip() != nullptr).second) return;
  add({.kind = Kind::heard, .block = tip, .work = holdings.work, .relays = from}, client);
}

}  // namespace tessera::sim
