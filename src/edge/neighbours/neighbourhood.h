// The neighbours that a client knows, and which of them it watches.
//
// It knows those that it was given by name, up to 8 in its own AS and 24 elsewhere. A listed one
// keeps its place for as long as it answers and does not lie, so new servers cannot push out those
// that have served well; but no relay's list keeps more places than another's. It watches the
// eight that answer soonest (twelve if it serves), four of them from its own AS. The others are in
// reserve, with their sessions ready.
#pragma once

#include "neighbours/neighbour.h"

namespace tessera::neighbours {

inline constexpr size_t kMostNamed = 16;

class Neighbourhood {
 public:
  // What decides whom to watch, and for what.
  struct Needs {
    bool direct = true;  // A relay is in reach.
    bool serves = false;
    const Neighbour* guide = nullptr;  // the way to the relays, if none is in reach
    uint64_t bad_bodies = 0;           // One more may have shown up a liar.

    bool operator==(const Needs&) const = default;
  };
  using Members = std::vector<std::shared_ptr<Neighbour>>;

  // `on_leaving` is told before a neighbour is forgotten.
  Neighbourhood(const Setup& setup, std::function<void(const Neighbour&)> on_leaving)
      : setup_(setup), on_leaving_(std::move(on_leaving)) {}

  // Does nothing if it is known, cannot be reached from this client's addresses, or finds no place.
  void add(const wire::Endpoint& address, Origin origin, Instant now);

  const Members& members() const { return members_; }
  size_t answering() const { return answering_; }
  // It grows whenever members() changes.
  uint64_t changes() const { return changes_; }
  // The one that sealed this, if any.
  Neighbour* sender_of(const wire::Sealed& sealed) const;

  bool on_greeting(const wire::Greeting& greeting, Instant arrived);
  void on_watching(Neighbour& neighbour, const wire::Watching& watching, Instant arrived);
  void set_needs(const Needs& needs);
  void poll_within(Neighbour& neighbour, Duration gap);

  // `terms` gives a poll's work and marks.
  Instant advance(const std::function<wire::Watch()>& terms, Instant now);

 private:
  std::optional<size_t> place_for(Origin origin) const;
  void choose_watched(Instant now);

  const Setup& setup_;
  std::function<void(const Neighbour&)> on_leaving_;
  Members members_;  // by place
  Needs needs_;
  size_t answering_ = 0;
  uint64_t changes_ = 0;
  Instant choose_at_ = kNever;
  Instant due_ = kNever;
};

}  // namespace tessera::neighbours
