// Charges a few askers by a script, and holds their places in an Order between two plain ledgers:
// one in which no time has passed, and one that forgets everything whenever some does.
#pragma once

#include "fastpath/rig.h"
#include "support/script.h"

namespace tessera::fastpath {

class OrderModel {
 public:
  explicit OrderModel(Script script) : script_(script) {
    static const store::ValidBlock usual = Mint().next(kBlockBytes);
    cache_.publish(*usual.block(), {}, true);
    for (uint32_t i = 0; i < nodes_.size(); ++i) {
      nodes_[i].ticket = {.id = i + 1, .admitted = 100 * (i + 1), .epoch = 1};
      nodes_[i].from = address_number(i);
    }
    // The first node is a senior, and each other is a cohort of its own.
    for (uint32_t part = 0; part < state_.cohorts.ends.size(); ++part)
      state_.cohorts.ends[part] =
          150 + 100 * (std::max(part + 1, Cohorts::kSeniorParts) - Cohorts::kSeniorParts);
  }

  void run() {
    while (!script_.over()) {
      step();
      for (size_t node = 0; node < nodes_.size(); ++node) check(node);
    }
    now_ += 1h;
    for (size_t node = 0; node < nodes_.size(); ++node)
      require(places()[node] == due(node), "time pays every debt");
  }

  Tally tally;

 private:
  static constexpr int64_t kBlockDatagrams = 160;
  static constexpr uint32_t kBlockBytes = kBlockDatagrams * wire::kPieceBytes;
  static constexpr int64_t kShare = kBlockDatagrams * 5 / 4;
  static constexpr size_t kNodes = 3;
  using Places = std::array<Place, kNodes>;
  using Ledger = std::array<int64_t, 4>;  // datagrams of each block

  struct Node {
    wire::Credential ticket;
    wire::Endpoint from;
    Ledger ever{};
    Ledger just_now{};
  };

  static Place due(size_t node) { return node == 0 ? Order::kSeniors : Order::kJuniors + node - 1; }
  static BlockTag tag(size_t block) { return {static_cast<uint32_t>(2 * block + 1), kBlockBytes}; }
  static Asker asker(const Node& node, Purpose purpose, BlockTag block = {}) {
    return {node.ticket, node.from, purpose, block};
  }
  // For anything but a first copy.
  Places places() const {
    Places all{};
    std::ranges::transform(nodes_, all.begin(), [&](const Node& node) {
      return order_.place(asker(node, Purpose::new_block), 0, now_);
    });
    return all;
  }

  void step() {
    const size_t index = script_.below(kNodes);
    Node& node = nodes_[index];
    const size_t block = script_.below(node.ever.size());
    const int64_t datagrams = 1 + script_.below(script_.pick({30, 120, 250}));
    const Asker taker =
        asker(node, script_.pick({Purpose::new_block, Purpose::missed_block, Purpose::late_block}),
              tag(block));
    const Places before = places();
    switch (script_.below(8)) {
      case 0:
        now_ += script_.pick<Duration>({1ms, 100ms, 1s, 10s});
        for (Node& each : nodes_) each.just_now = {};
        return require(std::ranges::equal(places(), before, std::less_equal()),
                       "time costs nobody a place");
      case 1:
        order_.charge(asker(node, script_.pick({Purpose::old_block, Purpose::forecast})),
                      10 * datagrams, now_);
        return require(places() == before, "old blocks and forecasts cost no place for new ones");
      case 2:
        // The scheduler charges no background work in advance, so it refunds none.
        if (order_.place(taker, datagrams, now_) >= Order::kBackground) return;
        order_.charge(taker, datagrams, now_);
        order_.charge(taker, -datagrams, now_);
        tally["refunded in debt"] += before[index] > due(index) ? 1 : 0;
        return require(places()[index] + 1 >= before[index] && places()[index] <= before[index] + 1,
                       "a request that is refunded leaves the debt as it was");
      case 3:
        order_.charge(
            Usage{tag(block), {Order::socket_name(node.from), static_cast<int16_t>(datagrams)}},
            now_);
        break;
      default:
        order_.charge(taker, datagrams, now_);
    }
    node.ever[block] += datagrams;
    node.just_now[block] += datagrams;
    for (size_t other = 0; other < kNodes; ++other) {
      require(other == index ? places()[other] >= before[other] : places()[other] == before[other],
              "a charge gains no place, and costs only its payer");
    }
  }

  // In the node's cohort, for so many datagrams beyond the shares.
  static Place place_for(size_t node, const Ledger& taken, int64_t rounding) {
    int64_t owed = 0;
    for (const int64_t datagrams : taken) owed += std::max<int64_t>(datagrams - kShare, 0);
    owed = owed > 0 ? owed + rounding : 0;
    if (owed >= 3 * kBlockDatagrams) return Order::kBackground;
    return due(node) + owed * Order::kPlacesPerBlock / kBlockDatagrams;
  }

  void check(size_t index) {
    const Node& node = nodes_[index];
    const Place place = std::min(places()[index], Order::kBackground);
    require(place <= place_for(index, node.ever, 1), "a block's share is never a debt");
    require(place >= place_for(index, node.just_now, -1), "what is taken beyond it is");
    const Asker next = asker(node, Purpose::new_block, tag(0));
    const Place with_more = order_.place(next, 100, now_);
    const Place for_block = order_.place(next, 0, now_);
    const bool owes_a_block = place >= due(index) + Order::kPlacesPerBlock;
    if (owes_a_block || node.just_now[0] > kShare + 1) {
      require(for_block == places()[index], "a second copy, or a block's debt, costs places");
    } else if (node.ever[0] < kShare) {
      require(for_block == due(index), "a smaller debt costs a first copy none");
    }
    require(for_block >= due(index) && for_block <= places()[index],
            "a first copy passes no elder, and pays no more than a second");
    require(
        with_more >= for_block && with_more < Order::kPlaces && with_more != Order::kUnconfirmed,
        "asking for more gains no place");
    require(order_.local_place(next, 100, now_) <= with_more, "other relays only add to a debt");
    ++tally[place == Order::kBackground ? "background"
            : place > due(index)        ? "in debt"
                                        : "in share"];
  }

  Script script_;
  Bytes memory_ = Bytes(Cache::memory_for(2 * kBlockBytes));
  Cache cache_{memory_};
  State state_;
  std::vector<ShareLine> accounts_{4096};
  Order order_{state_, accounts_, cache_, {7, 8}};
  std::array<Node, kNodes> nodes_;
  Instant now_{1000s};
};

}  // namespace tessera::fastpath
