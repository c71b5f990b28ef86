#include "slowpath/clients/archive.h"

#include "wire/small_blocks.h"

namespace tessera::slowpath {
namespace {

using fastpath::Order;
using ledger::Entry;
using State = wire::RequestStatus::State;

constexpr size_t kMostPrepared = 256;
constexpr size_t kMostPreparedBytes = size_t{96} << 20;
// Reading, checking, parsing and describing a block.
constexpr Duration load_time(uint32_t body_bytes) { return 100us + body_bytes * 5ns; }
// What may wait for the disk. Seniors within their share have twice this, and peers four times.
constexpr Duration kLongestLoads = 256ms;
constexpr size_t kMostWaiting = 1024;
// While the fast path has a queue it runs further ahead of the port than this. New blocks matter
// more, so old ones then get only this part of it.
constexpr Duration kPortBusy = 2500us;
constexpr double kPartOfBusyPort = 0.03;
// About a third of what this thread can send.
constexpr double kMostRate = transfer::mbit_to_bytes_per_s(4000);
// A request that waits pins its block, and better ones may pass it without end.
constexpr uint16_t kMostPatienceMs = 2000;
constexpr size_t kMostRequests = 32'768;
constexpr size_t kWarmBlocks = 4;
constexpr ptrdiff_t kSmallBlocksOfAJob = 32;

// The ranges have not been checked yet.
uint64_t datagrams_in(const wire::Request& request) {
  uint64_t bytes = 0;
  for (const wire::Range& range : request.ranges) bytes += range.end - range.begin;
  return 1 + std::min<uint64_t>(bytes, wire::kMaxRequestBytes) / wire::kPieceBytes;
}

}  // namespace

Archive::Way::Way(transfer::Pacer* own_port)
    : queue(own_port != nullptr ? *own_port : fronts_port,
            {.lanes = Order::kPlaces, .capacity = kMostRequests}) {}

Archive::Archive(Context& context, Inventory& inventory, const Quarantine& quarantine,
                 transfer::SendQueue& to_peers, std::function<void()> on_damage)
    : context_(context),
      inventory_(inventory),
      quarantine_(quarantine),
      to_peers_(to_peers),
      on_damage_(std::move(on_damage)) {}

void Archive::load(const std::vector<ledger::Hash>& hashes, Loaded loaded,
                   std::function<void()> then) {
  struct Result {
    ledger::Hash hash;
    std::optional<store::ValidBlock> block;
    transfer::PreparedBlockPtr prepared;
  };
  const auto results = std::make_shared<std::vector<Result>>();
  for (const ledger::Hash& hash : hashes) results->push_back({hash});
  context_.host.run(
      Host::Worker::archive,
      [&chain = context_.chain, results] {
        for (auto& [hash, block, prepared] : *results) {
          block = chain.load(hash);
          if (block) prepared = std::make_shared<transfer::PreparedBlock>(block->block());
        }
      },
      [this, results, loaded = std::move(loaded), then = std::move(then)](Instant now) {
        for (const auto& [hash, block, prepared] : *results) {
          if (!block) on_damage_();
          if (block && loaded) loaded(*block, prepared);
          on_loaded(hash, prepared, now);
        }
        if (then) then();
      });
}

// With a job for each, the answers of SmallBlocks would wait behind hundreds. Their askers would
// give them up, and ask for those blocks one by one too.
void Archive::load_small_blocks() {
  loads_small_ = !small_.empty();
  if (!loads_small_) return;
  const auto end = small_.begin() + std::min(std::ssize(small_), kSmallBlocksOfAJob);
  const std::vector<ledger::Hash> hashes(small_.begin(), end);
  small_.erase(small_.begin(), end);
  load(hashes, nullptr, [this] { load_small_blocks(); });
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
    load({hash},
         [this, hash](const store::ValidBlock& block, const transfer::PreparedBlockPtr& prepared) {
           context_.fronts.publish(block, *prepared, hash == inventory_.tip().hash);
         });
  }
}

void Archive::keep(transfer::PreparedBlockPtr prepared) {
  if (prepared->hash() == inventory_.tip().hash) tip_ = prepared;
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

void Archive::on_loaded(const ledger::Hash& hash, const transfer::PreparedBlockPtr& prepared,
                        Instant now) {
  if (prepared) keep(prepared);
  const auto waiting = loading_.extract(hash);
  if (waiting.empty()) return;
  load_time_ -= waiting.mapped().time;
  waiting_ -= waiting.mapped().requests.size();
  for (Waiting& one : waiting.mapped().requests) serve(one, prepared, now);
}

fastpath::Place Archive::charge(const wire::Channel& client, uint64_t datagrams,
                                Instant now) const {
  const fastpath::Asker asker{client.session.credential, client.path.remote,
                              fastpath::Purpose::old_block};
  if (datagrams > 0) context_.order.charge(asker, static_cast<int64_t>(datagrams), now);
  return context_.order.place(asker, 0, now);
}

transfer::SendQueue& Archive::queue_for(const wire::Channel& channel) {
  if (!channel.to_client) return to_peers_;
  const Fronts::Outlet outlet = context_.fronts.outlet(channel.path);
  transfer::Pacer* own_port = outlet.by_own_port ? &context_.port : nullptr;
  return ways_.try_emplace({outlet.front, outlet.by_own_port}, own_port).first->second.queue;
}

void Archive::serve(Waiting& asked, const transfer::PreparedBlockPtr& prepared, Instant now) {
  auto& [channel, request, place] = asked;
  if (!prepared ||
      !transfer::ranges_fit(request.range_span(), prepared->bytes(request.part).size()))
    return channel.send(wire::RequestStatus{request.token, State::absent});
  request.patience_ms = std::min(request.patience_ms, kMostPatienceMs);
  queue_for(channel).on_request(channel, request, place, {channel, request, prepared}, now);
}

void Archive::on_request(wire::Channel& channel, const wire::Request& request, Instant now) {
  if (request.withdraws()) return queue_for(channel).withdraw(channel, request.token);
  Waiting asked{channel, request};
  channel.counter += wire::kMaxRequestBytes / wire::kPieceBytes * 2;  // The copy uses these.
  if (channel.to_client) asked.place = charge(channel, datagrams_in(request), now);
  const Quarantine::Item* quarantined =
      channel.to_client ? nullptr : quarantine_.find(request.block);
  if (quarantined != nullptr) return serve(asked, quarantined->arrival.prepared, now);
  if (transfer::PreparedBlockPtr prepared = at_hand(request.block))
    return serve(asked, prepared, now);
  const std::optional<wire::BlockInfo> info = inventory_.describe(request.block);
  if (!info) return serve(asked, nullptr, now);

  const bool loading = loading_.contains(request.block);
  const uint32_t allowance = !channel.to_client ? 4 : asked.place <= Order::kSeniors ? 2 : 1;
  const auto say = [&](State state) {
    channel.send(wire::RequestStatus{request.token, state, wire::to_wire_ms(load_time_ + 1ms)});
  };
  if (waiting_ >= allowance * kMostWaiting || (!loading && load_time_ >= allowance * kLongestLoads))
    return say(State::busy);
  Load& pending = loading_[request.block];
  if (!loading) {
    load_time_ += pending.time = load_time(info->body_bytes);
    if (info->body_bytes > wire::kSmallBlockBytes) {
      load({request.block}, nullptr);
    } else {
      small_.push_back(request.block);
      if (!loads_small_) load_small_blocks();
    }
  }
  say(State::queued);
  pending.requests.push_back(asked);
  ++waiting_;
  context_.count("archive_loads");
}

Instant Archive::advance(Instant now) {
  const auto sends = [&](const auto& each) {
    return !each.second.queue.idle() && context_.fronts.outlet(each.first.first).feed.has_room();
  };
  // They share this thread, and may share the port.
  const auto sharers = static_cast<double>(std::max(std::ranges::count_if(ways_, sends), 1L));
  Instant next = kNever;
  for (auto& [key, way] : ways_) {
    const auto [front, by_own_port] = key;
    const Fronts::Outlet outlet = context_.fronts.outlet(front);
    way.fronts_port.set_rate(transfer::mbit_to_bytes_per_s(std::max(outlet.vitals.port_mbit, 1U)));
    const bool busy = (by_own_port && context_.port.free_at() > now + kPortBusy) ||
                      (!by_own_port && (outlet.vitals.pushing || outlet.vitals.strained));
    const double part = busy ? kPartOfBusyPort : Order::kBackgroundPart;
    // One burst fills the feed's window at most.
    const double most_rate =
        std::min(kMostRate / sharers, static_cast<double>(outlet.feed.window()) /
                                          to_seconds(transfer::Transmission::kBurst));
    way.queue.set_part(by_own_port ? std::min(part / sharers, most_rate / context_.port.rate())
                                   : std::min(part, most_rate / way.fronts_port.rate()));
    if (outlet.feed.closed()) way.queue.clear();
    if (outlet.feed.has_room()) next = std::min(next, way.queue.advance(now));
  }
  return next;
}

}  // namespace tessera::slowpath
