#include "transfer/tracking/block_table.h"

namespace tessera::transfer {
namespace {

// Blocks that are not under way, as nobody has them or there is no room, are looked past up to this
// many in each window. That bounds the cost of a pass,
constexpr size_t kMostPassed = 512;
// with this limit on the blocks whose windows are full: eight holders' rations of side headers.
constexpr size_t kMostSkipped = 16'384;
// So many scouts may be under way that no relay has denied. Any such is fetched ahead of its turn.
constexpr size_t kMostScouts = 2;

// After more failed downloads a block's backoff goes on across them. Otherwise a near liar would be
// asked again as fast as it answers.
constexpr uint32_t kQuickRestarts = 3;

// They take about 5 s, in which a server fetches what it is asked for.
constexpr uint32_t kRoundsOfStuck = 8;

// So many holders are asked about a shared block. With eight relays among them, and half of the
// rest away like the asker, one asker in 256 finds no neighbour.
constexpr size_t kMostSharers = 16;

constexpr std::array kLanes{BlockTable::Lane::news, BlockTable::Lane::missed,
                            BlockTable::Lane::backlog};

// Its download stood still while neighbours supplied others, as some do on a crowded line.
bool has_starved(const Testimony& block) {
  const auto stood_still = [](const auto& each) {
    const auto& [id, cell] = each;
    return !is_relay(id) && cell.word == Testimony::Word::described &&
           cell.futile >= Hearing::kLongestStep;
  };
  return block.waited < Hearing::kLongestStep && std::ranges::any_of(block.cells, stood_still);
}

}  // namespace

// How full each window is, as a pass goes up the table.
class BlockTable::Loads {
 public:
  enum class Room : uint8_t { none, no_bytes, enough };

  Loads(const Window& window, const boost::container::flat_map<HolderId, size_t>& sponsored)
      : window_(window) {
    for (const auto& [id, rows] : sponsored) loads_[id].rows_left = rows;
  }

  void begin_lane() {
    for (auto& [id, load] : loads_) load = {.rows_left = load.rows_left};
    best_chain_ = {};
    skipped_ = 0;
  }
  bool all_full() const {
    const auto has_room = [&](const auto& load) {
      return load.second.rows_left > 0 && is_open(load.second);
    };
    return skipped_ >= kMostSkipped ||
           (!is_open(best_chain_) && std::ranges::none_of(loads_, has_room));
  }
  bool has_room_on_best_chain() const { return is_open(best_chain_); }
  bool is_full_of_refusals() const { return best_chain_.passed >= kMostPassed; }
  // To be called once for each row, in order.
  Room reach(const Row& row, bool on_best_chain) {
    Room room = Room::none;
    for_each(row, on_best_chain, [&](Load& load) {
      --load.rows_left;
      if (!is_open(load) || (!on_best_chain && load.side_blocks >= window_.side_blocks)) return;
      room = std::max(room, load.bytes < window_.bytes ? Room::enough : Room::no_bytes);
    });
    skipped_ += room == Room::none ? 1 : 0;
    return room;
  }
  void charge(const Row& row, bool on_best_chain, bool under_way, size_t bytes) {
    for_each(row, on_best_chain, [&](Load& load) {
      ++(under_way ? load.blocks : load.passed);
      load.side_blocks += under_way && !on_best_chain ? 1 : 0;
      load.bytes += bytes;
    });
  }

 private:
  struct Load {
    size_t rows_left = SIZE_MAX;
    size_t blocks = 0;
    size_t side_blocks = 0;
    size_t bytes = 0;
    size_t passed = 0;
  };

  bool is_open(const Load& load) const {
    return load.blocks < window_.blocks && load.passed < kMostPassed;
  }
  void for_each(const Row& row, bool on_best_chain, const auto& act) {
    for (const HolderId sponsor : row.sponsors) act(loads_.at(sponsor));
    if (on_best_chain) act(best_chain_);
  }

  Window window_;
  boost::container::flat_map<HolderId, Load> loads_;
  Load best_chain_;
  size_t skipped_ = 0;
};

bool BlockTable::Row::is_long_denied() const {
  const auto has_denied = [](const auto& cell) { return cell.second.word == Word::denied; };
  return !fetching && retry.times() >= kRoundsOfStuck &&
         std::ranges::any_of(said.cells, has_denied);
}

BlockTable::Rows::iterator BlockTable::erase(Rows::iterator it) {
  for (const HolderId sponsor : it->second.sponsors) --sponsored_[sponsor];
  return rows_.erase(it);
}

void BlockTable::on_removed(HolderId id) {
  hearing_.on_removed(id);
  sponsored_.erase(id);
  for (auto& [place, row] : rows_) {
    row.said.cells.erase(id);
    const auto sponsor = std::ranges::find(row.sponsors, id);
    if (sponsor != row.sponsors.end()) row.sponsors.erase(sponsor);
    if (row.sponsors.empty()) want(*row.entry, kDeparted);
  }
}

bool BlockTable::want(const ledger::Entry& entry, HolderId sponsor, Lane lane) {
  Row* row = find(entry);
  if (row == nullptr) row = &(rows_[{lane, entry.height, entry.hash}] = {&entry, lane});
  if (std::ranges::count(row->sponsors, sponsor) > 0) return false;
  row->sponsors.push_back(sponsor);
  ++sponsored_[sponsor];
  return true;
}

const BlockTable::Row* BlockTable::find(const ledger::Entry& entry) const {
  for (const Lane lane : kLanes) {
    const auto row = rows_.find({lane, entry.height, entry.hash});
    if (row != rows_.end()) return &row->second;
  }
  return nullptr;
}

std::optional<BlockTable::Lane> BlockTable::lane_of(const ledger::Entry& entry) const {
  const Row* row = find(entry);
  return row != nullptr ? std::optional(row->lane) : std::nullopt;
}

const ledger::Entry* BlockTable::lowest() const {
  const ledger::Entry* lowest = nullptr;
  for (const Lane lane : kLanes) {
    const auto row = rows_.lower_bound({lane, 0, {}});
    if (row != rows_.end() && (lowest == nullptr || row->second.entry->height < lowest->height))
      lowest = row->second.entry;
  }
  return lowest;
}

std::vector<const ledger::Entry*> BlockTable::refused() const {
  std::vector<const ledger::Entry*> entries;
  for (const Lane lane : kLanes) {
    const auto lowest = rows_.lower_bound({lane, 0, {}});
    if (lowest == rows_.end()) break;
    const Row& row = lowest->second;
    if (row.is_long_denied() || row.said.pruning.by.any()) entries.push_back(row.entry);
  }
  return entries;
}

bool BlockTable::asked(const ledger::Entry& entry, HolderId id) const {
  const Row* row = find(entry);
  if (row == nullptr) return false;
  const auto cell = row->said.cells.find(id);
  return cell != row->said.cells.end() && cell->second.awaited;
}

bool BlockTable::said(const ledger::Entry& entry, HolderId id, Word word) const {
  const Row* row = find(entry);
  return row != nullptr && row->said.word_of(id) == word;
}

void BlockTable::on_listed(const ledger::Entry& entry, HolderId id) {
  Row* row = find(entry);
  if (row != nullptr && row->said.word_of(id) != Word::described)
    row->said.cells[id].word = Word::listed;
}

void BlockTable::on_sent(HolderId id, std::span<const ledger::Entry* const> entries) {
  hearing_.on_sent(id);
  for (const ledger::Entry* entry : entries) {
    if (Row* row = find(*entry)) row->said.on_sent(id);
  }
}

bool BlockTable::on_heard(HolderId id) {
  const bool was_mute = hearing_.is_mute(id);
  hearing_.on_heard(id);
  return was_mute;
}

void BlockTable::on_answer(const ledger::Entry& entry, HolderId id, bool held) {
  Row* row = find(entry);
  if (row == nullptr) return;
  const bool news = hearing_.on_answer(id, row->said, held);
  // A round that all have denied is over.
  const auto awaited = [](const auto& each) { return each.second.awaited; };
  if (news && !held && !row->fetching && std::ranges::none_of(row->said.cells, awaited))
    row->retry = {};
}

bool BlockTable::nobody_has(Row& row, State state, const Owner& owner) {
  Hearing::Facts facts{
      .lacking = state == State::lacking,
      .motion = owner.motion_of(*row.entry),
      .believes_neighbours = row.failures <= kQuickRestarts,
      .at_stake = owner.may_give_up(*row.entry),
      .running = owner.running_relays(),
      .has_passed = [&](HolderId relay) { return owner.has_passed(relay, *row.entry); }};
  if (!facts.lacking && facts.motion == Motion::some &&
      !hearing_.on_motion(row.said, facts.believes_neighbours))
    facts.motion = Motion::none;
  hearing_.time(row.said, facts);
  return hearing_.nobody_has(row.said, facts);
}

void BlockTable::give_up(const Row& row, Decisions& decisions, Instant now) {
  if (now >= scout_.until) scout_ = {};
  if (row.entry->height % kMostPassed == 0 && row.entry->height > scout_.height)
    scout_ = {row.entry->height, row.said.waited};
  scout_.until = now + Hearing::kPatience * kSilenceLimit;
  Verdict& verdict = decisions.unavailable.emplace_back(row.entry);
  for (const HolderId relay : hearing_.relays()) {
    if (!row.said.says_no_more(relay) && !row.said.pruning.by[relay])
      verdict.open_to.push_back(relay);
    const Word word = row.said.word_of(relay);
    verdict.undenied_by[relay] =
        word == Word::described || (word != Word::denied && !row.said.pruning.by[relay]);
  }
  if (!hearing_.all_relays_deny(row.said)) verdict.open_to.push_back(Verdicts::kNeighbours);
  for (const auto& [id, cell] : row.said.cells) {
    if (cell.word == Word::described && cell.futile >= kSilenceLimit)
      decisions.defaulters.push_back(id);
  }
}

void BlockTable::ask(Row& row, HolderId id, const Owner& owner, Decisions& decisions) {
  row.said.on_asked(id, is_relay(id) && owner.has_passed(id, *row.entry));
  decisions.questions[id].push_back(row.entry->hash);
}

void BlockTable::begin_round(Row& row, const Owner& owner, Decisions& decisions, Instant now) {
  const auto silent = [](const auto& cell) { return cell.second.awaited; };
  if (!row.fetching && row.width <= kWidening && std::ranges::any_of(row.said.cells, silent))
    ++decisions.unanswered;
  std::vector<Candidate> candidates = owner.candidates(*row.entry, now);
  std::ranges::stable_sort(candidates, {},
                           [&](const Candidate& one) { return row.said.word_of(one.id); });
  // A relay that is slower than a round would cost a few of those, at each hop of a chain.
  const auto quick = std::ranges::find_if(
      candidates, [](const Candidate& one) { return one.timeout <= kRetryLimit; });
  size_t count = std::min<size_t>(row.width, candidates.size());
  if (quick != candidates.end() && std::cmp_greater_equal(quick - candidates.begin(), count))
    std::swap(candidates[count++], *quick);
  candidates.resize(count);
  for (const Candidate& candidate : candidates) ask(row, candidate.id, owner, decisions);
  row.retry.on_asked(now);
  row.timeout = candidates.empty() ? kRetryLimit : candidates.front().timeout;
  if (candidates.empty()) return;
  ++decisions.asked;
  row.width = std::max(row.width, kWidening * static_cast<uint32_t>(candidates.size()));
}

Instant BlockTable::advance(Row& row, State state, const Owner& owner, Decisions& decisions,
                            Instant now) {
  const bool fetching = state != State::lacking;
  if (std::exchange(row.fetching, fetching) != fetching) {
    row.failures += fetching || has_starved(row.said) ? 0 : 1;
    if (row.failures <= kQuickRestarts) row.retry = {};
    if (fetching) row.retry.on_asked(now);
  }
  if (state == State::shared) {
    for (const Candidate& candidate : owner.candidates(*row.entry, now)) {
      if (row.said.cells.size() >= kMostSharers) break;
      if (!row.said.cells.contains(candidate.id)) ask(row, candidate.id, owner, decisions);
    }
  }
  const auto due = [&] {
    if (fetching && state != State::doubted) return row.retry.recheck_at();
    return row.retry.retransmit_at(fetching ? kRetryLimit : row.timeout);
  };
  if (now >= due()) begin_round(row, owner, decisions, now);
  return due();
}

// Returns the next row.
BlockTable::Rows::iterator BlockTable::visit(Rows::iterator it, Loads& loads, const Owner& owner,
                                             Decisions& decisions, Instant now) {
  Row& row = it->second;
  const bool on_best_chain = owner.on_best_chain(*row.entry);
  const Loads::Room room = loads.reach(row, on_best_chain);
  if (room == Loads::Room::none) return ++it;
  row.pass = pass_;
  State state = owner.state_of(*row.entry);
  row.said.pruning = owner.pruning_of(*row.entry);
  const bool refused = state != State::unwanted && row.said.denied_by_a_relay();
  if (state == State::unwanted) hearing_.on_arrived(row.said);
  // Without room nothing is asked, so nobody can be to blame.
  const bool crowded = state == State::lacking && room == Loads::Room::no_bytes;
  if (crowded) state = State::waiting;
  if (!row.said.timed && on_best_chain && row.entry->height < scout_.height && now < scout_.until)
    row.said.waited = scout_.waited;
  const bool denied = refused && !crowded && nobody_has(row, state, owner);
  const bool gone = denied && row.said.is_no_more() && owner.may_give_up(*row.entry);
  if (gone) give_up(row, decisions, now);
  const bool in_the_way =
      denied && state == State::lacking && rows_.size() > kMostPassed && owner.is_rival(*row.entry);
  if (gone || in_the_way || state == State::unwanted) return erase(it);
  const bool waiting = state == State::waiting;
  const bool passed = waiting || (state == State::lacking && refused);
  loads.charge(row, on_best_chain, !passed, owner.bytes_under_way(*row.entry));
  const Instant next = waiting ? now + kRetryLimit : advance(row, state, owner, decisions, now);
  decisions.next = std::min(decisions.next, next);
  return ++it;
}

void BlockTable::visit_scouts(Lane lane, ledger::Height above, const Owner& owner,
                              Decisions& decisions, Instant now) {
  Loads loads({kMostScouts}, sponsored_);
  for (ledger::Height height = above - above % kMostPassed; !loads.all_full();) {
    const auto it = rows_.lower_bound({lane, height += kMostPassed, {}});
    if (it == rows_.end() || it->second.lane != lane) return;
    if (it->second.entry->height == height) visit(it, loads, owner, decisions, now);
  }
}

void BlockTable::visit_from_top(Lane lane, const Window& window, const Owner& owner,
                                Decisions& decisions, Instant now) {
  const auto lowest = rows_.lower_bound({lane, 0, {}});
  if (lowest == rows_.end() || lowest->second.lane != lane || !lowest->second.is_stuck()) return;
  Loads loads(window, sponsored_);
  for (Place place{lane, UINT32_MAX, {}}; loads.has_room_on_best_chain();) {
    const auto it = std::prev(rows_.lower_bound(place));
    if (it == lowest) return;
    place = it->first;
    if (it->second.pass != pass_ && owner.on_best_chain(*it->second.entry))
      visit(it, loads, owner, decisions, now);
  }
}

BlockTable::Decisions BlockTable::advance(const Owner& owner, const Window& window, Instant now,
                                          size_t batch) {
  // Neighbours matter only to a block that a relay denies, and to look at all of them is costly.
  const bool plain =
      rows_.empty() || (rows_.size() == 1 && !rows_.begin()->second.said.denied_by_a_relay());
  hearing_.advance(
      [&](HolderId id) {
        return plain && !is_relay(id) ? Standing::in_reach : owner.standing_of(id, now);
      },
      now);
  ++pass_;
  Decisions decisions;
  Loads loads(window, sponsored_);
  for (const Lane lane : kLanes) {
    if (window.news_only && lane != Lane::news) break;
    loads.begin_lane();
    ledger::Height last = 0;
    auto it = rows_.lower_bound({lane, 0, {}});
    while (it != rows_.end() && it->second.lane == lane && !loads.all_full()) {
      if (decisions.asked >= batch) {
        decisions.next = now;
        return decisions;
      }
      if (!loads.is_full_of_refusals()) last = it->second.entry->height;
      it = visit(it, loads, owner, decisions, now);
    }
    if (lane != Lane::news && loads.is_full_of_refusals())
      visit_scouts(lane, last, owner, decisions, now);
    if (lane != Lane::news) visit_from_top(lane, window, owner, decisions, now);
  }
  return decisions;
}

bool BlockTable::has_rival(const Owner& owner) const {
  for (const auto& [place, row] : rows_) {
    if (row.lane != Lane::news) break;
    if (owner.is_rival(*row.entry)) return true;
  }
  return false;
}

}  // namespace tessera::transfer
