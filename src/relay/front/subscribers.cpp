#include "front/subscribers.h"

#include "transfer/coding/packer.h"
#include "transfer/fetch/source.h"

namespace tessera::front {
namespace {

using fastpath::Order;

// Addresses under one key: its sites, and for a subscription's life the ports that they have left.
constexpr size_t kSitesPerPool = 64;
constexpr uint16_t kMostPoolDatagrams = 1296;
// Pushes to nodes leave this much of the port to pools' requests and to polls.
constexpr double kNodeShare = 0.85;
// Lanes are capped by this much of the port, and have no more while nodes are being told.
constexpr double kLanesShare = 0.5;
// Anyone may hold lanes and ask on them, so once they are overdrawn they leave the rest to
// requests. A herd that needs 2.3 s of the ports then loses 0.5 s to a full table, and 0.15 s to
// this.
constexpr double kOverdrawnShare = 1.0 / 16;
// Requests for what recipes leave out may take the rest. Behind the wave they would be promised
// many times their true wait, which makes the port count as strained and ends its forecasts.
constexpr double kRecipesShare = 0.6;
constexpr Duration kLead = Order::kPushLead;
// Data that would take the port longer than this is left for nodes to ask for, where lanes apply.
constexpr Duration kLongestWave = 150ms;
// By then a node's first relay has told it, unless that one has failed. A node that hears from its
// second relay first asks for what is about to be pushed to it.
constexpr Duration kBackupDelay = 250ms;
// By then enough servers have a stripe to feed the others. Pools that were pushed nothing would
// hold the busiest port for half a second before that.
constexpr Duration kLanesFirst = 350ms;
// A recipe with 2% of a block, its repair data and its notices.
constexpr size_t kTypicalPushDatagrams = 32;

// What a node is pushed. The first need the whole block, and are pushed none of it.
enum Wave : uint8_t { kMustAskForAll, kBody, kSketch, kNoticeOnly };

uint64_t key_of(const wire::Channel& channel, bool pool) {
  const uint64_t id = channel.session.credential.id;
  return pool ? wire::siphash({id, 0}, bytes_of(channel.path.remote)) : id;
}

// Data is wasted on a client that gets no notice, so of a recipe there are three.
void send_recipe_notice(wire::Channel& channel, ByteView announcement, uint32_t recipe_bytes,
                        const std::optional<wire::RivalNotice>& rival) {
  if (rival) {
    channel.send_twice(wire::Notice{.announcement = announcement});
    return channel.send_twice(*rival);
  }
  const size_t spare = wire::kDataBytes - sizeof(wire::Envelope) - sizeof recipe_bytes -
                       wire::kMacBytes - announcement.size();
  const wire::RecipeNotice notice{recipe_bytes, {static_cast<uint16_t>(spare)}, announcement};
  channel.send_all(wire::List<wire::RecipeNotice, 3>(3, notice));
}

}  // namespace

Subscribers::Subscribers(Context& context, Pages& forecast)
    : context_(context),
      forecast_(forecast),
      followers_(context, forecast),
      to_pools_(context.port, {1, kLead}),
      to_nodes_(context.port, {kNodeShare, kLead}),
      pusher_({context.port, *this, wire::kSubscriptionLife, kLead, kLanesShare}) {}

bool Subscribers::may_push(const wire::Channel& to, Instant now) const {
  return context_.order.place({to.session.credential, to.path.remote, {}, {}}, 0, now) <
         Order::kBackground;
}

// As the fast path orders requests: by place, and among seniors by age.
uint32_t Subscribers::rank(const wire::Channel& to, Instant now) const {
  const wire::Credential& ticket = to.session.credential;
  return context_.order.place({ticket, to.path.remote, {}, {}}, 0, now) << 8 |
         context_.fast.cohorts.part_of(ticket.admitted);
}

void Subscribers::on_pushed(const wire::Channel& to, const transfer::Cargo& cargo,
                            uint32_t datagrams, Instant now) {
  const auto block = fastpath::tag_of(cargo.block, cargo.manifest.info.body_bytes);
  context_.order.charge({to.session.credential, to.path.remote, {}, block}, datagrams, now);
  context_.port.on_sent(datagrams);
}

bool Subscribers::on_subscribe(const wire::Channel& channel, bool pool,
                               const wire::Subscribe& terms, Instant now, bool carried) {
  const wire::Credential& credential = channel.session.credential;
  Subscriber subscriber{channel, terms, now + wire::kSubscriptionLife, carried,
                        terms.body_datagrams};
  subscriber.terms.body_datagrams =
      std::min(terms.body_datagrams, pool ? kMostPoolDatagrams : kMostNodeDatagrams);
  if (pool) {
    const bool is_new = pools_.insert_or_assign(key_of(channel, true), subscriber).second;
    if (is_new) limit_sites(credential.id);
    return is_new;
  }
  subscriber.terms.damaged_pieces = 0;
  const bool has_room =
      nodes_.size() < context_.limits.subscribers && credential.admitted <= admitted_limit_;
  return (has_room || nodes_.contains(credential.id)) &&
         nodes_.insert_or_assign(credential.id, subscriber).second;
}

void Subscribers::remove(const wire::Credential& client, const wire::Endpoint& address) {
  const bool pool = client.epoch == 0;
  const uint64_t key = key_of({.path = {address}, .session = {client}}, pool);
  (pool ? pools_ : nodes_).erase(key);
  followers_.remove(key);
}

void Subscribers::limit_sites(uint64_t pool) {
  std::vector<std::pair<Instant, uint64_t>> sites;
  for (const auto& [key, site] : pools_) {
    if (site.channel.session.credential.id == pool) sites.emplace_back(site.expires, key);
  }
  if (sites.size() <= kSitesPerPool) return;
  const uint64_t stalest = std::ranges::min(sites).second;
  followers_.remove(stalest);
  pools_.erase(stalest);
}

void Subscribers::on_follow(wire::Channel& channel, bool pool, const wire::Follow& follow,
                            Instant now) {
  const uint64_t key = key_of(channel, pool);
  if ((pool ? pools_ : nodes_).contains(key)) followers_.on_follow(key, channel, follow, now);
}

void Subscribers::sweep(Instant now) {
  const auto leaves = [&](const auto& entry) {
    followers_.remove(entry.first);
    return true;
  };
  const auto expired = [&](const auto& entry) {
    return entry.second.expires <= now && leaves(entry);
  };
  boost::unordered::erase_if(pools_, expired);
  boost::unordered::erase_if(nodes_, expired);
  const auto carried = [](const auto& entry) { return entry.second.carried; };
  carried_pools_ = std::ranges::count_if(pools_, carried);
  carried_nodes_ = std::ranges::count_if(nodes_, carried);
  if (nodes_.size() < context_.limits.subscribers / 2) admitted_limit_ = UINT32_MAX;
  if (nodes_.size() < context_.limits.subscribers) return;
  // The newest 64th makes room, which only older tickets may take.
  const auto admitted = [](const auto& entry) {
    return entry.second.channel.session.credential.admitted;
  };
  std::vector<uint32_t> times;
  for (const auto& entry : nodes_) times.push_back(admitted(entry));
  const auto last = times.begin() + static_cast<ptrdiff_t>(context_.limits.subscribers * 63 / 64);
  std::ranges::nth_element(times, last);
  admitted_limit_ = *last;
  boost::unordered::erase_if(nodes_, [&](const auto& entry) {
    return admitted(entry) > admitted_limit_ && leaves(entry);
  });
}

// A node polls some relay twice a second. That is soon enough for a request that would join a long
// queue, and the port's packets are better spent on that.
bool Subscribers::has_spare_notices(Instant now) const {
  return !context_.port.strained(now) || now >= context_.port.served_at() + kBackupDelay;
}

void Subscribers::tell_one(Subscriber& subscriber, transfer::SendPlanPtr plan,
                           transfer::SendQueue& queue, Instant now) {
  if (subscriber.terms.heard_work > news_->work) return;
  const uint32_t datagrams = plan ? plan->datagrams() : 0;
  const uint64_t token =
      plan ? transfer::push_token(subscriber.channel.session, plan->prepared().hash()) : 0;
  const uint32_t tail = plan ? PushPlans::tail_bytes(subscriber.terms, *plan) : 0;
  const uint32_t recipe = plan ? plan->recipe_bytes() : 0;
  const auto rival = recipe > 0 ? news_->plans->rival_notice(recipe) : std::nullopt;
  if (recipe > 0) ++recipes_pushed_;
  // Where one relay is the first to tell, a lost notice would cost most.
  const bool first_to_tell = &queue == &to_nodes_ && !subscriber.terms.backup;
  const bool twice = datagrams > 0 || (first_to_tell && has_spare_notices(now));
  context_.port.on_sent(datagrams);
  queue.push(
      {subscriber.channel, std::move(plan), token,
       [this, queued = news_->announcement, work = news_->work, now, datagrams, tail, recipe, rival,
        twice](wire::Channel& channel) {
         // The gate would drop the request that it draws.
         if (datagrams == 0 && context_.fast.sheds(channel.session.credential.admitted, now_))
           return;
         // A client takes a notice for just signed, and counts P8's time from its tip's age.
         std::optional<fastpath::Bulletin> latest;
         if (now_ > now + wire::kRefreshPeriod) latest = context_.cache.bulletin();
         const bool renewed = latest && latest->size > 0 && latest->silence.floor == work;
         const ByteView announcement = renewed ? latest->announcement() : ByteView(*queued);
         if (recipe > 0) return send_recipe_notice(channel, announcement, recipe, rival);
         const size_t spare = wire::kDataBytes - wire::kBareNoticeBytes - announcement.size();
         const wire::Padding padding{static_cast<uint16_t>(datagrams > 0 ? spare : 0)};
         const wire::Notice notice{datagrams > 0, tail, padding, announcement};
         twice ? channel.send_twice(notice) : channel.send(notice);
       }});
}

void Subscribers::push(const transfer::Parcel& parcel, Instant now) {
  for (const wire::Object object : {wire::Object::head, wire::Object::body}) {
    if (!parcel.objects.of(object)) continue;
    const auto cargo =
        std::make_shared<transfer::Cargo>(parcel.manifest, parcel.signed_manifest, object);
    cargo->whole = parcel.objects.of(object);
    cargo->holds_block = true;
    pusher_.add(cargo, now);
  }
}

// Everyone lacks more of this block than the port could send soon, so the servers must bring it.
// Any data behind a notice would hold up their stripes, and come again with those.
bool Subscribers::is_herd(const wire::Manifest& manifest) const {
  const transfer::StripeLayout least(manifest.of(manifest.object_for(wire::Object::head)).bytes);
  return least.needed == transfer::StripeLayout::kMostNeeded && !pusher_.idle() &&
         context_.port.time_for(nodes_.size() * least.object_bytes) > 2 * kLongestWave;
}

void Subscribers::tell(Bytes signed_announcement, const ledger::Work& work,
                       std::optional<Arrival> tip, Instant now) {
  // A wave for a new tip replaces all before it, unless there may be recipes among them: those are
  // the cheapest way to a block that is still needed. Other waves wait their turn, within reason.
  const bool recipes = recipes_wait_ || (news_ && news_->plans && followers() > 0);
  const bool replaces = tip && !tip->rival_at && !recipes;
  if (replaces || to_nodes_.size() > 2 * nodes_.size() || to_pools_.size() > 2 * pools_.size()) {
    stop_telling();
  } else if (news_ && !news_->nodes_told) {
    tell_nodes(false, now);
  }
  to_nodes_.set_part(kNodeShare);
  news_.emplace(std::make_shared<const Bytes>(std::move(signed_announcement)), work);
  if (tip && tip->parcel) push(*tip->parcel, now);
  const bool herd = tip && tip->parcel && is_herd(tip->parcel->manifest);
  if (tip) {
    const ledger::BlockPtr told = std::exchange(told_, tip->prepared->block());
    news_->plans.emplace(std::move(*tip), told.get(), forecast_);
  }
  tell_pools(herd, now);
  if (!herd) return;
  news_->plans.reset();
  context_.fast.lanes_first_until = now + kLanesFirst;
}

// A recipe needs no answer. A pool that is sent other data asks for nothing more if that comes
// first. Among equals the faster line goes first, since that is likely the larger pool's.
void Subscribers::tell_pools(bool herd, Instant now) {
  std::vector<std::pair<Subscriber*, transfer::SendPlanPtr>> turns;
  for (auto& [key, pool] : pools_) {
    // In a herd only the nearest relay sends data, which a pool asks for more than a node may.
    const bool sends = news_->plans && (!herd || pool.burst_datagrams > kMostNodeDatagrams);
    turns.emplace_back(
        &pool, sends ? news_->plans->full(pool.terms, followers_.find(key), true) : nullptr);
  }
  std::ranges::stable_sort(turns, {}, [](const auto& turn) {
    const auto& [pool, plan] = turn;
    return std::tuple(!plan, plan && plan->recipe_bytes() == 0, -pool->burst_datagrams);
  });
  for (auto& [pool, plan] : turns) {
    // Another relay would have told it by then, and it would have asked for the same bytes.
    if (herd && to_pools_.backlog() > kLongestWave / 2) plan = nullptr;
    tell_one(*pool, std::move(plan), to_pools_, now);
  }
}

void Subscribers::stop_telling() {
  to_pools_.clear();
  to_nodes_.clear();
  news_.reset();
}

// The oldest tickets of the first places are sent data. Within a place, those who need the whole
// block start first, since they need longest, and then the farthest.
void Subscribers::tell_nodes(bool backups, Instant now) {
  struct Turn {
    fastpath::Place place;
    Wave wave;
    uint32_t admitted;
    Subscriber* node;
    const wire::Follow* follow;
    transfer::SendPlanPtr plan;
  };
  const auto asker = [](const Subscriber& node, fastpath::BlockTag block = {}) {
    return fastpath::Asker{node.channel.session.credential, node.channel.path.remote, {}, block};
  };
  std::vector<Turn> turns;
  for (auto& [id, node] : nodes_) {
    if (node.terms.backup != backups) continue;
    turns.push_back({context_.order.place(asker(node), 0, now), kNoticeOnly,
                     node.channel.session.credential.admitted, &node, followers_.find(id)});
  }
  std::ranges::stable_sort(turns, {},
                           [](const Turn& turn) { return std::pair(turn.place, turn.admitted); });
  double budget = context_.port.rate() * to_seconds(kLongestWave) / transfer::kWireBytesPerDatagram;
  for (Turn& turn : turns) {
    if (!news_->plans || turn.place >= Order::kBackground) break;
    const uint32_t pushed_end = followers_.pushed_end(turn.follow, now);
    turn.plan = news_->plans->full(turn.node->terms, turn.follow, false, pushed_end);
    if (!turn.plan) continue;
    // Pushes go ahead of all requests, so later places get only a part of what the first leaves.
    // A recipe counts half, since a node that gets none asks for as much.
    const double datagrams = turn.plan->datagrams() * (turn.plan->recipe_bytes() > 0 ? 0.5 : 1);
    budget -= datagrams / (turn.place == Order::kSeniors ? 1 : Order::kBackgroundPart);
    if (budget < 0) turn.plan = news_->plans->brief(turn.follow, pushed_end);
    if (!turn.node->terms.sketch) turn.wave = kMustAskForAll;
    if (!turn.plan) continue;
    turn.wave = turn.node->terms.sketch || turn.plan->recipe_bytes() > 0 ? kSketch : kBody;
    const transfer::PreparedBlock& block = turn.plan->prepared();
    context_.order.charge(
        asker(*turn.node, fastpath::tag_of(block.hash(), block.info().body_bytes)),
        turn.plan->datagrams(), now);
  }
  std::ranges::stable_sort(turns, {}, [](const Turn& turn) {
    return std::tuple(turn.place, turn.wave, turn.follow != nullptr ? -turn.follow->rtt_ms : 0);
  });
  const auto has_recipe = [](const Turn& turn) {
    return turn.plan && turn.plan->recipe_bytes() > 0;
  };
  recipes_wait_ |= std::ranges::any_of(turns, has_recipe);
  if (2 * std::ranges::count_if(turns, has_recipe) > std::ssize(turns))
    to_nodes_.set_part(kRecipesShare, true);
  for (Turn& turn : turns) tell_one(*turn.node, std::move(turn.plan), to_nodes_, now);
  news_->plans.reset();
  news_->nodes_told = true;
}

Instant Subscribers::advance(Instant now) {
  now_ = now;
  if (!to_pools_.idle()) {
    // Those that have had their push may still lack a few transactions.
    to_pools_.set_part(context_.fast.waiting > 0 ? kNodeShare : 1);
    const Instant next = to_pools_.advance(now);
    return to_pools_.idle() ? now : next;
  }
  if (news_ && !news_->nodes_told) {
    tell_nodes(false, now);
    backups_at_ = std::min(backups_at_, now + kBackupDelay);
  }
  if (now >= backups_at_) {
    backups_at_ = kNever;
    if (news_ && has_spare_notices(now)) tell_nodes(true, now);
  }
  if (now >= sweep_at_ && to_nodes_.idle()) {
    sweep_at_ = now + 1s;
    sweep(now);
  }
  const bool was_pushing = pushing();
  const bool lanes_give_way = pusher_.overdrawn() && context_.fast.waiting > 0;
  Instant next = pusher_.advance(lanes_give_way     ? kOverdrawnShare
                                 : to_nodes_.idle() ? kNodeShare
                                                    : kLanesShare,
                                 now);
  next = std::min({next, to_nodes_.advance(now), backups_at_});
  recipes_wait_ &= !to_nodes_.idle();
  if (was_pushing) return pushing() ? next : now;
  const Duration wave = context_.port.time_for(nodes_.size() * kTypicalPushDatagrams *
                                               transfer::kWireBytesPerDatagram);
  return std::min(next, followers_.advance(wave, now));
}

}  // namespace tessera::front
