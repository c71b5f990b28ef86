#include "transfer/tracking/tracker.h"

#include <ranges>

#include "wire/chain_messages.h"

namespace tessera::transfer {
namespace {

using ledger::Entry;
using Lane = BlockTable::Lane;
using State = BlockTable::State;

// Of the downloads in one window.
constexpr size_t kMostActiveBytes = size_t{24} << 20;
constexpr size_t kMostSideBlocks = 32;
// A shorter one may come by a path that passes no more.
constexpr size_t kFullSliceBytes = wire::kMaxPayload * 9 / 10;
// Deeper blocks have left the relays' caches, and asking there first would cost a round trip.
constexpr ledger::Height kCachedDepth = 16;

}  // namespace

void Tracker::set_relays(const std::map<wire::RelayId, std::vector<SourcePtr>>& paths) {
  for (wire::RelayId id = 0; is_relay(id); ++id) {
    if (!paths.contains(id)) remove(id);
  }
  extents_.clear();
  std::vector<SourcePtr> all;
  for (const auto& [relay, sources] : paths) {
    holders_[relay].paths = sources;
    table_.on_added(relay);
    all.insert(all.end(), sources.begin(), sources.end());
  }
  fetcher_.set_relays(std::move(all));
  seek_again(reprieves_.wake_all());
}

void Tracker::add_neighbour(HolderId id, std::vector<SourcePtr> paths) {
  assert(!is_relay(id));
  holders_[id].paths = std::move(paths);
  table_.on_added(id);
}

void Tracker::remove(HolderId id) {
  if (holders_.erase(id) == 0) return;
  questions_.on_removed(id);
  sync_.on_removed(id);
  table_.on_removed(id);
}

// A relay needs every block, and takes them lowest first.
Lane Tracker::lane_for(const Entry& entry) const {
  if (all_sides_) return Lane::news;
  if (owner_.is_backlog(entry)) return Lane::backlog;
  return is_old(entry) && on_best_chain(entry) ? Lane::missed : Lane::news;
}

void Tracker::want(const Entry& entry, HolderId sponsor) {
  for (const Entry* at = &entry;
       at != nullptr && owner_.wants(*at) && table_.want(*at, sponsor, lane_for(*at));
       at = at->parent) {
    poke();
  }
}

// A restart may have come between a block and its parent. The owner itself finds such gaps only on
// the best chain.
void Tracker::want_branch(const Entry& end, HolderId sponsor) {
  want(end, sponsor);
  for (const Entry* at = end.parent; at != nullptr && is_rival(*at); at = at->parent)
    want(*at, sponsor);
}

void Tracker::scan(HolderId id, ledger::Height from) {
  sync_.read(id, from);
  poke();
}

// Relays prune from below and lag from above, so whoever has some of a gap has one of its ends.
void Tracker::ask_after(RangeSet given_up, Instant now) {
  for (const Range& run : reprieves_.resting().ranges()) given_up.add(run);
  if (given_up.empty()) return;
  std::vector<HolderId> askable;
  bool has_a_relay = false;
  bool lacks_a_relay = false;
  for (const auto& [id, holder] : holders_) {
    const bool in_reach = standing_of(id, now) != Standing::out_of_reach;
    if (in_reach && (!is_relay(id) || table_.is_mute(id))) askable.push_back(id);
    if (is_relay(id)) (in_reach && !table_.is_mute(id) ? has_a_relay : lacks_a_relay) = true;
    // Its path may carry answers and no blocks, so a neighbour may get more from it.
    lacks_a_relay |= is_relay(id) && holder.discredited != kLongAgo;
  }
  if ((has_a_relay && !lacks_a_relay) || askable.empty()) return;
  std::vector<ledger::Hash> ends;
  for (const auto height : {given_up.ranges().back().end - 1, given_up.ranges().front().begin}) {
    if (const Entry* end = ledger::HeaderTree::ancestor(best_tip_, height))
      ends.push_back(end->hash);
  }
  const HolderId id = askable[gap_questions_++ % askable.size()];
  for (const Range& run : given_up.ranges()) verdicts_.on_given_up(run, {&id, 1}, now);
  questions_.describe(id, ends, now);
}

void Tracker::add_branch(const Entry& tip) {
  std::vector<const Entry*> branch;
  for (const Entry* at = &tip; tree_.find(at->hash) == nullptr; at = at->parent)
    branch.push_back(at);
  for (const Entry* entry : std::views::reverse(branch)) {
    owner_.on_header(*tree_.add_checked(entry->header, entry->hash));
  }
  poke();
}

void Tracker::on_tree_replaced() {
  sync_.on_tree_replaced();
  table_.clear();
  best_tip_ = tree_.root();
  for (auto& [id, holder] : holders_) {
    if (holder.tip != nullptr) holder.tip = tree_.find(holder.tip->hash);
  }
  fetcher_.cancel_if(
      [&](const Fetcher::Job& job) { return tree_.find(job.download->hash()) == nullptr; });
  poke();
}

bool Tracker::fetching_tip(Instant now) const {
  return std::ranges::any_of(fetcher_.jobs(), [&](const Fetcher::Job& job) {
    return job.urgent && now < job.download->started() + kSilenceLimit / 2;
  });
}

bool Tracker::fetches_backlog(Instant now) const {
  return table_.has_old_blocks() && now >= fetcher_.news_until();
}

bool Tracker::may_start(const Entry& entry, const wire::BlockInfo& info) const {
  return owner_.wants(entry) && !owner_.has_arrived(entry) && owner_.has_room_for(entry) &&
         plausible(info, tree_.params());
}

// The table's windows do not bound the downloads: an announced tip starts one at once, and lower
// blocks push running ones out. Without a `holder`, those of all count.
bool Tracker::has_place_for(const Entry& entry, std::optional<HolderId> holder) const {
  const auto takes_one = [&](const Fetcher::Job& job) {
    const Entry* other = job.offerer ? nullptr : tree_.find(job.download->hash());
    return other != nullptr && other != &entry && !on_best_chain(*other) &&
           (!holder || table_.described(*other, *holder));
  };
  return on_best_chain(entry) ||
         std::cmp_less(std::ranges::count_if(fetcher_.jobs(), takes_one), kMostSideBlocks);
}

const Entry* Tracker::fetchable(const wire::BlockInfo& info) const {
  const Entry* entry = tree_.find(info.header.hash());
  if (entry == nullptr || !table_.contains(*entry)) return nullptr;
  return may_start(*entry, info) && has_place_for(*entry, std::nullopt) ? entry : nullptr;
}

bool Tracker::urgent(const Entry& entry) const { return entry.work >= best_tip_->work; }

bool Tracker::is_old(const Entry& entry) const {
  return entry.height + kCachedDepth < best_tip_->height;
}

void Tracker::fetch(HolderId id, const Entry& entry, const wire::BlockInfo& info, const Push& push,
                    Instant now) {
  if (!table_.contains(entry) || !may_start(entry, info) || !has_place_for(entry, id)) return;
  table_.on_answer(entry, id, true);
  for (const SourcePtr& path : holders_.at(id).paths) {
    const uint64_t token = path == push.path ? push_token(path->channel.session, entry.hash) : 0;
    fetcher_.fetch_from_relay(
        info, entry.hash, path,
        {.push_token = token,
         .tail_bytes = push.tail_bytes,
         .archive = is_relay(id) && is_old(entry),
         .recipe_bytes = push.recipe_bytes,
         .describer = is_relay(id) ? std::optional<wire::RelayId>(id) : std::nullopt},
        urgent(entry), now);
  }
}

void Tracker::on_holdings(HolderId id, const wire::Holdings& holdings, const Push& push,
                          Instant now) {
  Holder& holder = holders_.at(id);
  holder.announced = true;
  questions_.on_heard(id, now);
  if (sync_.on_holdings(id, holdings, now)) poke();
  if (push.path && is_relay(id) && holder.tip != nullptr &&
      holder.tip->header == holdings.tip.header) {
    fetch(id, *holder.tip, holdings.tip, push, now);
  }
}

void Tracker::on_tip_known(const Entry& entry, Instant now, HolderId sponsor) {
  if (entry.work > best_tip_->work) best_tip_ = &entry;
  owner_.on_tip_heard(entry, now);
  want_branch(entry, sponsor);
}

void Tracker::on_tip(HolderId id, const Entry& entry, const wire::BlockInfo& info, Instant now) {
  holders_.at(id).tip = &entry;
  on_tip_known(entry, now, id);
  if (!is_relay(id)) return;
  table_.on_listed(entry, id);
  fetch(id, entry, info, {}, now);
}

void Tracker::on_side(HolderId id, const Entry& entry) {
  want_branch(entry, id);
  if (is_relay(id)) table_.on_listed(entry, id);
}

void Tracker::on_listed(HolderId id, const Entry& entry) {
  if (is_relay(id)) want(entry, id);
}

// Small blocks that are fetched one by one cannot measure the link, but pages and slices can.
void Tracker::time_answer(HolderId id, bool continues, Instant arrived) {
  const Source* path = holders_.at(id).path(arrived);
  if (path == nullptr) return;
  if (std::exchange(answerer_, id) != id) answer_ = {};
  // A reply that has lost its end is taken up again after a pause.
  if (!continues || arrived > answer_.last + path->path.rtt() / 2 + path->path.margin())
    path->link->on_train_ended(std::exchange(answer_, {}), 0);
  path->link->on_datagram(answer_, arrived);
}

void Tracker::on_headers(HolderId id, const wire::Headers& headers, Instant now) {
  using Then = wire::Headers::Then;
  questions_.on_heard(id, now);
  if (is_relay(id) && headers.then != Then::done) {
    const auto next = headers.then == Then::more_follow ? headers.next : wire::Cursor{};
    time_answer(id, std::exchange(next_page_, next) == headers.from, now);
  }
  if (headers.from.skip == wire::kBestChain) return owner_.on_chain_page(id, headers);
  sync_.on_headers(id, headers, now);
  poke();
}

void Tracker::on_sent(HolderId id, std::span<const ledger::Hash> blocks) {
  wire::List<const Entry*, decltype(wire::Describe::blocks)::static_capacity> entries;
  for (const ledger::Hash& block : blocks) {
    if (const Entry* entry = tree_.find(block)) entries.push_back(entry);
  }
  table_.on_sent(id, {entries.data(), entries.size()});
}

// It has answered about some block.
void Tracker::on_heard(HolderId id, Instant now) {
  if (table_.on_heard(id)) verdicts_.on_no_longer_mute(id);
  questions_.on_heard(id, now);
}

void Tracker::on_description(HolderId id, const wire::Description& description, Instant now) {
  if (!holders_.contains(id)) return;  // It has left the roster.
  on_heard(id, now);
  const bool held = description.held && description.info.header.hash() == description.block &&
                    plausible(description.info, tree_.params());
  const bool sought = held && sync_.on_description(id, description, now);
  poke();
  const Entry* entry = tree_.find(description.block);
  if (entry == nullptr) return;
  if (held && !table_.contains(*entry) && on_best_chain(*entry) &&
      standing_of(id, now) != Standing::discredited)
    verdicts_.on_described(id, entry->height);
  // A holder that has denied a block may answer again when it gets it.
  if (!sought && !table_.asked(*entry, id) && !table_.denied(*entry, id)) return;
  if (const Source* path = table_.asked(*entry, id) ? holders_.at(id).path(now) : nullptr) {
    window_.on_described(held ? description.info.body_bytes : 0, *path, now);
  }
  table_.on_answer(*entry, id, held);
  const bool believed = standing_of(id, now) != Standing::discredited || !may_give_up(*entry);
  if (!held || !believed || !table_.contains(*entry)) return;
  const bool last_resort = table_.rounds(*entry) > 1 || fetcher_.last_progress(entry->hash);
  if (is_relay(id) || last_resort || is_signed(description.info))
    fetch(id, *entry, description.info, {}, now);
}

// A new client owes all blocks from the first tip that it hears of, which this need not be.
void Tracker::on_manifest(wire::RelayId relay, const wire::BlockInfo& info, const SourcePtr& parent,
                          Instant now, uint32_t recipe_bytes) {
  if (best_tip_ == tree_.root() || !holders_.contains(relay)) return;
  const ledger::Hash hash = info.header.hash();
  sync_.add(relay, info.header, hash);
  const Entry* entry = tree_.find(hash);
  if (entry == nullptr) return;
  entry->work > best_tip_->work ? on_tip_known(*entry, now, relay) : want(*entry, relay);
  if (recipe_bytes > 0) return fetch(relay, *entry, info, {parent, 0, recipe_bytes}, now);
  if (fetchable(info) != nullptr)
    fetcher_.fetch_from_relay(info, hash, parent, {.segments = 0, .describer = relay},
                              urgent(*entry), now);
}

void Tracker::on_slice(wire::RelayId relay, const wire::BlockSlice& slice, Instant now) {
  Holder& holder = holders_.at(relay);
  on_heard(relay, now);
  if (slice.bytes.size() + slice.starts.size() * sizeof(ledger::Hash) > kFullSliceBytes)
    full_slice_at_ = now;
  time_answer(relay, holder.slices.expects(slice), now);
  for (const SliceReader::Body& body : holder.slices.read(slice)) {
    const Entry* entry = tree_.find(body.block);
    if (entry == nullptr || !table_.asked(*entry, relay)) continue;
    Bytes bytes;
    append_plain(bytes, entry->header);
    append(bytes, body.bytes);
    if (const Source* path = holder.path(now))
      window_.note(sizeof(wire::BlockSlice::Start) + body.bytes.size(), *path);
    table_.on_answer(*entry, relay, true);
    if (owner_.wants(*entry)) owner_.on_small_block(relay, *entry, std::move(bytes), now);
    if (!owner_.wants(*entry)) holder.sliced = now;
    poke();
  }
}

void Tracker::on_extent(const wire::Extent& extent, Instant asked, const wire::RosterPtr& roster) {
  extents_.on_word(extent, asked, roster);
  poke();
}

bool Tracker::needs_extents() const {
  return verdicts_.awaits_relays() || !reprieves_.resting().empty() ||
         std::ranges::any_of(table_.refused(), [&](const Entry* entry) {
           return may_give_up(*entry) ||
                  (entry->height < owner_.held_height() && on_best_chain(*entry));
         });
}

// A busy relay sends no block whole, and a download mends a loss with fewer bytes. But it needs
// questions of its own, of which a client on a lossy line has few. So that goes on asking
// while full slices come.
bool Tracker::asks_whole(const Entry& entry, Instant now) const {
  if (!window_.small()) return false;
  const uint32_t rounds = table_.rounds(entry);
  if (all_sides_) return is_old(entry) && rounds <= 2;
  if (rounds > 2 && now >= full_slice_at_ + kSilenceLimit) return false;
  const bool is_only_listed = entry.height > best_tip_->height;
  return is_old(entry) || (table_.size() > kCachedDepth && (rounds > 1 || is_only_listed));
}

void Tracker::ask(HolderId id, std::vector<ledger::Hash> blocks, Instant now) {
  const auto whole = std::ranges::stable_partition(blocks, [&](const ledger::Hash& block) {
    return !is_relay(id) || !asks_whole(*tree_.find(block), now);
  });
  questions_.describe(id, {blocks.begin(), whole.begin()}, now);
  questions_.describe(id, whole, now, true);
  if (!whole.empty()) window_.on_asked_whole(whole.size(), now);
  if (!all_sides_) return;
  // A relay can use nothing above a block that it lacks, and of a thousand some are lost again and
  // again. So it sends each repeat twice.
  const auto is_first = [&](const ledger::Hash& block) {
    return table_.rounds(*tree_.find(block)) < 2;
  };
  questions_.describe(id, std::ranges::stable_partition(whole, is_first), now, true);
}

State Tracker::state_of(const Entry& entry) const {
  if (!owner_.wants(entry)) return State::unwanted;
  if (owner_.has_arrived(entry)) return State::waiting;
  if (const auto found = downloads_.find(entry.hash); found != downloads_.end()) {
    return found->second.state;
  }
  return owner_.has_room_for(entry) ? State::lacking : State::waiting;
}

// Of a side block, which its tip never descends from, the relay must have had as much work.
bool Tracker::has_passed(HolderId relay, const Entry& entry) const {
  const Entry* tip = holders_.at(relay).tip;
  return tip != nullptr && tip->work >= entry.work &&
         (ledger::HeaderTree::ancestor(tip, entry.height) == &entry || !on_best_chain(entry));
}

Standing Tracker::standing_of(HolderId id, Instant now) const {
  const Holder& holder = holders_.at(id);
  if ((is_relay(id) && !holder.announced) || holder.path(now) == nullptr)
    return Standing::out_of_reach;
  const bool discredited = now < holder.discredited + kSilenceLimit &&
                           holder.last_delivery() + kSilenceLimit < holder.discredited;
  if (discredited) return Standing::discredited;
  return holder.trickles(now) ? Standing::trickling : Standing::in_reach;
}

Motion Tracker::motion_of(const Entry& entry) const {
  if (owner_.has_arrived(entry) || !owner_.has_room_for(entry)) return Motion::some;
  const auto found = downloads_.find(entry.hash);
  return found != downloads_.end() ? found->second.motion : Motion::none;
}

size_t Tracker::bytes_under_way(const Entry& entry) const {
  const auto found = downloads_.find(entry.hash);
  return found != downloads_.end() ? found->second.bytes : 0;
}

// First those whose tip descends from the block, then the nearest. A neighbour that has passed on
// nothing comes last: it may only have had nothing new to tell.
//
// A download draws on every relay, and one that lacks those bytes says so. Unless it is suspect,
// only a neighbour's answer can add to it, and that matters only if the relays bring nothing.
std::vector<BlockTable::Candidate> Tracker::candidates(const Entry& entry, Instant now) const {
  std::vector<std::tuple<bool, bool, Duration, HolderId>> ranked;
  const auto download = downloads_.find(entry.hash);
  const bool sound = download != downloads_.end() && !download->second.suspect;
  for (const auto& [id, holder] : holders_) {
    const Source* path = holder.announced || !is_relay(id) ? holder.path(now) : nullptr;
    if (path == nullptr) continue;
    if (sound && is_relay(id)) {
      if (download->second.moving) return {};
      continue;
    }
    ranked.emplace_back(!holder.announced,
                        ledger::HeaderTree::ancestor(holder.tip, entry.height) != &entry,
                        path->cost(now), id);
  }
  std::ranges::sort(ranked);
  std::vector<BlockTable::Candidate> candidates;
  candidates.reserve(ranked.size());
  for (const auto& [quiet, unlikely, cost, id] : ranked) {
    candidates.push_back({id, holders_.at(id).timeout(now)});
  }
  return candidates;
}

// A relay would never ask again, and a peer that has described a block may only be unable to read
// it.
bool Tracker::may_give_up(const Entry& entry) const {
  const auto has_it = [&](HolderId id) { return table_.described(entry, id); };
  if (all_sides_ && std::ranges::any_of(holders_ | std::views::keys, has_it)) return false;
  return entry.height + wire::kForkWindow <= best_tip_->height || owner_.is_optional(entry) ||
         pruning_of(entry).is_by_all();
}

bool Tracker::on_best_chain(const Entry& entry) const {
  return ledger::HeaderTree::ancestor(best_tip_, entry.height) == &entry;
}

bool Tracker::is_rival(const Entry& entry) const {
  return entry.height + wire::kForkWindow >= best_tip_->height && !on_best_chain(entry);
}

void Tracker::order_downloads() {
  // A block may come by another way. Its downloads would then only take the link and the budget.
  fetcher_.cancel_if([&](const Fetcher::Job& job) {
    const Entry* entry = job.offerer ? nullptr : tree_.find(job.download->hash());
    return entry != nullptr && !owner_.wants(*entry);
  });
  const bool starting = owner_.held_height() == tree_.root()->height;
  const auto rival = [&](const Fetcher::Job& job) {
    const Entry* entry = job.offerer ? nullptr : tree_.find(job.download->hash());
    return entry != nullptr && is_rival(*entry);
  };
  fetcher_.mark_old([&](const Fetcher::Job& job) {
    const Entry* entry = job.offerer ? nullptr : tree_.find(job.download->hash());
    return entry != nullptr && table_.lane_of(*entry).value_or(Lane::news) != Lane::news;
  });
  fetcher_.sort_by([&](const Fetcher::Job& job) {
    const Download& download = *job.download;
    if (starting && download.hash() == best_tip_->hash) return 0;
    if (download.unanswered() && download.contradicted()) return 8;
    // On a full link a new tip's requests are lost with all others, and it must not go behind them.
    if (download.unanswered() && !job.urgent) return 7;
    if (rival(job)) return 3;
    // Under overload each new tip would otherwise leave another block half done.
    if (!download.contradicted() && download.bytes_received() > download.info().body_bytes / 4)
      return 0;
    if (job.urgent) return 1;
    const Entry& entry = *tree_.find(download.hash());
    if (table_.lane_of(entry) == Lane::backlog) return is_old(entry) ? 6 : 5;
    return is_old(entry) ? 4 : 2;
  });
}

// Returns when the first of them will be forgotten, if it gets no further.
Instant Tracker::survey_downloads(Instant now) {
  Instant next = kNever;
  downloads_.clear();
  const auto gets_on = [&](const Fetcher::Job& job) {
    return now < job.download->last_headway() + Hearing::kLongestStep &&
           !job.download->goes_round();
  };
  const bool link_busy = std::ranges::any_of(fetcher_.jobs(), gets_on);
  // On a link that loses much, one download may starve while its relay supplies the others.
  std::bitset<wire::kMaxRelays> supplying;
  for (const Fetcher::Job& job : fetcher_.jobs()) {
    if (gets_on(job)) supplying |= job.describers;
  }
  std::bitset<wire::kMaxRelays> trickling;
  for (const auto& [id, holder] : holders_) {
    if (!is_relay(id)) break;
    trickling[id] = holder.trickles(now);
  }
  for (const Fetcher::Job& job : fetcher_.jobs()) {
    if (job.offerer) continue;
    const Download& download = *job.download;
    Survey& survey = downloads_[download.hash()];
    next = std::min(next, fetcher_.forgotten_at(job));
    if (job.old && job.describers.any() && (job.describers & ~trickling).none()) {
      survey.state = State::doubted;
      survey.suspect = true;
      continue;
    }
    if (now < download.excused_until()) {
      survey.state = State::waiting;
      next = std::min(next, now + kRetryLimit);
    }
    const bool excused = now < download.excused_until();
    if (gets_on(job) || (job.describers & supplying).any() || (excused && link_busy))
      survey.motion = Motion::some;
    if (excused) survey.motion = std::min(survey.motion, Motion::promised);
    // Neighbours tell of a tip unasked. The blocks below it may have been missed by thousands.
    const bool shared = !all_sides_ && !job.urgent && !job.old && !job.pushed &&
                        download.missing().bytes() > wire::kMaxRequestBytes;
    if (shared) survey.state = State::shared;
    if (download.in_doubt() && !job.pushed) survey.state = State::doubted;
    survey.suspect |= download.contradicted() || download.fault() != ledger::BodyFault::none;
    // One that stands still may be of a false description, and must not keep others from starting.
    if (now < download.last_progress() + kRetryLimit) {
      survey.bytes += download.contradicted() ? 0 : download.info().body_bytes;
      survey.moving |= download.bytes_received() > 0 && !download.in_doubt() && !shared;
    }
  }
  return next;
}

Instant Tracker::advance(Instant now, WallTime wall) {
  sync_.set_clock(wall);
  extents_.advance(now);
  const Verdicts::Outcome verdicts = verdicts_.advance(extents_.have_spoken(), now);
  if (verdicts.withdrawn) {
    owner_.on_verdicts_withdrawn(*verdicts.withdrawn, now);
    seek_again(reprieves_.wake_all());
  }
  seek_again(reprieves_.advance([this](const ledger::Hash& block) { return fate_of(block); }, now));
  const Instant next = now < due_ ? due_ : decide(now);
  return std::min({next, verdicts.next, reprieves_.due(), questions_.advance(now)});
}

Instant Tracker::decide(Instant now) {
  const Instant sync_due = sync_.advance(now);
  if (!all_sides_) order_downloads();
  const Instant old_from = table_.has_old_blocks() ? fetcher_.news_until() : kLongAgo;
  const bool news_only = now < old_from;
  const bool paced =
      !news_only && window_.small() && table_.lowest() != nullptr && is_old(*table_.lowest());
  if (paced && now < window_.free_at()) return due_ = std::min(sync_due, window_.free_at());
  const Instant idle_at = survey_downloads(now);
  const BlockTable::Decisions decisions =
      table_.advance(*this, {window_.blocks(), kMostSideBlocks, kMostActiveBytes, news_only}, now,
                     paced ? window_.batch() : SIZE_MAX);
  window_.on_lost(decisions.unanswered);
  due_ = std::min({sync_due, idle_at, decisions.next, news_only ? old_from : kNever});
  for (const auto& [id, blocks] : decisions.questions) ask(id, blocks, now);
  for (const HolderId id : decisions.defaulters) holders_.at(id).discredited = now;
  for (const BlockTable::Verdict& verdict : decisions.unavailable) give_up(verdict, now);
  return due_;
}

void Tracker::give_up(const BlockTable::Verdict& verdict, Instant now) {
  const Entry& entry = *verdict.entry;
  const bool gone = verdict.undenied_by.none();
  if (on_best_chain(entry) || (!gone && owner_.is_awaited(entry))) {
    verdicts_.on_given_up({entry.height, entry.height + 1},
                          {verdict.open_to.data(), verdict.open_to.size()}, now);
  }
  fetcher_.cancel_if(
      [&](const Fetcher::Job& job) { return !job.offerer && job.download->hash() == entry.hash; });
  // No outage explains a relay that answers here and sends nothing, while its peers do not hear it.
  const bool may_come = std::ranges::any_of(holders_ | std::views::keys, [&](HolderId id) {
    return is_relay(id) && verdict.undenied_by[id] &&
           (standing_of(id, now) == Standing::out_of_reach || running_relays()[id]);
  });
  if (!may_come || !owner_.is_awaited(entry) || reprieves_.has_run_out(entry, now)) {
    reprieves_.end(entry);
    owner_.on_unavailable(entry, gone);
  }
  if (!gone && owner_.is_awaited(entry)) reprieves_.grant(entry, now);
}

void Tracker::seek_again(std::span<const ledger::Hash> blocks) {
  for (const ledger::Hash& block : blocks) {
    if (const Entry* entry = tree_.find(block)) want(*entry);
  }
}

Reprieves::Fate Tracker::fate_of(const ledger::Hash& block) const {
  using enum Reprieves::Fate;
  const Entry* entry = tree_.find(block);
  if (entry == nullptr || !owner_.is_awaited(*entry)) return come;
  return pruning_of(*entry).is_by_all() ? denied : open;
}

}  // namespace tessera::transfer
