// Whether a client's silence means anything. It does only if the relays that the client reports to
// have served by turns, and been heard, ever since: in any break the client may have said that it
// leaves. And this relay must have heard most of the roster, or the client may just have moved to
// the others. So a relay that stops, or is cut off, or is of a release that sends no news, makes
// nobody seem lost.
//
// A relay's *watch* is the time for which it has advertised and its news have come without a break.
// A restart is none if it serves again within kPause, since all restart at once when an edition
// moves them. A client that stops just then, and reaches no relay with that, is like one that has
// crashed.
#pragma once

#include <map>

#include "overview/messages.h"
#include "overview/record.h"
#include "wire/roster.h"

namespace tessera::overview {

class Witnesses {
 public:
  // Three of its news in a row.
  static constexpr Duration kBreak = 3500ms;

  // A restart takes 2 s, and the news on either side of it up to 3 s more.
  static constexpr Duration kPause = 8s;

  // A time without a break.
  struct Span {
    Instant since = kNever;
    Instant until = kLongAgo;

    void extend(Instant now);
    bool covers(Instant from, Instant now) const { return since <= from && now <= until + kPause; }
  };

  struct Relay {
    Vitals vitals;
    FrontsNews site;
    Instant site_heard = kLongAgo;
    // When its site last told of a drain, of a lost front, and of one that was not lost before.
    Instant drained = kLongAgo;
    Instant lacked_front = kLongAgo;
    Instant lost_front = kLongAgo;
    Instant heard = kLongAgo;
    Instant watching_since = kNever;  // without even a pause
    Span watch;
    uint32_t run = 0;
    uint32_t serial = 0;
    double lost = 0;  // of its last news
  };

  void set_roster(const wire::Roster& roster);
  // Also for this relay's own. False for a repeat, and for a relay that is not on the roster.
  bool on_news(wire::RelayId from, const News& news, Instant now);
  void on_fronts(wire::RelayId from, const FrontsNews& news, Instant now);
  // This relay's last run watched its clients until then.
  void resume(Instant until);
  // Call it before the next two.
  void review(Instant now);

  // It would have been heard if it had a path to a relay, or had left.
  bool watch(const Client& client) const;
  // The news of over half of the relays have come since then. Otherwise kNever.
  Instant hearing_since() const { return hearing_since_; }
  Instant watching_since(wire::RelayId relay) const;
  // The lowest but `own` that says so.
  std::optional<wire::RelayId> draining_peer(wire::RelayId own, Instant now) const;
  const std::map<wire::RelayId, Relay>& relays() const { return relays_; }

 private:
  std::map<wire::RelayId, Relay> relays_;
  Instant hearing_since_ = kNever;
  Span hearing_;
  Instant reviewed_;
};

}  // namespace tessera::overview
