// Takes blocks from the clients that a port serves, and has them carried toward the relays.
//
// Work is checked before any memory is spent, and the body before anything is passed on. The block
// goes only upward, and never into the stock: that takes a relay's signature. The offerer's nonce
// follows it, so the receipts that come back are the relays' own word to that offerer.
//
// It handles eight blocks at once, three for each network, and one that stands still yields its
// place.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/stock.h"
#include "wire/networks.h"

namespace tessera::neighbours {

class Offers final : transfer::Fetcher::Owner {
 public:
  // Repeats an offer toward the relays.
  using PassUp = std::function<void(const wire::Offer&, Instant now)>;

  Offers(const Setup& setup, const Stock& stock, PassUp pass_up)
      : setup_(setup), stock_(stock), pass_up_(std::move(pass_up)) {}

  void on_offer(wire::Channel& channel, const wire::Offer& offer, Instant now);
  bool on_upload(ByteView payload, Instant arrived) { return fetcher_.on_data(payload, arrived); }
  void on_status(const wire::RequestStatus& status, Instant arrived) {
    fetcher_.on_status(status, arrived);
  }
  // It is passed down unchecked, if an offerer waits for it.
  void on_receipt(ByteView signed_receipt);
  Instant advance(Instant now, WallTime wall);

  // A block has lately been offered, and is on its way up.
  bool busy(Instant now) const { return now < busy_until_; }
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
  };
  struct Waiter {
    wire::Channel channel;
    ledger::Hash hash;
    uint64_t nonce = 0;
    std::vector<Bytes> receipts;  // that it has been passed
    bool passed_up = false;
  };

  void on_download_ended(const transfer::Fetcher::Job& job, Instant now) override;
  bool has_work(const ledger::Header& header) const;
  std::optional<wire::BlockInfo> in_hand(const ledger::Hash& hash) const;
  Place* find_place(const wire::Channel& channel, const wire::BlockInfo& offered, Instant now);
  void release(const Place& place);
  void pass_up(const ledger::Hash& hash, Instant now);

  const Setup& setup_;
  const Stock& stock_;
  PassUp pass_up_;
  transfer::Fetcher fetcher_{setup_.assembler, *this, true};
  std::vector<Place> places_;
  boost::circular_buffer_space_optimized<Waiter> waiters_{128};
  Instant busy_until_ = kLongAgo;
  WallTime wall_{};
  uint64_t carried_ = 0;
};

}  // namespace tessera::neighbours
