// The neighbours that a client knows, and which of them it watches.
//
// 1. It knows those that it was given by name, its tunnels' stand-ins, up to 8 in its own AS and 24
//    elsewhere. All have their sessions ready, and each owns a stripe.
// 2. A listed one keeps its place by being of use. It yields to a newcomer once it has failed, or
//    has brought nothing for four tips. So places rotate, and to be listed first gains nothing.
// 3. One that has not been of use yet also yields to even out the stripes. A parent does neither.
// 4. No relay's list takes places from one that has fewer, but for failed ones until it has half.
// 5. It always watches those that are *close*: the four that answer soonest while a relay is in
//    reach, and otherwise eight, or twelve if it serves. Half of the first eight are from its own
//    AS.
// 6. While it misses any relay, or a block is overdue, it watches the others too. They tell late,
//    since they are seldom needed.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/neighbour.h"

namespace tessera::neighbours {

inline constexpr size_t kMostNamed = 16;

class Neighbourhood {
 public:
  // What decides whom to watch, and for what.
  struct Needs {
    bool direct = true;  // A relay is in reach.
    bool serves = false;
    bool watches_all = false;
    const Neighbour* guide = nullptr;  // the way to the relays, if none is in reach
    uint64_t bad_bodies = 0;           // One more may have shown up a liar.

    bool operator==(const Needs&) const = default;
  };
  using Members = std::vector<std::shared_ptr<Neighbour>>;
  using Reserve = boost::circular_buffer_space_optimized<std::pair<wire::Endpoint, Origin>>;

  // `on_leaving` is told before a neighbour is forgotten.
  Neighbourhood(const Setup& setup, std::function<void(const Neighbour&)> on_leaving)
      : setup_(setup), on_leaving_(std::move(on_leaving)) {}

  // Does nothing if it is known, cannot be reached from this client's addresses, or finds no place.
  void add(const wire::Endpoint& address, Origin origin, Instant now);
  // Ends those of the family that a pool does not show.
  void end_other_family();
  // Adds those of the reserve that are of the family which it shows.
  void add_reserve(Instant now);
  // Those that were noted under Setup::keeps_reserve.
  const Reserve& reserve() const { return reserve_; }
  // The connection of this stand-in has ended.
  void end(const wire::Endpoint& stand_in);

  const Members& members() const { return members_; }
  size_t answering() const { return answering_; }
  // It grows whenever members() changes.
  uint64_t changes() const { return changes_; }
  // The one that sealed this, if any.
  Neighbour* sender_of(const wire::Sealed& sealed) const;

  bool on_greeting(const wire::Greeting& greeting, uint16_t local, Instant arrived);
  void on_watching(Neighbour& neighbour, const wire::Watching& watching, Instant arrived);
  void set_needs(const Needs& needs, Instant now);
  void poll_within(Neighbour& neighbour, Duration gap);
  void review(uint64_t turn);

  // `terms` gives a poll's work and marks.
  Instant advance(const std::function<wire::Watch()>& terms, Instant now);

 private:
  std::optional<size_t> place_for(const wire::Endpoint& address, Origin origin) const;
  void choose_watched();

  const Setup& setup_;
  std::function<void(const Neighbour&)> on_leaving_;
  Members members_;  // by place
  Reserve reserve_{32};
  Needs needs_;
  const ledger::Entry* tip_ = nullptr;  // only ever compared
  boost::circular_buffer<Instant> tips_moved_{4};
  size_t answering_ = 0;
  uint64_t changes_ = 0;
  bool newcomers_ = false;  // Some have begun to answer since the last choice.
  Instant due_ = kNever;
};

}  // namespace tessera::neighbours
