// Drives a BlockTable and a slow, obvious model of it with the same script, and requires the same
// decisions of both. The unit test draws scripts at random, and the fuzzer evolves them.
#pragma once

#include <set>

#include "transfer/tracking/block_table.h"

namespace tessera::transfer {

class TableModel final : BlockTable::Owner {
 public:
  TableModel() {
    for (uint8_t i = 0; i < kBlocks; ++i) {
      blocks_[i].entry.height = i / 2;
      blocks_[i].entry.hash.bytes.fill(i);
    }
    for (const HolderId id : kIds) table_.on_added(id);
  }

  // Returns false at the first difference.
  bool run(ByteView bytes) {
    for (Reader script(bytes); !script.rest().empty();) {
      const auto command = script.get<uint8_t>();
      const auto argument = script.get<uint8_t>();
      Block& block = blocks_[argument % kBlocks];
      const size_t holder = argument / kBlocks % kIds.size();
      if (!step(command, argument, block, holder)) return false;
    }
    return true;
  }

  size_t questions = 0;
  size_t given_up = 0;

 private:
  using Lane = BlockTable::Lane;
  using State = BlockTable::State;
  static constexpr size_t kBlocks = 6;
  static constexpr size_t kRelays = 3;
  static constexpr std::array<HolderId, 7> kIds{0, 1, 2, 64, 65, 66, 1000};
  // Windows, beside those of the holders.
  static constexpr size_t kDeparted = kIds.size();
  static constexpr size_t kBestChain = kDeparted + 1;
  enum class Said : uint8_t { listed, nothing, no, yes };

  struct Memory {
    std::vector<Said> said = std::vector(kIds.size(), Said::nothing);
    std::set<size_t> awaited;
    std::set<size_t> sponsors;
    std::vector<Instant> rounds;  // since it last began to wait afresh
    std::set<size_t> passed;      // when they were last asked
    std::array<Duration, kIds.size()> futile{};
    std::array<size_t, kIds.size()> ignored{};
    Duration waited{};
    size_t failures = 0;
    std::optional<Duration> timed;
    Lane lane = Lane::news;
    size_t most_asked = 0;
    Duration timeout{};
    bool fetching = false;

    bool denied() const { return std::count(said.begin(), said.begin() + kRelays, Said::no) > 0; }
    bool all_deny() const {
      return std::count(said.begin(), said.begin() + kRelays, Said::no) == kRelays;
    }
    bool no_more(size_t relay) const { return said[relay] == Said::no && passed.contains(relay); }
    bool stuck() const {
      return !fetching && rounds.size() >= 8 && !denied() && std::ranges::count(said, Said::no) > 0;
    }
    bool starved() const {
      for (size_t holder = kRelays; holder < kIds.size(); ++holder) {
        if (said[holder] == Said::yes && futile[holder] >= Hearing::kLongestStep)
          return waited < Hearing::kLongestStep;
      }
      return false;
    }
  };
  struct Conduct {
    std::optional<Duration> away_since;
    std::vector<Duration> unanswered;  // when each datagram left
    size_t answers = 0;
    size_t repeats = 0;
    std::optional<Duration> supplied;
  };
  struct Block {
    ledger::Entry entry;
    State state = State::lacking;
    Motion motion = Motion::none;
    std::optional<Memory> wanted;
  };

  bool step(uint8_t command, uint8_t argument, Block& block, size_t holder) {
    const Lane lane = command / 16 < 3 ? static_cast<Lane>(command / 16) : Lane::news;
    switch (command % 16) {
      case 0:
      case 1:
        if (!block.wanted) block.wanted = Memory{.lane = lane};
        return table_.want(block.entry, kIds[holder], lane) ==
               block.wanted->sponsors.insert(holder).second;
      case 2:
        block.state = command / 16 < 5 ? static_cast<State>(command / 16) : State::lacking;
        block.motion = static_cast<Motion>(holder % 3);
        return true;
      case 3:
        (command < 64 ? discredited_ : command < 112 ? lagging_ : usable_) ^= 1U << holder;
        if (command < 32) running_ ^= 1U << holder;
        return true;
      case 4:
        table_.on_listed(block.entry, kIds[holder]);
        if (block.wanted && block.wanted->said[holder] != Said::yes)
          block.wanted->said[holder] = Said::listed;
        return true;
      case 5:
        if (holder >= kRelays && command < 64) remove(holder);
        if (command >= 64) send(block, holder, command < 128 ? 1 : Hearing::kMostIgnored - 1);
        return true;
      case 6:
      case 7:
      case 8:
      case 9:
        return answer(block, holder, command < 48);
      case 10:
        now_ += argument * argument * 100us;
        return true;
      default:
        now_ += argument * 1ms;
        return advance({1U + command / 32, 1U + argument % 3, 1U + argument / 3 % 8});
    }
  }

  void remove(size_t holder) {
    table_.on_removed(kIds[holder]);
    table_.on_added(kIds[holder]);
    conduct_[holder] = {};
    for (Block& block : blocks_) {
      if (!block.wanted) continue;
      block.wanted->said[holder] = Said::nothing;
      block.wanted->awaited.erase(holder);
      block.wanted->futile[holder] = {};
      block.wanted->ignored[holder] = 0;
      block.wanted->sponsors.erase(holder);
      if (block.wanted->sponsors.empty()) block.wanted->sponsors = {kDeparted};
    }
  }

  void send(Block& block, size_t holder, size_t times) {
    for (; times > 0; --times) {
      table_.on_sent(kIds[holder], std::array<const ledger::Entry*, 1>{&block.entry});
      conduct_[holder].unanswered.push_back(listened_);
      if (!block.wanted || !block.wanted->awaited.contains(holder)) continue;
      ++block.wanted->ignored[holder];
    }
  }

  bool lossy(size_t holder) const {
    return 3 * conduct_[holder].repeats > conduct_[holder].answers;
  }
  bool mute(size_t holder, size_t times) const {
    const std::vector<Duration>& sent = conduct_[holder].unanswered;
    return sent.size() >= times && listened_ >= sent.front() + kSilenceLimit;
  }

  bool answer(Block& block, size_t holder, bool held) {
    const bool awaited = block.wanted && block.wanted->awaited.contains(holder);
    if (table_.asked(block.entry, kIds[holder]) != awaited) return false;
    if (table_.on_heard(kIds[holder]) != mute(holder, Hearing::kMostIgnored)) return false;
    table_.on_answer(block.entry, kIds[holder], held);
    conduct_[holder].unanswered.clear();
    heard_ |= holder < kRelays;
    if (!block.wanted) return true;
    Memory& memory = *block.wanted;
    const bool first = memory.said[holder] != Said::yes && memory.said[holder] != Said::no;
    if (first || (holder >= kRelays && memory.said[holder] == Said::no)) memory.futile[holder] = {};
    if (holder >= kRelays && !held) memory.futile[holder] = memory.waited;
    conduct_[holder].repeats += std::max<size_t>(memory.ignored[holder], 1) - 1;
    conduct_[holder].answers += std::min<size_t>(memory.ignored[holder], 1);
    memory.ignored[holder] = 0;
    memory.said[holder] = held ? Said::yes : Said::no;
    memory.awaited.erase(holder);
    if (first && !held && !memory.fetching && memory.awaited.empty()) memory.rounds.clear();
    return true;
  }

  void note_supply(const Memory& memory) {
    for (size_t holder = 0; holder < kIds.size() && memory.denied(); ++holder) {
      if (memory.said[holder] != Said::yes) continue;
      if (holder >= kRelays) supplied_ = listened_;
      if (holder < kRelays && standing_of(kIds[holder], now_) == Standing::in_reach)
        conduct_[holder].supplied = listened_;
    }
  }

  bool credit() const { return unproven_ < Hearing::kCredit; }
  static bool comes_from_neighbours(const Block& block) {
    return block.state != State::lacking && block.motion == Motion::some &&
           std::ranges::count(block.wanted->said | std::views::take(kRelays), Said::yes) == 0;
  }
  bool gets_on(const Block& block) const {
    return block.motion == Motion::some && (credit() || !comes_from_neighbours(block));
  }

  void time_holders(Block& block) {
    Memory& memory = *block.wanted;
    const bool lacking = block.state == State::lacking;
    if (comes_from_neighbours(block)) {
      unproven_ += std::min(listened_ - sending_at_, Hearing::kLongestStep);
      sending_at_ = listened_;
    }
    if (!lacking && gets_on(block) && memory.failures <= 3) note_supply(memory);
    const Duration before = memory.timed.value_or(listened_);
    const Duration step = std::min(listened_ - before, Hearing::kLongestStep);
    memory.timed = listened_;
    memory.waited += step;
    if (supplied_ >= before) memory.waited = {};
    for (size_t holder = 0; holder < kIds.size(); ++holder) {
      Duration& futile = memory.futile[holder];
      const bool awaited = memory.awaited.contains(holder);
      if (memory.said[holder] == Said::no) {
        if (holder >= kRelays && supplied_ >= before) futile = {};
      } else if (memory.said[holder] != Said::yes) {
        if (awaited && usable(holder)) futile += step;
      } else if (gets_on(block)) {
        futile = {};
      } else if (!(lacking && awaited) && (holder >= kRelays || usable(holder))) {
        futile += block.motion == Motion::promised || lossy(holder) || memory.ignored[holder] > 1
                      ? step / Hearing::kPatience
                      : step;
      }
    }
  }

  bool may_have(const Block& block, size_t holder) const {
    const Memory& memory = *block.wanted;
    const bool neighbour = holder >= kRelays;
    const bool runs = !neighbour && (running_ >> holder & 1) != 0;
    const int patience = runs || lossy(0) || lossy(1) || lossy(2) ? Hearing::kPatience : 1;
    const bool only_stock = neighbour && memory.all_deny();
    const bool lapsed = memory.futile[holder] >= kSilenceLimit;
    if (!usable(holder) &&
        (only_stock || listened_ >= *conduct_[holder].away_since + patience * kSilenceLimit))
      return false;
    const uint32_t its_patience = lossy(holder) ? Hearing::kPatience : 1;
    const std::optional<Duration> supplied = conduct_[holder].supplied;
    if (memory.said[holder] != Said::no && supplied &&
        listened_ < *supplied + its_patience * kSilenceLimit)
      return true;
    const uint32_t most = its_patience * Hearing::kMostIgnored;
    if (memory.said[holder] == Said::yes || memory.said[holder] == Said::no) {
      if (memory.ignored[holder] >= most) return false;
      if (memory.awaited.contains(holder) && mute(holder, most)) return false;
    }
    if (memory.said[holder] == Said::yes) {
      return !lapsed && standing_of(kIds[holder], now_) != Standing::discredited &&
             !(neighbour && (memory.failures > 3 || !credit()));
    }
    if (memory.said[holder] == Said::no) {
      return neighbour ? !only_stock && !lapsed
                       : !memory.no_more(holder) && has_passed(kIds[holder], block.entry);
    }
    const size_t enough = only_stock ? Hearing::kMostIgnoredOfStock : most;
    return !(lapsed && memory.ignored[holder] >= enough) &&
           !(memory.futile[holder] >= Hearing::kLongestStep && mute(holder, enough));
  }

  std::optional<BlockTable::Verdict> verdict_on(const Block& block) const {
    if (block.state != State::lacking && gets_on(block)) return std::nullopt;
    BlockTable::Verdict verdict{&block.entry};
    for (size_t holder = 0; holder < kIds.size(); ++holder) {
      if (may_have(block, holder)) return std::nullopt;
      const Duration wait =
          ((running_ >> holder & 1) != 0 ? Hearing::kPatience : 1) * kSilenceLimit;
      if (holder < kRelays && block.wanted->said[holder] != Said::no && credit() &&
          block.wanted->waited < wait)
        return std::nullopt;
      if (holder < kRelays && !block.wanted->no_more(holder))
        verdict.open_to.push_back(kIds[holder]);
      if (holder < kRelays) verdict.undenied_by[holder] = block.wanted->said[holder] != Said::no;
    }
    if (verdict.open_to.size() == kRelays || !may_give_up(block.entry)) return std::nullopt;
    if (!block.wanted->all_deny()) verdict.open_to.push_back(Verdicts::kNeighbours);
    return verdict;
  }

  static Instant next_round(const Block& block) {
    const Memory& memory = *block.wanted;
    if (memory.rounds.empty()) return kLongAgo;
    const Duration open = memory.rounds.back() - memory.rounds.front();
    if (block.state == State::lacking) {
      return memory.rounds.back() + std::min(std::max(open, memory.timeout), kRetryLimit);
    }
    if (block.state == State::doubted) return memory.rounds.back() + kRetryLimit;
    return memory.rounds.back() + std::clamp(open, kRetryLimit, kSilenceLimit);
  }

  void ask(Block& block, BlockTable::Decisions& decisions) {
    Memory& memory = *block.wanted;
    std::vector<size_t> chosen;
    std::vector<size_t> left_out;
    for (const Said said : {Said::listed, Said::nothing, Said::no, Said::yes}) {
      for (size_t holder = 0; holder < kIds.size(); ++holder) {
        const bool room = chosen.size() < std::max<size_t>(1, 3 * memory.most_asked);
        if (usable(holder) && memory.said[holder] == said)
          (room ? chosen : left_out).push_back(holder);
      }
    }
    const auto is_quick = [](size_t holder) { return timeout_of(holder) <= kRetryLimit; };
    const auto quick = std::ranges::find_if(left_out, is_quick);
    if (quick != left_out.end() && std::ranges::none_of(chosen, is_quick)) chosen.push_back(*quick);
    memory.rounds.push_back(now_);
    memory.timeout = chosen.empty() ? kRetryLimit : timeout_of(chosen.front());
    memory.most_asked = std::max(memory.most_asked, chosen.size());
    for (const size_t holder : chosen) {
      const bool passed = holder < kRelays && has_passed(kIds[holder], block.entry);
      if (passed && memory.said[holder] == Said::no && !memory.passed.contains(holder)) {
        memory.said[holder] = Said::nothing;
        memory.futile[holder] = {};
        memory.ignored[holder] = 0;
      }
      memory.passed.erase(holder);
      if (passed) memory.passed.insert(holder);
      memory.awaited.insert(holder);
      decisions.questions[kIds[holder]].push_back(block.entry.hash);
      ++questions;
    }
  }

  std::set<size_t> windows_of(const Block& block) const {
    std::set<size_t> windows = block.wanted->sponsors;
    if (on_best_chain(block.entry)) windows.insert(kBestChain);
    return windows;
  }

  // What the block counts as, after those that are under way; nothing if no window has room.
  std::optional<State> state_in_pass(const Block& block, const BlockTable::Window& limit,
                                     const std::vector<const Block*>& under_way) const {
    std::optional<State> state;
    for (const size_t window : windows_of(block)) {
      BlockTable::Window used{0, 0, 0};
      for (const Block* other : under_way) {
        if (!windows_of(*other).contains(window)) continue;
        ++used.blocks;
        used.side_blocks += on_best_chain(other->entry) ? 0 : 1;
        used.bytes += bytes_under_way(other->entry);
      }
      if (used.blocks >= limit.blocks) continue;
      if (!on_best_chain(block.entry) && used.side_blocks >= limit.side_blocks) continue;
      if (used.bytes < limit.bytes || block.state != State::lacking) return block.state;
      state = State::waiting;
    }
    return state;
  }

  void advance(Lane lane, const BlockTable::Window& window, BlockTable::Decisions& expected) {
    const auto is_in_lane = [&](const Block& block) {
      return block.wanted && block.wanted->lane == lane;
    };
    std::vector<Block*> order;
    for (Block& block : blocks_) {
      if (is_in_lane(block)) order.push_back(&block);
    }
    order = pass(order, window, expected);
    const auto lowest = std::ranges::find_if(blocks_, is_in_lane);
    if (lane == Lane::news || lowest == blocks_.end() || !lowest->wanted->stuck()) return;
    std::erase_if(order, [&](const Block* block) { return !on_best_chain(block->entry); });
    std::ranges::reverse(order);
    pass(order, window, expected);
  }

  // Returns those that had no room.
  std::vector<Block*> pass(const std::vector<Block*>& order, const BlockTable::Window& window,
                           BlockTable::Decisions& expected) {
    std::vector<const Block*> under_way;
    std::vector<Block*> left;
    for (Block* each : order) {
      Block& block = *each;
      const auto state = state_in_pass(block, window, under_way);
      if (!state) {
        left.push_back(each);
        continue;
      }
      Memory& memory = *block.wanted;
      const bool judged = state == block.state && state != State::unwanted && memory.denied();
      if (judged) time_holders(block);
      if (const auto verdict = judged ? verdict_on(block) : std::nullopt) {
        expected.unavailable.push_back(*verdict);
        block.wanted.reset();
        ++given_up;
      } else if (block.state == State::unwanted) {
        if (memory.denied()) unproven_ = {};
        note_supply(memory);
        block.wanted.reset();
      } else if (state == State::waiting) {
        expected.next = std::min(expected.next, now_ + kRetryLimit);
      } else {
        const bool fetching = block.state != State::lacking;
        if (fetching || !memory.denied()) under_way.push_back(&block);
        if (memory.fetching && !fetching && !memory.starved()) ++memory.failures;
        if (fetching != memory.fetching && memory.failures <= 3) memory.rounds.clear();
        if (fetching && !memory.fetching) memory.rounds.push_back(now_);
        memory.fetching = fetching;
        if (now_ >= next_round(block)) ask(block, expected);
        expected.next = std::min(expected.next, next_round(block));
      }
    }
    return left;
  }

  bool advance(const BlockTable::Window& window) {
    if (listened_ > sending_at_ + 1min || !last_heard_ || now_ > *last_heard_ + 1min)
      unproven_ = {};
    if (std::exchange(heard_, false)) {
      const Duration pause = last_heard_ ? now_ - *last_heard_ : 1h;
      listened_ += std::min(pause, Hearing::kLongestStep);
      last_heard_ = now_;
    }
    for (size_t holder = 0; holder < kIds.size(); ++holder) {
      std::optional<Duration>& since = conduct_[holder].away_since;
      since = usable(holder) ? std::nullopt : std::optional(since.value_or(listened_));
    }
    BlockTable::Decisions expected;
    for (const Lane lane : {Lane::news, Lane::missed, Lane::backlog})
      advance(lane, window, expected);
    const BlockTable::Decisions actual = table_.advance(*this, window, now_);
    return actual.questions == expected.questions && actual.unavailable == expected.unavailable &&
           actual.next == expected.next && actual.next > now_;
  }

  bool usable(size_t holder) const { return (usable_ >> holder & 1) != 0; }
  static Duration timeout_of(size_t holder) { return 40ms * (1 + holder * holder); }
  State state_of(const ledger::Entry& entry) const override {
    return blocks_[entry.hash.bytes[0]].state;
  }
  bool on_best_chain(const ledger::Entry& entry) const override {
    return entry.hash.bytes[0] % 2 == 1;
  }
  size_t bytes_under_way(const ledger::Entry& entry) const override {
    return state_of(entry) == State::fetching ? 2 : 0;
  }
  Standing standing_of(HolderId id, Instant /*now*/) const override {
    const auto holder = std::ranges::find(kIds, id) - kIds.begin();
    if (!usable(holder)) return Standing::out_of_reach;
    return (discredited_ >> holder & 1) != 0 ? Standing::discredited : Standing::in_reach;
  }
  bool has_passed(HolderId relay, const ledger::Entry& /*entry*/) const override {
    return (lagging_ >> relay & 1) == 0;
  }
  RelaySet running_relays() const override { return running_; }
  Motion motion_of(const ledger::Entry& entry) const override {
    return blocks_[entry.hash.bytes[0]].motion;
  }
  bool may_give_up(const ledger::Entry& entry) const override { return entry.height < 2; }
  std::vector<BlockTable::Candidate> candidates(const ledger::Entry& /*entry*/,
                                                Instant /*now*/) const override {
    std::vector<BlockTable::Candidate> all;
    for (size_t holder = 0; holder < kIds.size(); ++holder) {
      if (usable(holder)) all.push_back({kIds[holder], timeout_of(holder)});
    }
    return all;
  }

  BlockTable table_;
  std::array<Block, kBlocks> blocks_;
  std::array<Conduct, kIds.size()> conduct_;
  std::optional<Duration> supplied_;
  Duration listened_{};
  Duration unproven_{};
  Duration sending_at_{};
  std::optional<Instant> last_heard_;
  bool heard_ = false;
  uint32_t discredited_ = 0;
  uint32_t lagging_ = 0;
  uint32_t running_ = 0;
  uint32_t usable_ = UINT32_MAX;
  Instant now_;
};

}  // namespace tessera::transfer
