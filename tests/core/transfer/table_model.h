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
    table_.set_relays({0, 1, 2});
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
  using Motion = BlockTable::Motion;
  using Standing = BlockTable::Standing;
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
    std::array<Duration, kRelays> futile{};
    std::optional<Duration> timed;
    Lane lane = Lane::news;
    size_t most_asked = 0;
    Duration timeout{};
    bool fetching = false;

    bool denied() const { return std::count(said.begin(), said.begin() + kRelays, Said::no) > 0; }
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
        (command < 64 ? discredited_ : usable_) ^= 1U << holder;
        return true;
      case 4:
        table_.on_listed(block.entry, kIds[holder]);
        if (block.wanted && block.wanted->said[holder] != Said::yes)
          block.wanted->said[holder] = Said::listed;
        return true;
      case 5:
        if (holder >= kRelays) remove(holder);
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
    for (Block& block : blocks_) {
      if (!block.wanted) continue;
      block.wanted->said[holder] = Said::nothing;
      block.wanted->awaited.erase(holder);
      block.wanted->sponsors.erase(holder);
      if (block.wanted->sponsors.empty()) block.wanted->sponsors = {kDeparted};
    }
  }

  bool answer(Block& block, size_t holder, bool held) {
    const bool awaited = block.wanted && block.wanted->awaited.contains(holder);
    if (table_.asked(block.entry, kIds[holder]) != awaited) return false;
    table_.on_answer(block.entry, kIds[holder], held);
    if (holder < kRelays) silent_since_[holder].reset();
    heard_ |= holder < kRelays;
    if (!block.wanted) return true;
    Memory& memory = *block.wanted;
    const bool first = memory.said[holder] != Said::yes && memory.said[holder] != Said::no;
    if (first && holder < kRelays) memory.futile[holder] = {};
    memory.said[holder] = held ? Said::yes : Said::no;
    memory.awaited.erase(holder);
    if (first && !held && !memory.fetching && memory.awaited.empty()) memory.rounds.clear();
    return true;
  }

  void time_relays(Block& block) {
    Memory& memory = *block.wanted;
    const Duration step =
        std::min(listened_ - memory.timed.value_or(listened_), BlockTable::kLongestStep);
    memory.timed = listened_;
    for (size_t relay = 0; relay < kRelays && step > 0s; ++relay) {
      Duration& futile = memory.futile[relay];
      if (memory.said[relay] == Said::no) continue;
      if (memory.said[relay] != Said::yes) {
        if (memory.awaited.contains(relay) && usable(relay)) futile += step;
      } else if (block.motion == Motion::some) {
        futile = {};
      } else {
        futile += block.motion == Motion::promised ? step / BlockTable::kPatience : step;
      }
    }
  }

  bool nobody_has(const Block& block) const {
    const Memory& memory = *block.wanted;
    if (block.state != State::lacking && block.motion == Motion::some) return false;
    for (HolderId relay = 0; relay < kRelays; ++relay) {
      if (memory.said[relay] == Said::no || memory.futile[relay] >= kSilenceLimit) continue;
      if (memory.said[relay] == Said::yes) {
        if (standing_of(relay, now_) != Standing::discredited || block.motion == Motion::some)
          return false;
      } else if (!silent_since_[relay] || listened_ - *silent_since_[relay] < kSilenceLimit ||
                 (usable(relay) && memory.futile[relay] < BlockTable::kLongestStep)) {
        return false;
      }
    }
    return true;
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
    for (const Said said : {Said::listed, Said::nothing, Said::no, Said::yes}) {
      for (size_t holder = 0; holder < kIds.size(); ++holder) {
        const bool room = chosen.size() < std::max<size_t>(1, 3 * memory.most_asked);
        if (room && usable(holder) && memory.said[holder] == said) chosen.push_back(holder);
      }
    }
    memory.rounds.push_back(now_);
    memory.timeout = chosen.empty() ? kRetryLimit : timeout_of(chosen.front());
    memory.most_asked = std::max(memory.most_asked, chosen.size());
    for (const size_t holder : chosen) {
      memory.awaited.insert(holder);
      decisions.questions[kIds[holder]].push_back(block.entry.hash);
      ++questions;
    }
    for (size_t relay = 0; relay < kRelays && !chosen.empty() && memory.denied(); ++relay) {
      const bool spoke = memory.said[relay] == Said::yes || memory.said[relay] == Said::no;
      if (!spoke && !silent_since_[relay]) silent_since_[relay] = listened_;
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
    std::vector<const Block*> under_way;
    for (Block& block : blocks_) {
      if (!block.wanted || block.wanted->lane != lane) continue;
      const auto state = state_in_pass(block, window, under_way);
      if (!state) continue;
      Memory& memory = *block.wanted;
      const bool judged = state == block.state && state != State::unwanted && memory.denied();
      if (judged) time_relays(block);
      if (judged && nobody_has(block) && may_give_up(block.entry)) {
        expected.unavailable.push_back(&block.entry);
        block.wanted.reset();
        ++given_up;
      } else if (block.state == State::unwanted) {
        block.wanted.reset();
      } else if (state == State::waiting) {
        expected.next = std::min(expected.next, now_ + kRetryLimit);
      } else {
        const bool fetching = block.state != State::lacking;
        if (fetching || !memory.denied()) under_way.push_back(&block);
        if (fetching != memory.fetching) memory.rounds.assign(fetching ? 1 : 0, now_);
        memory.fetching = fetching;
        if (now_ >= next_round(block)) ask(block, expected);
        expected.next = std::min(expected.next, next_round(block));
      }
    }
  }

  bool advance(const BlockTable::Window& window) {
    if (std::exchange(heard_, false)) {
      const Duration pause = last_heard_ ? now_ - *last_heard_ : 1h;
      listened_ += std::min(pause, BlockTable::kLongestStep);
      last_heard_ = now_;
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
  Standing standing_of(HolderId relay, Instant /*now*/) const override {
    if (!usable(relay)) return Standing::out_of_reach;
    return (discredited_ >> relay & 1) != 0 ? Standing::discredited : Standing::in_reach;
  }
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
  std::array<std::optional<Duration>, kRelays> silent_since_;
  Duration listened_{};
  std::optional<Instant> last_heard_;
  bool heard_ = false;
  uint32_t discredited_ = 0;
  uint32_t usable_ = UINT32_MAX;
  Instant now_;
};

}  // namespace tessera::transfer
