// A client's standing with one relay: its paths, its polls, its subscription, and what the relay
// last said.
//
// From each local address it polls one of the relay's addresses: once a second, or every third
// while another relay covers this one, or a little less often if it is crowded. When a poll goes
// unanswered, the repeat goes to all of them, and the first to answer is used from then on; so
// spare prefixes cost nothing until they are needed. A second address is kept ready by a rare poll,
// since a path may carry polls and no blocks. A poll's reply echoes a stamp under the session's
// secret: that, and never a signed time, is what proves the relay's word recent. OneWay takes a
// path through a neighbour where need be.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "client/client.h"
#include "client/egress.h"
#include "client/relays/farewell.h"
#include "client/relays/identity.h"
#include "client/relays/one_way.h"
#include "client/relays/proof.h"
#include "client/relays/reach_log.h"
#include "client/relays/symptoms.h"
#include "transfer/assembler.h"
#include "transfer/fetch/source.h"
#include "wire/report.h"
#include "wire/stamps.h"
#include "wire/upkeep.h"

namespace tessera::client {

class Contact;
class LifeSigns;

// What all of a client's contacts share.
struct Context {
  const Options& options;
  Egress& outbox;
  transfer::Assembler& assembler;
  Listener& listener;
  wire::Entropy entropy;
  wire::Stamps stamps;
  std::shared_ptr<transfer::Line> downlink;
  Instant beat;  // a moment in the past, of this client's own choosing
  // A poll is about to leave by a path that works. It is for upkeep that must not grow old.
  std::function<void(const Contact&, transfer::Source&, wire::WaitingRiders&, Instant)> before_poll;
  LifeSigns* signs = nullptr;  // It is told what becomes of each submitted block.
  // While no relay answers directly, some unanswered polls carry it. Its tag is not yet hidden.
  std::optional<wire::Call> call;
};

class Contact {
 public:
  Contact(const wire::RosterRelay& relay, Context& context, const Memory::Relay& memory,
          Instant now);

  wire::RelayId id() const { return relay_.id; }
  // False for the place that a relay has left.
  bool listed() const { return !relay_.addresses.empty(); }
  // Follows a change of the relay's entry, which Context's roster must have. False if that has
  // taken away an address or a key in use, so that the contact must be made anew.
  bool follow(const wire::RosterRelay& relay);
  const std::vector<transfer::SourcePtr>& sources() const { return sources_; }
  std::span<const wire::Path> routes() const { return routes_; }
  // By the same index.
  const std::vector<ReachLog::Route>& reach() const { return reach_.routes(); }
  // Another route from its local address answers, so no poll goes round the addresses.
  bool can_probe(size_t route, Instant now) const { return prober_of(route, now) != nullptr; }
  // Sends a poll whose answer moves no path.
  void probe(size_t route, Instant now);
  size_t addresses() const { return routes_.size(); }
  // The path on which the relay answers best; null if it answers on none.
  transfer::Source* best_source(Instant now) const;
  // A poll or a request was lost on that path; two in a row, if the client is subscribed there.
  bool failing(Instant now) const;
  // It has answered since `other` first should have and did not.
  bool outlived(const Contact& other) const;
  // The path to which this datagram should be answered.
  const transfer::SourcePtr& source_for(const wire::Path& path) const;

  // The neighbour by which this path of the contact's leads, if any.
  std::optional<wire::Path> carrier_of(const transfer::Source& path) const;
  // Null for a spare path.
  OneWay* one_way_of(const transfer::Source& path) const { return polling_of(path).one_way; }
  // The serving ports that it may try as carriers. None while the client has a better way.
  void set_carriers(std::span<const wire::Path> carriers, OneWay::Trouble trouble, Instant now);
  // The paths that lead by one count as cut.
  void leave_carriers();
  void on_voucher(const wire::Sealed& sealed, const wire::Voucher& voucher);

  const std::optional<wire::Session>& session() const { return identity_.session(); }
  bool has_session() const { return session().has_value(); }
  std::optional<wire::Session> other_session() const { return identity_.other_session(); }
  bool is_pool() const { return identity_.is_pool(); }
  bool key_refused() const { return identity_.key_refused(); }
  bool authenticates(const wire::Sealed& sealed) const { return identity_.authenticates(sealed); }
  bool on_cookie(const wire::Cookie& cookie, Instant now);
  void on_welcome(const wire::Sealed& sealed, const wire::Welcome& welcome, Instant now);
  // These two return whether announcement() changed.
  bool on_poll_reply(const wire::Sealed& sealed, const wire::PollReply& reply, Instant arrived);
  bool on_notice(const wire::Notice& notice, Instant arrived);
  void on_draining(const wire::Sealed& sealed, const wire::Draining& notice, Instant arrived);
  void on_full(const wire::Full& full, Instant arrived);
  void on_other_version(const wire::Path& path, Instant now);
  // Data that no download took. Returns whether it suggests that a notice was lost.
  bool on_stray_data(const wire::Path& path, uint64_t token, Instant arrived);

  // Whether upkeep can ride on the polls of the best path.
  bool takes_upkeep(Instant now) const;
  // Sends it by that path, if there is one: with the next poll, or else at once.
  template <class Message>
  void send_upkeep(const Message& message, Instant now) {
    transfer::Source* source = best_source(now);
    cancel_upkeep(Message::kType);
    if (source != nullptr &&
        !(takes_upkeep(now) && polling_[index_of(*source)].riders.add(message)))
      source->channel.send(message);
  }
  // What waits for a poll must not undo a later message that has left without one.
  void cancel_upkeep(wire::Type type);

  // Nothing ends the subscription. Unless it `renews`, only a change is sent.
  void subscribe(const std::optional<wire::Subscribe>& terms, bool renews, Instant now);
  bool subscribed() const { return terms_.has_value(); }
  bool pushes() const { return terms_ && (terms_->sketch || terms_->body_datagrams > 0); }
  // Nothing unless one of them drains.
  static std::optional<Farewell::Successor> successor_among(const std::deque<Contact>& contacts,
                                                            Instant now);
  // What the rest of the client means for this contact.
  struct Company {
    bool alone = false;   // No relay serves the client.
    ptrdiff_t sound = 0;  // How many relays are.
    std::optional<Farewell::Successor> successor;
    bool submitting = false;        // A block waits for a path.
    bool last_chance = false;       // The last proof runs out, and carriers are sought.
    bool lacks_a_block = false;     // It has done so for a second.
    bool has_a_way = false;         // to some relay, and it works
    bool mesh_is_whole = false;     // as that says
    bool routeless = false;         // It has not even a way that is slow.
    bool one_way = false;           // Some relay answers through a carrier, and none without.
    const Contact* near = nullptr;  // the relay that the client relies on, if any
    bool needs_all = false;         // That covers no other.
    ledger::Work complete_work{};   // The client lacks no block up to this.
  };
  // Any relay but the near one is polled again only as the budget allows, or at its regular time:
  // the near one may lie, and a relay that has lost its disk needs this client's witness.
  Instant advance(const Company& company, Instant now);
  // When it was last polled, by any path.
  Instant last_polled() const {
    return polling_.empty() ? kNever : std::ranges::max(polling_, {}, &Polling::polled).polled;
  }
  // As of the last advance(), it answers, advertises and hears half of the roster.
  bool serves() const { return serves_; }
  // And its last poll has brought a proof, or is not overdue.
  bool is_sound() const { return serves_ && steady_ && proofless_replies_ == 0; }
  // It serves on a path that needs no carrier, and has missed no poll.
  bool serves_directly() const { return serves_directly_; }
  // Something was lost then that only a poll can mend, such as the pass for a changed port.
  void poll_unless_polled_since(Instant sent, Instant now);
  // Another's datagram goes by it, so for a poll period no relay covers it. True if one did.
  bool carry_toward(Instant now);
  // If it is out of reach and seldom polled, it is polled at once.
  void on_other_found(Instant now);
  // Some relay has given a pass. If none serves, that may be luck on a lossy line, so a silent one
  // has its quick repeats again.
  void on_line_back(Instant now);

  const std::optional<wire::Announcement>& announcement() const { return announcement_; }
  ByteView signed_announcement() const { return highest_; }
  // Every poll is made here, so that none can be answered with less work than was heard.
  wire::Poll poll_with(uint64_t nonce) const {
    return {.nonce = nonce,
            .edition = announcement_ && !asks_age_ ? announcement_->edition : 0,
            .heard_work = heard_work_};
  }
  // That it is advertising that announcement.
  const Proof& proof() const { return proof_; }
  // It did so at its last proof too. A notice alone does not show that it is still in reach.
  bool hears_half() const { return proved_half_ && announcement_->hears_half(); }
  // If no answer has come by then, a regular poll and its repeat have been lost.
  Instant answer_due() const { return answer_due_; }
  // The best block that the relay holds, and when it last said so.
  const ledger::Hash& held_tip() const { return held_tip_; }
  // It is silent, and knows that it has announced more work than this.
  bool is_silent_with_floor_above(const ledger::Work& work) const {
    return silent_since_ != kNever && floor_ > work;
  }
  Instant last_answered() const {
    if (polling_.empty()) return kLongAgo;
    return std::ranges::max(polling_, {}, &Polling::answered).answered;
  }
  // What was sent before this was probably lost: the pass was bad, or the path was cut.
  Instant mended() const { return mended_; }
  bool advertises(Instant now) const;
  Reason trouble(Instant now) const;
  RelayView view(Instant now) const;
  Memory::Relay memory() const;

 private:
  struct Polling {
    Instant poll_at;
    Instant phase;  // of the regular polls
    Instant polled = kLongAgo;
    Instant answered = kLongAgo;  // when the last poll that was answered in full was sent
    Instant replied = kLongAgo;   // likewise for any reply
    uint32_t unanswered = 0;
    uint32_t unproven = 0;
    uint8_t address = 0;  // of remotes_of() the path
    bool spare = false;
    uint8_t swept = 0;          // While it is carried, its straight polls go round the addresses.
    OneWay* one_way = nullptr;  // It lasts as long as the path's source. Null for a spare.
    bool invited = false;       // The last reply said that the relay takes riders.
    wire::WaitingRiders riders;

    bool has_new_pass() const { return unproven > 0 && unanswered == 0; }
  };

  void add_path(bool spare, const Memory::Relay& memory, Instant now);
  size_t index_of(const transfer::Source& path) const;
  const Polling& polling_of(const transfer::Source& path) const { return polling_[index_of(path)]; }
  bool answers(size_t path, Instant now) const;
  void update_steady();
  bool covered_by(const Contact& near) const;
  void assume_admissions_rtt();
  void adopt_session();
  void on_short_answer(Instant now);
  void doubt_vouchers();
  void doubt_spare_of(size_t path);
  bool is_in_use(const wire::Sealed& sealed, size_t path, Instant sent, Instant now);
  void follow_answer(size_t path, size_t address, const wire::PollReply& reply, Instant arrived);
  bool knows_key(uint16_t epoch) const;
  Instant next_poll(size_t path) const;
  std::span<const wire::Path> remotes_of(size_t path) const;
  transfer::Source* prober_of(size_t route, Instant now) const;
  void note_reach(uint64_t nonce, size_t path, size_t address, Instant arrived);
  void move_to(size_t path, size_t address);
  wire::Poll poll_for(size_t path, uint64_t nonce) const;
  bool calls(const wire::Path& remote, size_t path, Instant now) const;
  void send_poll(size_t path, size_t address, Instant stamped);
  void poll_by_carriers(size_t path, Instant now);
  Instant hurry_carriers(size_t path, Instant now);
  void poll(size_t path, Instant now);
  Instant advance_polls(const Company& company, Instant now);
  void poll_by(Instant latest);
  bool proves(const wire::PollReply& reply, Instant arrived);
  void on_silence(const wire::Silence& silence, size_t path, Instant now);
  bool take_announcement(ByteView bytes, std::optional<Instant> current_at, Instant arrived);

  wire::RosterRelay relay_;
  Context& context_;
  Identity identity_;
  Symptoms symptoms_;
  Farewell farewell_;
  wire::Need need_ = wire::Need::unsaid;  // unless it drains
  std::vector<wire::Path> routes_;  // from each local address to each of the relay's, by the former
  std::vector<Instant> called_;     // by each of those
  ReachLog reach_;
  std::pair<uint64_t, size_t> probe_{};  // the last one's nonce, and its route
  std::vector<transfer::SourcePtr> sources_;
  std::vector<Polling> polling_;
  Instant due_ = kLongAgo;
  Instant mended_ = kLongAgo;
  Instant answer_due_ = kLongAgo;
  Instant provoked_ = kLongAgo;  // by stray data
  bool steady_ = false;          // It is advertising, and no poll of it has just gone unanswered.
  bool covered_ = false;
  bool dispensable_ = false;  // It is out of reach, and the whole mesh covers it.
  Instant carried_ = kLongAgo;
  Instant hurried_until_ = kLongAgo;
  Instant cookie_came_ = kLongAgo;
  Instant sign_of_life_ = kLongAgo;  // a cookie, a welcome or a pass
  uint32_t futile_polls_ = 0;        // after such a sign, and since the last full answer
  bool alone_ = false;
  bool serves_ = false;
  bool serves_directly_ = false;
  bool another_serves_ = false;
  bool lacks_a_block_ = false;
  bool submitting_ = false;
  bool last_chance_ = false;
  bool routeless_ = false;
  bool asks_age_ = false;

  std::optional<wire::Announcement> announcement_;
  Instant announcement_arrived_ = kLongAgo;
  bool undated_ = false;  // Only a notice has brought it, which may have been held up.
  boost::circular_buffer<uint64_t> seen_editions_{8};
  Bytes highest_;  // the signed announcement with most work
  ledger::Work heard_work_{};
  Proof proof_;
  bool proved_half_ = false;
  ledger::Work complete_work_{};
  bool proves_while_behind_ = false;  // by its last answer
  uint32_t proofless_replies_ = 0;    // in a row
  Instant silent_since_ = kNever;
  ledger::Hash held_tip_;
  ledger::Work floor_{};  // as of its last silence

  std::optional<wire::Subscribe> terms_;
  const transfer::Source* subscribed_on_ = nullptr;
  transfer::Source* last_subscribed_on_ = nullptr;  // even if the relay may have forgotten it
};

}  // namespace tessera::client
