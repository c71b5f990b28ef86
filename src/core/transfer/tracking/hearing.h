// What each holder has said of a wanted block, and whether it is of any use to go on asking. The
// block is gone only if every relay has denied it. Otherwise reprieves.h says what becomes of it.
//
// 1. Some relay must have said *no more*: it denied the block, though its signed tip had passed it
//    when it was asked. Any other relay's denial is *not yet*, and lapses once its tip passes.
// 2. Every other holder, neighbours too, must have denied the block or defaulted.
// 3. A neighbour denies what it is still fetching for its asker, and a busy one ignores questions,
//    or lets a described block wait or leave its stock. So unless every relay has denied the block
//    itself, nothing is given up until no neighbour has supplied such a block for kSilenceLimit,
//    and only a denial after that counts. The wait is kPatience times as long unless those relays
//    are known to be down: a neighbour that needs longer for one block cannot follow the chain.
// 4. Silence is no denial. But a dead relay or a liar must not keep later blocks waiting, so
//    a holder *defaults* if for kSilenceLimit it has
//    - been out of reach;
//    - described the block and sent next to nothing; or
//    - left kMostIgnored questions unanswered, of this block or of any in a row. Only questions
//      that really left count.
//    It has kPatience times as much wherever loss may be the cause: its answers take repeats, it
//    has promised the bytes, or it is out of reach although it runs or this side's line is lossy.
//    And a relay that has supplied any such block in that time defaults on none, since on a poor
//    line some starve while others come. So a liar can buy time only with true blocks.
// 5. Only time in which some relay answers counts, so never this side's own outage or pause.
// 6. A neighbour's bytes may be false, and come as slowly as it likes. So once the neighbours have
//    been sending such blocks for kCredit and have finished none, their descriptions count for
//    nothing and they are not waited for. That ends with a block, or when they have stopped.
// 7. If the block is *pruned* (extents.h), each relay that has signed so has said no more, in reach
//    or not, and the neighbours' answers count for rule 5. All other holders keep their rights.
//
// So liars delay a window of blocks by a few minutes at most, and cannot have
// one given up that an honest holder in reach has.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <ranges>

#include "transfer/tracking/extents.h"

namespace tessera::transfer {

enum class Standing : uint8_t {
  in_reach,
  out_of_reach,
  trickling,    // That is no path, so what it supplies by it buys no time.
  discredited,  // Its descriptions have brought nothing, and count as denials.
};

// Of a block's downloads.
enum class Motion : uint8_t {
  some,      // They get on, or wait for the link, or are not needed.
  promised,  // They stand in a queue.
  none,
};

// What the holders have said of one block.
struct Testimony {
  // In the order in which they are asked.
  enum class Word : uint8_t { listed, none, denied, described };
  struct Cell {
    Word word = Word::none;
    bool passed = false;   // It is a relay whose tip had passed the block when it was last asked.
    bool awaited = false;  // It has been asked since it last answered,
    uint32_t ignored = 0;  // and so many of those questions have left.
    // For so long the question or the description has brought nothing. Of a neighbour's denial:
    // `waited` when it came.
    Duration futile{};
  };

  Word word_of(HolderId id) const;
  bool denied_by_a_relay() const;
  bool says_no_more(HolderId id) const;
  // Rule 1.
  bool is_no_more() const;
  void on_asked(HolderId id, bool passed);
  void on_sent(HolderId id);

  boost::container::flat_map<HolderId, Cell> cells;
  Pruning pruning;
  std::optional<Duration> timed;  // by the Hearing's clock
  Duration waited{};              // for the neighbours, by rule 3
};

class Hearing {
 public:
  static constexpr int kPatience = 6;
  // A path that loses half each way leaves so many unanswered once in a million times.
  static constexpr uint32_t kMostIgnored = 48;
  // For a neighbour once every relay has denied the block: only its stock may have that by chance.
  static constexpr uint32_t kMostIgnoredOfStock = 4;
  // A longer time between two answers counts as this much.
  static constexpr Duration kLongestStep = 2 * kRetryLimit;

  // A line of 0.1 Mbit/s brings a full block in a third of this.
  static constexpr Duration kCredit = 6min;

  // Of the block, now.
  struct Facts {
    bool lacking = false;  // It has no download.
    Motion motion = Motion::none;
    bool believes_neighbours = true;  // about its description
    bool at_stake = false;            // It may be given up, and is not only in the way.
    RelaySet running;                 // for all that is known
    std::function<bool(HolderId relay)> has_passed;
  };

  void on_added(HolderId id) { holders_.try_emplace(id); }
  void on_removed(HolderId id) { holders_.erase(id); }
  // One datagram, which asks about blocks, has left.
  void on_sent(HolderId id);
  // It has answered about some block.
  void on_heard(HolderId id);
  // Returns whether that is its first word of this one.
  bool on_answer(HolderId id, Testimony& block, bool held);
  void on_arrived(const Testimony& block);
  // Its download gets on. Returns whether that counts, by rule 6.
  bool on_motion(const Testimony& block, bool believed);

  // Before a pass over the blocks.
  void advance(const std::function<Standing(HolderId)>& standing_of, Instant now);
  // In each pass in which the block, which a relay has denied, can be asked about.
  void time(Testimony& block, const Facts& facts) const;
  // Rules 2 to 5.
  bool nobody_has(const Testimony& block, const Facts& facts) const;
  auto relays() const { return holders_ | std::views::keys | std::views::take_while(is_relay); }
  bool all_relays_deny(const Testimony& block) const;
  bool is_mute(HolderId id) const { return is_mute(holders_.at(id), kMostIgnored); }

 private:
  struct Record {
    Standing standing = Standing::out_of_reach;
    std::optional<Duration> away_since;
    uint32_t ignored = 0;  // datagrams in a row
    Duration ignored_since{};
    // Of its recent answers about a block: how many, and the repeats that they took.
    uint32_t answered = 0;
    uint32_t repeated = 0;
    std::optional<Duration> supplied;  // a block that a relay had denied

    bool is_lossy() const { return 3 * repeated > answered; }
    uint32_t patience() const { return is_lossy() ? kPatience : 1; }
  };

  void on_supplied(const Testimony& block);
  bool has_credit() const { return unproven_ < kCredit; }
  bool is_mute(const Record& holder, uint32_t most_ignored) const;
  bool stays_away(HolderId id, const Facts& facts) const;
  bool awaits_neighbours(const Testimony& block, const Facts& facts) const;
  bool rules_out(HolderId id, const Testimony& block, const Facts& facts, bool relays_deny) const;

  boost::container::flat_map<HolderId, Record> holders_;
  Duration listened_{};  // The clock of rule 5.
  bool line_is_lossy_ = false;
  Instant last_heard_ = kLongAgo;
  bool heard_ = false;                // since the last pass
  std::optional<Duration> supplied_;  // by a neighbour, a block that a relay had denied
  // By rule 6: for how long the neighbours have been sending, and when they last were.
  Duration unproven_{};
  Duration sending_at_{};
};

}  // namespace tessera::transfer
