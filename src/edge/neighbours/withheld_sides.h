// Notices that the relays name side blocks of which a client's neighbours have told it nothing.
//
// An attestation marks its relay's side blocks. If no announcement that the client has had fits
// that mark, its guide passes on attestations and withholds news, and other ways must be tried. A
// lying relay can so make the client search, and no more.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "wire/nonce_tree.h"
#include "wire/statements.h"

namespace tessera::neighbours {

class WithheldSides {
 public:
  // Both are validly signed.
  void on_announcement(const wire::Announcement& announcement) {
    const uint64_t digest = announcement.holdings.sides_digest();
    if (digest == 0) return;
    Digests& its = named_.try_emplace(announcement.relay, kKept).first->second;
    if (std::ranges::count(its, digest) == 0) its.push_back(digest);
  }
  void on_attested(const wire::Attestation& attestation, Instant now) {
    const bool has_sides = attestation.hears_half() && !attestation.may_have_sides(0);
    if (has_sides && !any(now)) last_ = {attestation, now + wire::kWordLife};
    if (attestation.relay == last_.first.relay && attestation.time_ms > last_.first.time_ms)
      last_ = {attestation, has_sides ? now + wire::kWordLife : kLongAgo};
  }

  bool any(Instant now) const {
    const auto fits = [&](uint64_t digest) { return last_.first.may_have_sides(digest); };
    return now < last_.second &&
           std::ranges::none_of(
               named_, [&](const auto& relay) { return std::ranges::any_of(relay.second, fits); });
  }

 private:
  using Digests = boost::circular_buffer<uint64_t>;
  // Only one relay's announcement of the same holdings is read, and the attester may lag behind it.
  static constexpr size_t kKept = 4;

  std::map<wire::RelayId, Digests> named_;
  // With its end. While it does not fit, only its own relay's next one replaces it.
  std::pair<wire::Attestation, Instant> last_{{}, kLongAgo};
};

}  // namespace tessera::neighbours
