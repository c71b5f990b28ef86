// Signs the relay's one announcement, keeps it fresh in the cache, and has subscribers told of it.
// No work is announced before the floor on disk covers it.
#pragma once

#include "slowpath/resync.h"
#include "slowpath/subscribers.h"

namespace tessera::slowpath {

class Announcer {
 public:
  Announcer(Context& context, const Inventory& inventory, Mesh& mesh, Floor& floor,
            const Resync& resync, Subscribers& subscribers)
      : context_(context),
        inventory_(inventory),
        mesh_(mesh),
        floor_(floor),
        resync_(resync),
        subscribers_(subscribers) {}

  void on_new_tip(Arrival arrival) { arrival_ = std::move(arrival); }
  // The signing key may have changed.
  void on_reload() { reissue_ = true; }
  Instant advance(Instant now);

  bool advertising() const { return current_.has_value(); }

 private:
  void fall_silent();
  void sign(const wire::Holdings& holdings, Instant now);

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  Floor& floor_;
  const Resync& resync_;
  Subscribers& subscribers_;
  std::optional<wire::Announcement> current_;
  std::optional<wire::Silence> silence_;
  std::optional<Arrival> arrival_;
  Instant refresh_at_ = kLongAgo;
  Instant told_at_ = kLongAgo;
  bool untold_ = false;
  bool reissue_ = false;
};

}  // namespace tessera::slowpath
