// Which of the clients that have lost the relays together are more than churn.
//
// *A few* is 3 among dozens of clients and 14 among 70,000: more than one user's machines.
//
// 1. A pool on a detour; or nodes on detours, if they are a few or a hundredth of all. They are
//    alive, so they have not just gone away.
// 2. Silent pools with a twentieth of the mining power. A client before 0.5.0 cannot say that it
//    stops, so the largest pool among those is left out.
// 3. Whoever was lost at the same time as one of those, in the same AS.
// 4. A few in one prefix or AS, if they are half of its clients, or a few more than an eighth.
// 5. All of them, if the loss is *wide*: 2% of all clients and their square root, each counted
//    without the AS that has most. Beside such pools, a few at the same time are enough.
//    Those that fell silent before the first quarter did are churn.
//
// So whatever one AS does with clients of its own, it neither begins an incident elsewhere nor
// takes away the grounds for one. It can only make a true loss look wide, so that the clients which
// crashed at about that time are named too.
#pragma once

#include "overview/census.h"

namespace tessera::overview {

class Grounds {
 public:
  // The sites of `lost` must have their pools' shares. If they are in an incident already,
  // its loss stays wide while `least_wide` are left.
  Grounds(const Census& census, std::span<const Client* const> lost,
          std::optional<size_t> least_wide, Instant now);

  // It must be one of `lost`.
  bool cover(const Client& client) const;

 private:
  bool stands_out(const Client& client) const;
  bool is_much(uint32_t lost, uint32_t known) const;

  const Census& census_;
  Instant now_;
  Duration together_;  // Clients that one cause has struck were last heard within this.
  uint32_t few_ = 0;
  Instant wide_since_ = kNever;
  Instant wide_until_ = kNever;
  bool many_detours_ = false;
  bool much_mining_ = false;
  boost::unordered_flat_map<uint64_t, uint32_t> by_prefix_;
  boost::unordered_flat_map<uint64_t, uint32_t> by_owner_;
  boost::unordered_flat_map<uint64_t, Instant> marked_owners_;
};

}  // namespace tessera::overview
