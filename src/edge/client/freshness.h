// Decides whether a client is fresh, isolated or stale. Events go in and a status comes out; it
// sends nothing, and every age is on the monotonic clock.
//
// Rules:
//   1. A proof shows what a relay's tip was at some moment after the client asked. It counts for
//      kWordLife from the asking, and only once the client has that tip and all below it. So a
//      block that the client lacks ends its freshness within kWordLife of the relay announcing it,
//      however late the client hears of it. In a quiet spell every proof counts at once.
//   2. A bare claim may be a lie, so it spoils only that relay's proofs. A header that proves more
//      work than the client has ends all freshness kWordLife after it was heard, since the relays
//      that know nothing of it may be the liars. From a relay that had not answered lately it may
//      be seconds old already. So the answers of relays that do not soon announce it too count
//      only for kWordLife from that relay's last.
//   3. No word counts for more than 6 s from when any relay first announced such a block. An
//      announcement says that of its tip, as far as its relay has seen. A block that a relay has
//      not told of may have come just after its last answer, if it has told of a later one, or if
//      its polls are lost and no other dates it later. Lost polls do not count once it has been
//      silent for 12 s, or no relay answers directly any more.
//   4. A client that has started or is stale stays so until it has every such header's block.
//      A stale one also waits for a proof that outlasts the next poll, so its status cannot flap.
//   5. A polled relay must also go on answering: see Proof.
//   6. A header is a bare claim again while every relay has said, since it was heard and within
//      kWordLife, that it holds no more than the client: see chain/unsurpassed.h.
//   7. The word of a relay that is behind its peers counts only if the client has their work.
//
// Limits: the block came at some time after the last proof that counts, so the client may give up
// freshness earlier than it must, by 0.4 s, or by the time between two attestations. It keeps 16
// tips of each relay. A silent relay's block of which no other has told cannot count: that relay
// may as well be dead.
#pragma once

#include <memory>

#include "client/relays/proof.h"
#include "client/relays/relay_clocks.h"
#include "client/status.h"
#include "ledger/header_tree.h"

namespace tessera::client {

// A relay is named by its place among the client's contacts.
class Freshness {
 public:
  Freshness(const ledger::HeaderTree& tree, size_t relays, Instant now)
      : tree_(tree), relays_(relays), started_(now) {}

  // It is validly signed, and came by any way. Pass each tip here before any proof of it; a client
  // that passes none lacks nothing.
  void on_announced(size_t relay, const ledger::Header& tip, const ledger::Work& work, Instant now);
  // The same, from a neighbour, who may have held it up.
  void on_forwarded(size_t relay, const wire::Announcement& announcement, Instant now);
  // The same, from the relay itself. Its signed time shows if it is older than `signed_after`.
  void on_told(size_t relay, const wire::Announcement& announcement, Instant signed_after,
               Instant now);
  // Its relay signed it after that instant for certain. Its tip's age then proves the tip before.
  void on_dated(size_t relay, const wire::Announcement& announcement, Instant signed_after);
  // How the polls of that relay stand, by whatever ways they went. It may be repeated. If no answer
  // has come by `answer_due`, a regular poll and its repeat have been lost.
  void on_polled(size_t relay, const Proof& proof, bool hears_half, Instant answer_due);
  // It was signed after `asked`.
  void on_attested(size_t relay, const wire::Attestation& attestation, Instant asked, Instant now);
  // By rule 6, for the work of the next update().
  void set_unsurpassed(Instant as_of);
  // What was heard from that relay counts no more. It may be one behind the last.
  void reset(size_t relay);
  // Its key or address has changed. What it has claimed is dropped, and its last proof runs out as
  // any does, which leaves the time to meet it anew.
  void drop_claims(size_t relay);

  // `held` is the work up to which the client lacks no block. Returns when it must be called again,
  // if nothing else changes.
  Instant update(const ledger::Work& held, Instant now);
  // The same for a user who has more than the client. It changes nothing that the client goes by.
  // Nothing if that user is not known to be fresh or isolated.
  std::optional<Diagnosis> proven_with(const ledger::Work& held, Instant now);
  std::optional<Status> status() const { return status_; }
  // When rule 6 needs new answers. kNever if it applies to nothing.
  Instant disowned_until() const;
  // When that status needs a new proof. kNever if it is `stale`.
  Instant proven_until() const { return proven_until_; }
  // A relay has announced a tip with more work than this, whose header does not connect.
  bool doubts_a_tip(const ledger::Work& work) const;
  // Of a header that proves more work than the client holds. kNever if there is none.
  Instant first_heard_of_more() const;
  // As of the last update(), it is stale for want of a block whose header proves its work.
  bool behind() const { return behind_; }
  // A tip whose lateness is what keeps a relay that answers from making the client fresh.
  struct Overdue {
    ledger::Header tip;
    bool lone = false;  // No other relay has as much work, and one still lacked it when overdue.
  };
  std::optional<Overdue> overdue_tip(Instant now) const;
  // As of the last update(): until then a relay that hears half of the roster is in reach, and
  // answers soon and often enough to keep the client fresh.
  Instant direct_until() const { return direct_until_; }

 private:
  // Until when a relay's word lasts: any word, and one given while it heard half of the roster.
  struct Until {
    Instant any = kLongAgo;
    Instant well = kLongAgo;

    static Until of(Instant until, bool hears_half) {
      return {until, hears_half ? until : kLongAgo};
    }
    void extend(const Until& other);
    void limit(const Until& other);
  };
  struct Tip {
    ledger::Header header;
    ledger::Work work;  // as claimed
    Instant heard;
    Instant born_after;            // as far as polls tell; kNever if they do not
    Until proven{};                // by proofs that the relay had no more
    Instant due = kNever;          // by rule 3
    bool dated = false;            // by its relay's own word
    Instant untold_due = kNever;   // of blocks between the relay's last tip and this one
    Instant born = kLongAgo;       // at the earliest, by an announcement of it
    std::optional<Until> undated;  // `proven`, before the next tip's age added to it

    ledger::Work work_below() const;
    Instant due_with(const ledger::Work& held) const;
  };
  struct Relay {
    std::vector<Tip> tips;  // by work: the best that the client holds, and those that it lacks
    Until answered;
    Until attested;
    bool missed = false;  // polls, since its last answer

    void prove(const ledger::Work& work, const Until& until);
    bool is_heard(Instant now) const { return now < std::max(answered.any, attested.any); }
    Instant last_word() const;  // when it was asked for
    Instant silence_due() const;
    Until current(const ledger::Work& held) const;
  };

  bool is_lone(const Relay& claimant, const Tip& tip, Instant now) const;
  std::optional<Tip> first_proven_lacking() const;
  Instant earliest_birth() const;
  Instant silence_counts_at(const Tip& lacking, Instant now) const;
  Instant ignorance_ends(const Relay& relay, const std::optional<Tip>& lacking) const;

  const ledger::HeaderTree& tree_;
  std::vector<Relay> relays_;
  RelayClocks clocks_;
  ledger::Work held_;
  Instant started_;
  // One relay may answer while another confirms, since one that is polled seldom has no recent
  // confirmation of its own.
  Until confirmed_;
  Instant direct_until_ = kLongAgo;
  Instant answer_due_ = kLongAgo;
  Instant unsurpassed_ = kLongAgo;
  Instant disowned_before_ = kLongAgo;  // Tips that were heard before this fall under rule 6.
  bool behind_ = false;                 // by rules 2 to 4
  std::optional<Status> status_;
  Instant proven_until_ = kNever;
  std::shared_ptr<Freshness> twin_;  // It hears the same, for proven_with().
};

}  // namespace tessera::client
