#include "slowpath/archive.h"

namespace tessera::slowpath {
namespace {

using ledger::Entry;
using State = wire::RequestStatus::State;

constexpr size_t kMostPrepared = 256;
constexpr size_t kMostPreparedBytes = size_t{96} << 20;
// The allowance of juniors and clients over a share. Seniors have two of these, and peers four.
constexpr size_t kMostLoads = 32;
constexpr size_t kMostWaitingPerLoad = 32;
constexpr Duration kLoadTime = 8ms;  // read, check, parse and describe a full block
// Old blocks get a quarter of the port, and no more than about a third of this thread can send.
constexpr double kPortShare = 0.25;
// While the fast path has a queue it runs further ahead of the port than this, and new blocks
// matter more.
constexpr Duration kPortBusy = 2500us;
constexpr double kContendedPortShare = 0.03;
constexpr double kContendedJuniorShare = 0.01;
constexpr double kMostRate = transfer::mbit_to_bytes_per_s(4000);
constexpr Duration kLongestQueue = 2s;
// A request that waits pins its block, and better ones may pass it without end.
constexpr Duration kRequestLife = kLongestQueue + 1s;
constexpr size_t kWarmBlocks = 4;

constexpr uint32_t kJunior = fastpath::State::kJunior;
constexpr uint32_t kOverShare = kJunior + 1;
// A share is about three full blocks at once, and one more every 15 s.
constexpr uint64_t kShareDatagrams = 4000;
constexpr uint64_t kShareDatagramsPerS = 80;
constexpr size_t kShareLines = 1 << 13;

// The ranges have not been checked yet.
uint64_t datagrams_in(const wire::Request& request) {
  uint64_t bytes = 0;
  for (const wire::Range& range : request.ranges) bytes += range.end - range.begin;
  return 1 + std::min<uint64_t>(bytes, wire::kMaxRequestBytes) / wire::kPieceBytes;
}

uint16_t to_ms(Duration wait) { return static_cast<uint16_t>(std::min<Duration>(wait, 60s) / 1ms); }

}  // namespace

Archive::Archive(Context& context, Inventory& inventory, const Quarantine& quarantine,
                 transfer::Dispatcher& to_peers, std::function<void()> on_damage)
    : context_(context),
      inventory_(inventory),
      quarantine_(quarantine),
      to_peers_(to_peers),
      share_lines_(kShareLines),
      shares_(share_lines_.data(), kShareLines, context.keyring.pass_key()),
      on_damage_(std::move(on_damage)) {
  while (to_clients_.size() <= kOverShare) to_clients_.emplace_back(kMostRate, &context.port);
}

void Archive::load(const ledger::Hash& hash, Loaded loaded) {
  struct Result {
    std::optional<store::ValidBlock> block;
    transfer::PreparedBlockPtr prepared;
  };
  const auto result = std::make_shared<Result>();
  context_.host.run(
      Host::Worker::archive,
      [&chain = context_.chain, hash, result] {
        result->block = chain.load(hash);
        if (result->block)
          result->prepared = std::make_shared<transfer::PreparedBlock>(result->block->block());
      },
      [this, hash, result, loaded = std::move(loaded)](Instant /*now*/) {
        if (!result->block) on_damage_();
        if (result->block && loaded) loaded(*result->block, result->prepared);
        on_loaded(hash, result->prepared);
      });
}

void Archive::warm_cache() {
  const auto& sides = inventory_.holdings().sides;
  std::vector<ledger::Hash> hashes(sides.begin(), sides.end());
  hashes.resize(std::min(hashes.size(), kWarmBlocks));
  size_t depth = 0;
  for (const Entry* at = &inventory_.tip(); at->parent != nullptr && depth++ < kWarmBlocks;
       at = at->parent) {
    hashes.insert(hashes.begin() + static_cast<ptrdiff_t>(depth - 1), at->hash);
  }
  for (const ledger::Hash& hash : hashes) {
    load(hash,
         [this, hash](const store::ValidBlock& block, const transfer::PreparedBlockPtr& prepared) {
           context_.cache.publish(block, prepared->bytes(wire::Part::sketch),
                                  hash == inventory_.tip().hash,
                                  prepared->bytes(wire::Part::body_repair));
         });
  }
}

void Archive::keep(transfer::PreparedBlockPtr prepared) {
  if (at_hand(prepared->hash())) return;
  prepared_bytes_ += prepared->info().body_bytes;
  prepared_.push_front(std::move(prepared));
  while (prepared_.size() > kMostPrepared || prepared_bytes_ > kMostPreparedBytes) {
    prepared_bytes_ -= prepared_.back()->info().body_bytes;
    prepared_.pop_back();
  }
}

transfer::PreparedBlockPtr Archive::at_hand(const ledger::Hash& hash) {
  const auto found = std::ranges::find(prepared_, hash, &transfer::PreparedBlock::hash);
  if (found == prepared_.end()) return nullptr;
  prepared_.splice(prepared_.begin(), prepared_, found);
  return prepared_.front();
}

void Archive::on_loaded(const ledger::Hash& hash, const transfer::PreparedBlockPtr& prepared) {
  if (prepared) keep(prepared);
  const auto waiting = loading_.extract(hash);
  if (waiting.empty()) return;
  for (Waiting& one : waiting.mapped()) serve(one.channel, one.request, one.place, prepared);
}

// Returns the client's standing after the charge.
uint32_t Archive::charge(const wire::Channel& client, uint64_t datagrams, Instant now) const {
  // Accounts count fractions of a datagram, since an address is charged a small part of each.
  constexpr uint64_t kUnits = uint64_t{1} << fastpath::Shares::kPrefixShift;
  const wire::Credential& credential = client.session.credential;
  const uint32_t standing = context_.fast.standing_of(credential.admitted);
  const bool over =
      shares_.charge({credential.id, client.path.remote, static_cast<uint8_t>(standing), true},
                     {.cost = static_cast<int64_t>(datagrams * kUnits),
                      .allowance = kShareDatagrams * kUnits,
                      .ceiling = 2 * kShareDatagrams * kUnits},
                     now.time_since_epoch() / 1s * kShareDatagramsPerS * kUnits);
  return over ? kOverShare : standing;
}

Duration Archive::wait_of(uint32_t standing) const {
  Duration wait{};
  for (uint32_t ahead = 0; ahead <= standing; ++ahead) wait += to_clients_[ahead].backlog();
  return wait;
}

void Archive::serve(wire::Channel& channel, const wire::Request& request, Place place,
                    transfer::PreparedBlockPtr prepared) {
  transfer::SendPlanPtr plan =
      prepared ? transfer::plan_for(request, std::move(prepared)) : nullptr;
  if (!plan) return channel.send(wire::RequestStatus{request.token, State::absent});
  transfer::Dispatcher& dispatcher = channel.to_client ? to_clients_[place.standing] : to_peers_;
  const Duration wait = channel.to_client ? wait_of(place.standing) : to_peers_.backlog();
  if (wait > std::min<Duration>(request.patience_ms * 1ms, kLongestQueue)) {
    return channel.send(wire::RequestStatus{request.token, State::busy, to_ms(wait)});
  }
  if (wait > 5ms) channel.send(wire::RequestStatus{request.token, State::queued, to_ms(wait)});
  dispatcher.enqueue(channel, std::move(plan), request.token, nullptr, place.expires);
}

void Archive::on_request(wire::Channel& channel, const wire::Request& request, Instant now) {
  Place place;
  if (channel.to_client) place = {charge(channel, datagrams_in(request), now), now + kRequestLife};
  const Quarantine::Item* quarantined =
      channel.to_client ? nullptr : quarantine_.find(request.block);
  if (quarantined != nullptr) return serve(channel, request, place, quarantined->arrival.prepared);
  if (transfer::PreparedBlockPtr prepared = at_hand(request.block))
    return serve(channel, request, place, std::move(prepared));
  if (!inventory_.describe(request.block)) return serve(channel, request, place, nullptr);

  const uint16_t wait_ms = to_ms(static_cast<int64_t>(loading_.size() + 1) * kLoadTime);
  const auto found = loading_.find(request.block);
  const size_t allowance = !channel.to_client ? 4 : place.standing < kJunior ? 2 : 1;
  if (found != loading_.end() ? found->second.size() >= allowance * kMostWaitingPerLoad
                              : loading_.size() >= allowance * kMostLoads) {
    return channel.send(wire::RequestStatus{request.token, State::busy, wait_ms});
  }
  if (found == loading_.end()) load(request.block, nullptr);
  channel.send(wire::RequestStatus{request.token, State::queued, wait_ms});
  loading_[request.block].push_back({channel, request, place});
  loading_[request.block].back().channel.counter = static_cast<uint32_t>(context_.random());
  context_.count("archive_loads");
}

Instant Archive::advance(Instant now) {
  const bool contended = context_.port.free_at() > now + kPortBusy;
  for (uint32_t standing = 0; standing <= kOverShare; ++standing) {
    const double contended_share = standing < kJunior ? kContendedPortShare : kContendedJuniorShare;
    const double share = contended ? contended_share : kPortShare;
    to_clients_[standing].set_rate(std::min(context_.port.rate() * share, kMostRate));
    to_clients_[standing].drop_expired(now);
  }
  for (transfer::Dispatcher& dispatcher : to_clients_) {
    if (const Instant next = dispatcher.advance(now); next != kNever) return next;
  }
  return kNever;
}

}  // namespace tessera::slowpath
