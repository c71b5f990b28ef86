// A pool's client, joined with a plain node at each of its hidden addresses. It is driven like a
// Client, and without hidden addresses it is just that.
//
// A hijacker cannot take an address that it cannot tell from thousands of others. So nothing passes
// from the pool's client to a hidden one, or back:
// - A hidden client has no key, no named neighbours and none of the pool's transactions. What it
//   skipped fetching would show whose blocks it had seen unmined.
// - It has its own secrets, tickets, neighbours, headers and tip, and fetches every block itself.
//   Only where it resumes is the user's: it starts from the user's record, and owes from as low.
// - It starts a random time later, and runs only for its own datagrams and deadlines, so a datagram
//   to one address hastens nothing at another.
// - It fetches for the user only while nothing else works: see Errands.
// A signed edition of the roster does pass to all, or one that is cut off would trust a stolen key.
// Only the user hears them all: see JointChain. The status is the best of theirs. Handover says
// when a block leaves from a hidden address.
//
// Each hidden address costs a node's traffic and memory. The host must send from it by a line of
// its own.
#pragma once

#include "client/hidden/errands.h"
#include "client/hidden/handover.h"
#include "client/hidden/joint_chain.h"

namespace tessera::client {

class Freshness;

struct HiddenAddress {
  wire::Endpoint local{};
  // Both must outlive the client. The assembler must know none of the pool's transactions.
  transfer::Assembler* assembler = nullptr;
  // Hears this address's own headers, tips, roots, rosters, neighbours and announcements, to store.
  Listener* keeper = nullptr;
  // As in Options. They were stored for this address alone. Its memory's tip and record
  // of what is owed do not count.
  wire::RosterPtr roster;
  std::shared_ptr<const ledger::HeaderTree> headers;
  Memory memory;
  bool exposed = false;  // in an earlier run
};

class JoinedClient {
 public:
  static constexpr Duration kLatestStart = 2s;

  // In a wire::Path, the hidden addresses follow Options::locals.
  JoinedClient(Options options, std::vector<HiddenAddress> hidden, wire::Outbox& outbox,
               transfer::Assembler& assembler, Listener& listener, Instant now);
  ~JoinedClient();

  // The client at the public addresses, for all that is not below.
  Client& own();
  const Client& own() const;
  const Client& hidden(size_t index) const;

  // These are as a Client's.
  void receive(const wire::Path& path, ByteView datagram, Instant arrived);
  bool receive(const wire::Path& path, const transfer::Pieces& pieces) {
    return !chain_ && own().receive(path, pieces);
  }
  Instant advance(Instant now, WallTime wall);
  void submit(ledger::BlockPtr block, SubmitOptions options, Instant now);
  // See Handover.
  void claim(const ledger::Hash& block, bool is_pools = true) { handover_.claim(block, is_pools); }
  // See Handover. Nothing without hidden addresses.
  std::optional<ledger::Hash> kept_in() const {
    return chain_ ? handover_.kept_in(chain_->headers(), now_) : std::nullopt;
  }
  void withdraw(const ledger::Hash& block);
  void fetch(const ledger::Hash& block);
  void reach_back();
  bool has_oldest_headers() const;
  std::optional<ledger::Height> lowest_block();
  const ledger::HeaderTree& headers() const { return chain_ ? chain_->headers() : own().headers(); }
  const ledger::Entry& tip() const { return chain_ ? chain_->progress().tip() : own().tip(); }
  std::optional<Status> status() const { return diagnosis_ ? diagnosis_->status : own().status(); }
  std::optional<Diagnosis> diagnosis() const { return chain_ ? diagnosis_ : own().diagnosis(); }
  std::optional<Route> route() const { return chain_ ? route_ : own().route(); }
  // The newest that any address has.
  std::optional<DarkMining> dark_mining(Instant now) const;
  Memory memory() const;
  void check() const;
  // During on_block: the hidden address at which the block came, if it did.
  std::optional<size_t> hidden_source() const { return hidden_source_; }
  // Gives the hidden clients the roster that own() has just taken.
  void share_roster(const wire::RosterPtr& roster, Instant now);

 private:
  class Member;

  std::vector<const Client*> judges(Instant now);
  void run_errands(Instant now);
  Instant review_status(Instant now);
  void forget_former_signers();
  void review_route();
  void hand_over(Instant now);
  void share_start();
  void share_editions(Instant now);

  Listener& listener_;
  size_t public_locals_;
  std::vector<std::unique_ptr<Member>> members_;  // the public one first
  std::optional<JointChain> chain_;               // only with hidden addresses
  // The tips that any of them has heard of. One may lack the header to which another's connects.
  std::unique_ptr<Freshness> heard_;
  wire::RosterPtr heard_under_;
  Handover handover_{listener_};
  Instant now_;
  // As of the last advance(). Before the first, no announcement counts as signed since.
  WallTime wall_ = WallTime::max() - 24h;
  Instant wall_at_ = now_;
  Instant all_heard_since_ = now_;  // by a client with verdicts, while another hears no relay
  std::optional<Diagnosis> diagnosis_;
  std::optional<Route> route_;
  std::optional<size_t> hidden_source_;
  uint32_t roster_serial_;
  Errands errands_;
};

}  // namespace tessera::client
