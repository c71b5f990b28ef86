// Describes a serving port's blocks, with the relays' words on them (see Bodies).
//
// 1. Most blocks come with a word. For one that has none when it comes, or when it is asked about,
//    the desk asks upward. It keeps no timer for that: the asker repeats its question, and each
//    new tip that of the desk. Only new tips make relays prune, after which none can sign.
// 2. It asks about the blocks in stock first. Answers clock its questions; without any it asks ten
//    times a second at most.
// 3. A client that knows no words asks for a block's signed size. Those questions go up in turn,
//    and each relay's answer comes down once.
// 4. Either kind of question is passed up by eight servers at most.
// 5. It denies a block that may have been pruned if only a word could prove it and it has none. The
//    asker would fetch it in vain again and again, and not learn of its gap.
#pragma once

#include <set>

#include "neighbours/places.h"
#include "neighbours/serving_port.h"
#include "neighbours/stock.h"
#include "wire/body_sizes.h"

namespace tessera::neighbours {

// Relays, and neighbours that may lead to one.
using WaysUp = std::function<std::vector<transfer::Source*>(Instant now)>;

class WordDesk {
 public:
  WordDesk(const Setup& setup, ServingPort& port, const Stock& stock, const Bodies& bodies,
           WaysUp ways_up)
      : setup_(setup), port_(port), stock_(stock), bodies_(bodies), ways_up_(std::move(ways_up)) {}

  // It has just been put in stock.
  void on_block(const ledger::Entry& entry);
  void on_describe(wire::Channel& asker, const wire::Describe& question);
  // Describes it unasked, together with others that come at about the same time.
  void tell(const wire::Channel& asker, const ledger::Hash& block, bool at_once);
  void on_ask(wire::Channel& asker, const wire::AskCatalogue& ask);
  void on_ask_sizes(const wire::Channel& asker, wire::AskSizes ask);
  void on_sizes(const wire::SignedSizes& sizes, Instant now);
  Instant advance(Instant now);

 private:
  struct Need {
    ledger::Hash block;
    uint8_t hops = 0;
  };
  struct SizeAsker {
    wire::Channel channel;
    wire::AskSizes ask;
    transfer::RelaySet told;
    bool passed_up = false;
  };

  // The word on this block, unless it is among those `given`, to which it is added.
  std::optional<wire::Word> give(const ledger::Hash& block, uint8_t hops,
                                 std::vector<Bodies::WordPtr>& given);
  std::optional<wire::BlockInfo> describe(const ledger::Hash& block) const;
  void need_missing_words();
  void need(const ledger::Hash& block, uint8_t hops);
  wire::AskCatalogue take_question();
  Instant ask_upward(Instant now);

  const Setup& setup_;
  ServingPort& port_;
  const Stock& stock_;
  const Bodies& bodies_;
  WaysUp ways_up_;
  boost::circular_buffer_space_optimized<Need> needed_{Bodies::kMostWords};
  std::set<ledger::Hash> wordless_;  // in stock, as of the last tip
  bool has_new_tip_ = false;
  Places<SizeAsker> size_askers_{32};
  Instant asked_at_ = kLongAgo;
  std::optional<ledger::Hash> asked_about_;  // the first block of that question
  std::vector<std::pair<wire::Channel, wire::Describe>> untold_;
  Instant tell_at_ = kLongAgo;
};

}  // namespace tessera::neighbours
