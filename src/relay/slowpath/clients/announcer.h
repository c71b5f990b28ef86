// Signs the relay's one announcement, keeps it fresh at the fronts, and has subscribers told of it.
// No work is announced before the floor on disk covers it, and nothing while the tip is damaged: a
// pool with a hidden address takes an announcement for a receipt.
#pragma once

#include "slowpath/forecast/forecast.h"
#include "slowpath/mesh/lag.h"
#include "slowpath/mesh/resync.h"

namespace tessera::slowpath {

class Announcer {
 public:
  Announcer(Context& context, const Inventory& inventory, Mesh& mesh, Floor& floor,
            const Resync& resync, Lag& lag, const Forecast& forecast)
      : context_(context),
        inventory_(inventory),
        mesh_(mesh),
        floor_(floor),
        resync_(resync),
        lag_(lag),
        forecast_(forecast) {}

  // Signs the manifest of a block that has just been accepted.
  void make_parcel(Arrival& arrival, const ledger::Entry& entry);
  void on_new_tip(Arrival arrival);
  // A block with the tip's work. The first for each tip is told at once, and pushed.
  void on_rival(Arrival arrival, ledger::Height height);
  // The signing key may have changed.
  void on_reload() { reissue_ = true; }
  Instant advance(Instant now);

  bool advertising() const { return current_.has_value(); }
  bool hears_half() const { return current_ && current_->hears_half(); }
  // Whether the relay may prove, in any way, that its announcement is the news.
  bool current() const { return advertising() && !lag_.behind(); }
  // Empty unless it is behind its peers.
  std::string behind_because() const { return lag_.behind() ? lag_.reason() : ""; }

 private:
  void fall_silent();
  void tell(ByteView announcement, const ledger::Work& work, std::optional<Arrival> tip);
  uint64_t heard_mask() const { return mesh_.announced_mask() & ~lag_.lapsed_mask(); }
  void sign(const wire::Holdings& holdings, Instant now);

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  Floor& floor_;
  const Resync& resync_;
  Lag& lag_;
  const Forecast& forecast_;
  std::optional<wire::Announcement> current_;
  std::optional<wire::Silence> silence_;
  std::optional<Arrival> arrival_;
  std::optional<Arrival> rival_;
  std::vector<Arrival> unpushed_;  // parents first
  bool has_rival_ = false;
  Instant refresh_at_ = kLongAgo;
  Instant tip_since_ = kLongAgo;
  Instant told_at_ = kLongAgo;
  bool untold_ = false;
  bool reissue_ = false;
};

}  // namespace tessera::slowpath
