// Takes blocks from the clients that a port serves, and has them carried toward the relays.
//
// Work is checked before any memory is spent, and the body before anything is passed on. The block
// goes only upward, and never into the stock: that takes a relay's signature. The offerer's nonce
// follows it, so the receipts that come back are the relays' own word to that offerer.
//
// 1. It handles eight blocks at once, three for each network.
// 2. A block that a relay has signed for needs no place to get its receipts. It is taken only into
//    one that is spare, in case that relay has lost it, and yields that to any other at once.
//    One that they are known to lack counts as new.
// 3. A network is charged for the time that its uploads hold places. The place of the one that has
//    held most for what it delivers yields to a network that has held less than half of that.
// 4. One that stands still yields to any network that has not held more.
// 5. Offers that go up spend this client's share of its relays and neighbours, so they are
//    rationed: by network, or else by block, since one network may be a carrier for many.
// 6. Those who wait for receipts have Places. A receipt is checked before it is passed down.
// 7. Two relays' rejections of a block in hand end its carrying, whoever's nonce they bear. They
//    are shown to each carrier that offers it, which would otherwise try all its neighbours.
//    None counts or is passed down while another may yet take the block: offerers cannot see that.
// 8. A hash may have two bodies (see Bodies), and only the relays can tell which is valid. Each
//    gets a place, and they are carried by turns that double, until one is rejected.
// 9. A branch's blocks get their places in its order (see OfferedBranches). One whose parent no
//    relay has announced yet does not take the place of a block that is still being handed on.
//    Relays withhold a branch until it overtakes, so its first blocks are offered on. None is
//    fetched again while its offerer has another that has never come.
// 10. A block that would be the tip takes the place of one that would not, if that is its
//    own network's or has been handed on.
#pragma once

#include "neighbours/offered_branches.h"
#include "neighbours/stock.h"
#include "neighbours/usage.h"
#include "transfer/coding/named_splits.h"

namespace tessera::neighbours {

class Offers final : transfer::Fetcher::Owner {
 public:
  Offers(const Setup& setup, const Stock& stock, const Bodies& bodies, PassUp pass_up)
      : setup_(setup), stock_(stock), bodies_(bodies), pass_up_(std::move(pass_up)) {}

  void on_offer(wire::Channel& channel, const wire::Offer& offer, Instant now);
  void on_page(wire::Channel& channel, const wire::BranchPage& page) {
    channel.send(
        wire::BranchTaken{page.branch, page.start, branches_.on_page(channel, page, wall_)});
  }
  bool on_upload(ByteView payload, Instant arrived) {
    return splits_.take(0, payload) || fetcher_.on_data(payload, arrived);
  }
  void on_status(const wire::RequestStatus& status, Instant arrived) {
    fetcher_.on_status(status, arrived);
  }
  // It is passed down, if an offerer waits for it.
  void on_receipt(ByteView signed_receipt, Instant now);
  Instant advance(Instant now, WallTime wall);

  // A block has lately been offered, and is on its way up.
  bool busy(Instant now) const { return now < busy_until_; }
  // One that has come down is still offered, so the relays may have lost it and not be getting it.
  bool stalled(Instant now) const { return now < stalled_until_; }
  uint64_t carried() const { return carried_; }

 private:
  struct Place {
    wire::Network network = 0;
    ledger::Hash hash;
    wire::BlockInfo offered;
    transfer::SourcePtr source;
    Instant active;  // when it began, or last brought something
    // Once the block is whole. The offerer's own description may be false.
    std::optional<wire::BlockInfo> info;
    transfer::PreparedBlockPtr block;
    bool carried = false;
    bool lacks_branch = false;  // It is carried, and the relays cannot yet be shown one.
    uint32_t turns = 0;
    Instant turn_ends = kLongAgo;
    uint32_t received_bytes = 0;
    std::map<wire::RelayId, Bytes> rejections;  // of `info`, signed
  };
  enum class Word : uint8_t { receipt, rejection, withholding };
  struct Waiter {
    wire::Channel channel;
    ledger::Hash hash;
    uint64_t nonce = 0;
    Instant expires;
    // Those that it has been passed.
    std::map<std::pair<wire::RelayId, Word>, Bytes> receipts;
    bool passed_up = false;
    Instant told_whole = kLongAgo;
  };

  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override;
  bool take(OfferedBranches::Offered& offered, const wire::Channel& channel,
            const wire::Offer& offer, Instant now);
  bool awaits_a_new_one(const wire::Path& offerer, Instant now);
  void take_waiting(Instant now);
  bool is_whole(const wire::BlockInfo& offered) const;
  std::optional<wire::BlockInfo> in_hand(const ledger::Hash& hash) const;
  Instant carry_by_turns(Instant now);
  bool is_signed(const ledger::Hash& hash) const { return branches_.is_signed(hash); }
  bool has_come_down(const ledger::Hash& hash) const {
    return stock_.holds(hash) && is_signed(hash);
  }
  bool is_handed_on(const Place& place) const {
    return place.carried && setup_.host.has_handed_on(place.hash);
  }
  void charge_places(Instant now);
  double debt_of(const Place& place, Instant now) const;
  bool is_ahead(const ledger::Header& header) const;
  bool yields(const Place& place, wire::Network network, const ledger::Header& header,
              Instant now) const;
  Place* find_place(const wire::Channel& channel, const wire::BlockInfo& offered, Instant now);
  void carry_anew(const ledger::Hash& hash);
  void release(const Place& place);
  void fetch(Place& place, const wire::Channel& channel, const wire::Offer& offer, Instant now);
  void send_rejections(wire::Channel& carrier, const wire::BlockInfo& offered) const;
  void pass_up(const Waiter& waiter, const wire::BlockInfo& info, Instant now);
  void pass_up(const ledger::Hash& hash, Instant now);

  const Setup& setup_;
  const Stock& stock_;
  const Bodies& bodies_;
  transfer::NamedSplits splits_{32};  // of anyone, since deposits have no sender
  PassUp pass_up_;
  transfer::Fetcher fetcher_{setup_.assembler, *this, true};
  std::vector<Place> places_;
  OfferedBranches branches_{setup_};
  Usage held_seconds_{60s};
  Instant charged_ = kLongAgo;
  Places<Waiter> waiters_{128};
  Usage passed_by_network_{4s};
  Usage passed_by_block_{4s};
  Instant busy_until_ = kLongAgo;
  Instant stalled_until_ = kLongAgo;
  WallTime wall_{};
  uint64_t carried_ = 0;
};

}  // namespace tessera::neighbours
