// Checks that a claimed anchor follows by the rules from a trusted one, by one holder's headers.
//
// It works downwards, a stretch at a time: the holder claims an older anchor, and the headers from
// there must lead to exactly the anchor that was reached before. So memory is one stretch, and the
// work above the lowest anchor is known to have been done long before the check ends.
#pragma once

#include "transfer/tracking/stretch.h"

namespace tessera::client {

class ChainCheck {
 public:
  // 1.4 MB on the wire, and 3 MB of tree if its headers are kept.
  static constexpr ledger::Height kStretch = 16'384;

  // `top` is what is to be checked. The holder may state it differently, but for its header.
  ChainCheck(const ledger::ChainParams& chain, const ledger::Anchor& top, bool keeps_headers)
      : chain_(chain), top_(top), lowest_(top), keeps_headers_(keeps_headers) {}

  void on_anchor(const wire::ChainAnchor& message, Instant now) {
    if (stretch_) stretch_->on_anchor(message, now);
  }
  void on_page(const wire::Headers& page) {
    if (stretch_) stretch_->on_page(page);
  }
  void pause(Instant now);

  struct Outcome {
    std::optional<ledger::HeaderTree>
        passed;           // rooted in the new lowest(), with the stretch if it is kept
    bool failed = false;  // It may be tried again, from where it was.
    Instant next = kNever;
  };
  // No stretch reaches below `stop`, if it begins above it.
  Outcome advance(const transfer::Holder& holder, ledger::Height stop, Instant now, WallTime wall);

  const ledger::Anchor& top() const { return top_; }
  const ledger::Anchor& lowest() const { return lowest_; }

 private:
  std::reference_wrapper<const ledger::ChainParams> chain_;
  ledger::Anchor top_;
  ledger::Anchor lowest_;
  bool keeps_headers_;
  std::optional<transfer::Stretch> stretch_;
  Instant deadline_;
};

}  // namespace tessera::client
