// Sends blocks down ways from which no answer comes. A pool's go straight to each address of a
// relay, and to each neighbour as a carrier, since a hijack often takes only the way back.
//
// 1. Each way gets a block's *head* first, which is enough for a relay that has its public
//    transactions. Whole *copies* follow, ever more rarely, and more slowly until one fits the
//    path.
// 2. One push is under way at a time, in what the uplink has spare. It is of the block that has had
//    the fewest, and a new block breaks off an older one's copy. So nothing older holds it up.
// 3. A carrier has room for two copies. One is a deposit, which it can take to any relay. The other
//    it only passes on, which it can do though it hears nothing itself. Carriers take these in
//    either order, with time in between for word of the block. Any more keep within its ration.
// 4. All but the newest block's heads wait until the client has questions to spare.
// 5. A client that has just started has had no time for answers. Until it has, only one block's
//    heads go, and only straight.
// 6. Nothing tells of a loss here, and an uplink that is overrun spoils all that it carries. So a
//    block has the uplink's measured rate for a *sprint*, and then one that is surely below it.
// 7. Anyone's upload may stand still on one-way paths, where a later hop takes polls and drops
//    blocks. The carriers that were in use then get deposits, ahead of the takers' samples and of
//    other pushes. A rest follows each, in which those samples get through.
// 8. All of a relay's addresses lead to one port. Together they get five copies of the largest
//    block a second, or 1,500 datagrams if that is more.
#pragma once

#include <deque>

#include "client/relays/one_way.h"
#include "client/submit/uploads.h"

namespace tessera::client {

class BlindPusher {
 public:
  // What has been sent of one block.
  class Record {
   public:
    Record(transfer::PreparedBlockPtr block, transfer::RangeSet novel,
           std::optional<wire::Claim> claim)
        : block_(std::move(block)), novel_(std::move(novel)), claim_(claim) {}

    // kNever until its first push to a relay.
    Instant sprint_ends() const { return sprint_ends_; }

   private:
    friend class BlindPusher;
    struct Way {
      uint32_t pushes = 0;
      Instant due = kLongAgo;
    };

    transfer::SendPlanPtr head();
    transfer::SendPlanPtr copy();
    // Returns when the next deposit is due with any that it has had.
    Instant add_depositories(std::span<const wire::Path> ports);

    transfer::PreparedBlockPtr block_;
    transfer::RangeSet novel_;  // what its head has of the body
    std::optional<wire::Claim> claim_;
    transfer::SendPlanPtr head_;
    transfer::SendPlanPtr copy_;
    std::map<uint64_t, Way> ways_;
    uint32_t pushes_ = 0;
    uint32_t carried_ = 0;  // of those, to a relay that was guessed. Each is for the next.
    bool needed_ = false;
    Instant sprint_ends_ = kNever;
    std::map<uint64_t, wire::Path> depositories_;  // by their ways
    uint32_t deposits_ = 0;                        // with those
    Instant rests_until_ = kLongAgo;
  };
  struct Carrier {
    wire::Path port;
    std::optional<wire::RelayId> relay;  // to which it is known to have a way
  };
  // A block that no relay answers for.
  struct Need {
    Record* record = nullptr;
    std::vector<const Taker*> relays{};  // that may have it
    Instant copies_from = kLongAgo;
    Instant carried_copies_from = kLongAgo;
    std::optional<std::vector<wire::Path>> stalled_by{};  // the carriers in use, if rule 7 holds
  };

  BlindPusher(Uploads& uploads, Egress& egress) : uploads_(uploads), egress_(egress) {}
  BlindPusher(const BlindPusher&) = delete;

  // The likeliest to lead to a relay first.
  void set_carriers(std::vector<Carrier> carriers) { carriers_ = std::move(carriers); }
  // `needs` has the oldest block first. The push of one that is not among them ends.
  Instant advance(std::span<const Need> needs, Instant now);
  void forget(const Record& record);

 private:
  struct Way {
    uint64_t key = 0;
    TakerPath route{};  // of a straight one
    wire::Session session{};
    std::optional<size_t> carrier{};
    const wire::Path* depository = nullptr;  // of rule 7
  };
  struct Push {
    Record* record = nullptr;
    uint64_t key = 0;
    Record::Way before;
    bool goes_ahead = false;  // by rule 7
    double rate = 0;
    transfer::Transmission transmission;
    std::optional<wire::RelayId> straight_to{};
  };

  std::vector<Way> ways_of(const Need& need) const;
  double rate_of(const Record& record, uint32_t pushes_before, Instant now) const;
  Instant room_at(const Record& record, const Way& way, bool is_head) const;
  double rate_of_deposit(const Record& record) const;
  Instant begin_next(const Need& need, Instant now);
  static const Way& beyond(const Carrier& carrier, Record& record, std::span<const Way> all);
  void push(Record& record, const Way& way, std::span<const Way> all, Instant now);
  void break_off();
  void send_train(Instant now);
  Instant begin_next(std::span<const Need> needs, Instant now);

  Uploads& uploads_;
  Egress& egress_;
  Detour detour_{egress_, 0};  // of the push that is under way
  std::vector<Carrier> carriers_;
  std::optional<Push> push_;
  // By relay: when the last second's straight trains left, and their datagrams.
  std::map<wire::RelayId, std::deque<std::pair<Instant, size_t>>> trains_;
  size_t largest_bytes_ = 0;  // of the blocks in need
  // A second. Each answer pays for a question, even a replayed one, so rule 4 is no bound.
  transfer::Pacer pushes_{300};
  Instant free_at_ = kLongAgo;  // as far as its own pushes go
  Instant settled_ = kNever;    // by rule 5
};

}  // namespace tessera::client
