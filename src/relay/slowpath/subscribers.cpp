#include "slowpath/subscribers.h"

#include "transfer/packer.h"
#include "transfer/repair.h"
#include "transfer/source.h"

namespace tessera::slowpath {
namespace {

using fastpath::Order;
using wire::Part;

constexpr size_t kMostNodes = 1 << 16;
constexpr uint64_t kProcessesPerPool = 16;
constexpr uint16_t kMostNodeDatagrams = 324;
constexpr uint16_t kMostPoolDatagrams = 1296;
// Pushes to nodes leave this much of the port to pools' requests and to polls.
constexpr double kNodeShare = 0.85;
// Pushes run no further ahead of the port than this. It is more than the fast path's lead, so they
// go first; and little enough that no answer waits long in the kernel's queue behind them.
constexpr Duration kLead = 7ms;
// Data that would take the port longer than this is left for nodes to ask for, where lanes apply.
constexpr Duration kLongestWave = 150ms;
// By then a node's first relay has told it, unless that one has failed. A node that hears from its
// second relay first asks for what is about to be pushed to it.
constexpr Duration kBackupDelay = 250ms;
constexpr double kExpectedLoss = 0.005;

// What a node is pushed.
enum Wave : uint8_t { kBody, kSketch, kNoticeOnly };

// A client asks for a body from its start, so its end can be sent unasked without overlap.
uint32_t tail_bytes(const wire::Subscribe& terms, const wire::BlockInfo& info) {
  if (terms.sketch && info.sketch_bytes > 0) return 0;
  return std::min(terms.body_datagrams * wire::kPieceBytes, info.body_bytes);
}

}  // namespace

Subscribers::Subscribers(Context& context)
    : context_(context),
      to_pools_(context.port.rate(), &context.port),
      to_nodes_(context.port.rate() * kNodeShare, &context.port) {}

void Subscribers::on_subscribe(const wire::Channel& channel, bool pool,
                               const wire::Subscribe& terms, Instant now) {
  const wire::Credential& credential = channel.session.credential;
  Subscriber subscriber{channel, terms, now + wire::kSubscriptionLife};
  subscriber.terms.body_datagrams =
      std::min(terms.body_datagrams, pool ? kMostPoolDatagrams : kMostNodeDatagrams);
  if (pool) {
    const uint64_t process = wire::siphash({}, bytes_of(channel.path.remote)) % kProcessesPerPool;
    pools_.insert_or_assign(credential.id + process, subscriber);
    return;
  }
  subscriber.terms.damaged_pieces = 0;
  if (nodes_.contains(credential.id) ||
      (nodes_.size() < kMostNodes && credential.admitted <= admitted_limit_)) {
    nodes_.insert_or_assign(credential.id, subscriber);
  }
}

void Subscribers::sweep(Instant now) {
  const auto expired = [&](const auto& entry) { return entry.second.expires <= now; };
  boost::unordered::erase_if(pools_, expired);
  boost::unordered::erase_if(nodes_, expired);
  if (nodes_.size() < kMostNodes / 2) admitted_limit_ = UINT32_MAX;
  if (nodes_.size() < kMostNodes) return;
  // The newest eighth makes room, which only older tickets may take.
  const auto admitted = [](const auto& entry) {
    return entry.second.channel.session.credential.admitted;
  };
  std::vector<uint32_t> times;
  for (const auto& entry : nodes_) times.push_back(admitted(entry));
  std::ranges::nth_element(times, times.begin() + kMostNodes * 7 / 8);
  admitted_limit_ = times[kMostNodes * 7 / 8];
  boost::unordered::erase_if(nodes_,
                             [&](const auto& entry) { return admitted(entry) > admitted_limit_; });
}

transfer::SendPlanPtr Subscribers::plan_for(const wire::Subscribe& terms) {
  if (!news_->tip || (!terms.sketch && terms.body_datagrams == 0)) return nullptr;
  transfer::SendPlanPtr& known =
      news_->plans[{terms.sketch, terms.body_datagrams, terms.damaged_pieces}];
  if (known) return known;
  const Arrival& tip = *news_->tip;
  const wire::BlockInfo& info = tip.prepared->info();
  const uint32_t budget = terms.body_datagrams * wire::kPieceBytes;
  auto plan = std::make_shared<transfer::SendPlan>(tip.prepared);
  if (!terms.sketch || info.sketch_bytes == 0) {
    if (budget > 0)
      plan->add(Part::body, {{info.body_bytes - tail_bytes(terms, info), info.body_bytes}});
    return known = plan;
  }
  plan->add_protected(Part::sketch, {{0, info.sketch_bytes}}, kExpectedLoss);
  // What few had sent to the relay, the client will lack too. If most of the block was news, that
  // says more about the relay's mempool than about the client's.
  if (tip.novel.bytes() < info.body_bytes / 2) {
    plan->add(Part::body, transfer::RangeSet(tip.novel).take_front(budget, SIZE_MAX));
    plan->add_repair(Part::body,
                     transfer::RepairCode(info.body_bytes).symbols_for(terms.damaged_pieces));
  }
  return known = plan;
}

void Subscribers::tell_one(Subscriber& subscriber, bool with_data,
                           transfer::Dispatcher& dispatcher) {
  if (subscriber.terms.heard_work > news_->work) return;
  transfer::SendPlanPtr plan = with_data ? plan_for(subscriber.terms) : nullptr;
  const uint32_t datagrams = plan ? plan->datagrams() : 0;
  const uint64_t token =
      plan ? transfer::push_token(subscriber.channel.session, plan->prepared().hash()) : 0;
  const uint32_t tail = plan ? tail_bytes(subscriber.terms, plan->prepared().info()) : 0;
  // Where one relay is the first to tell, a lost notice would cost most.
  const bool twice = &dispatcher == &to_nodes_ ? !subscriber.terms.backup : datagrams > 0;
  dispatcher.enqueue(
      subscriber.channel, std::move(plan), token,
      [announcement = news_->announcement, datagrams, tail, twice](wire::Channel& channel) {
        const size_t spare = wire::kDataBytes - wire::kBareNoticeBytes - announcement->size();
        const wire::Padding padding{static_cast<uint16_t>(datagrams > 0 ? spare : 0)};
        const wire::Notice notice{datagrams > 0, tail, padding, *announcement};
        twice ? channel.send_twice(notice) : channel.send(notice);
      });
}

void Subscribers::tell(Bytes signed_announcement, const ledger::Work& work,
                       std::optional<Arrival> tip, Instant now) {
  // A wave for a new tip replaces all before it. One for a side block waits its turn, within
  // reason.
  if (tip || to_nodes_.size() > 2 * nodes_.size() || to_pools_.size() > 2 * pools_.size()) {
    stop_telling();
  } else if (news_ && !news_->nodes_told) {
    tell_nodes(false, now);
  }
  to_pools_.set_rate(context_.port.rate());
  to_nodes_.set_rate(context_.port.rate() * kNodeShare);
  news_ = News{std::make_shared<const Bytes>(std::move(signed_announcement)), work, std::move(tip)};
  // A pool that is sent data asks for nothing more if that comes first.
  for (const bool data : {true, false}) {
    for (auto& [key, pool] : pools_) {
      if ((pool.terms.body_datagrams > 0) == data) tell_one(pool, true, to_pools_);
    }
  }
}

void Subscribers::stop_telling() {
  to_pools_.clear();
  to_nodes_.clear();
  news_.reset();
}

// The oldest tickets of the first places are sent data. Within a place, those who need the whole
// block start first, since they need longest.
void Subscribers::tell_nodes(bool backups, Instant now) {
  struct Turn {
    fastpath::Place place;
    Wave wave;
    uint32_t admitted;
    Subscriber* node;
  };
  const auto asker = [](const Subscriber& node) {
    return fastpath::Asker{node.channel.session.credential, node.channel.path.remote};
  };
  std::vector<Turn> turns;
  for (auto& [id, node] : nodes_) {
    if (node.terms.backup != backups) continue;
    turns.push_back({context_.order.place(asker(node), 0, now), kNoticeOnly,
                     node.channel.session.credential.admitted, &node});
  }
  std::ranges::stable_sort(turns, {},
                           [](const Turn& turn) { return std::pair(turn.place, turn.admitted); });
  double budget = context_.port.rate() * to_seconds(kLongestWave) / transfer::kWireBytesPerDatagram;
  for (Turn& turn : turns) {
    const transfer::SendPlanPtr plan = plan_for(turn.node->terms);
    if (!plan) continue;
    // Pushes go ahead of all requests, so later places get only a part of what the first leaves.
    budget -= plan->datagrams() / (turn.place == Order::kSeniors ? 1 : Order::kBackgroundPart);
    if (budget < 0 || turn.place >= Order::kBackground) break;
    turn.wave = turn.node->terms.sketch ? kSketch : kBody;
    context_.order.charge(asker(*turn.node), plan->datagrams(), now);
  }
  std::ranges::stable_sort(turns, {},
                           [](const Turn& turn) { return std::pair(turn.place, turn.wave); });
  for (const Turn& turn : turns) tell_one(*turn.node, turn.wave != kNoticeOnly, to_nodes_);
  news_->tip.reset();
  news_->plans.clear();
  news_->nodes_told = true;
}

Instant Subscribers::advance(Instant now) {
  const auto send = [&](transfer::Dispatcher& dispatcher) {
    const Instant port_ready = context_.port.free_at() - kLead;
    return port_ready > now && !dispatcher.idle() ? port_ready : dispatcher.advance(now);
  };
  if (!to_pools_.idle()) {
    const Instant next = send(to_pools_);
    return to_pools_.idle() ? now : next;
  }
  if (news_ && !news_->nodes_told) {
    tell_nodes(false, now);
    backups_at_ = std::min(backups_at_, now + kBackupDelay);
  }
  if (now >= backups_at_) {
    backups_at_ = kNever;
    if (news_) tell_nodes(true, now);
  }
  if (now >= sweep_at_ && to_nodes_.idle()) {
    sweep_at_ = now + 1s;
    sweep(now);
  }
  return std::min(send(to_nodes_), backups_at_);
}

}  // namespace tessera::slowpath
