// Takes deposits (see wire/deposit.h), and hands them to Offers like any other upload.
//
// Their addresses are unproven, so nothing is sent back, and all depositors together count as one
// network. They can hold no more places, and cause no more work, than one offerer with a session.
// A flood can use that share up.
#pragma once

#include "neighbours/offers.h"
#include "neighbours/serving_port.h"

namespace tessera::neighbours {

class Depository final : wire::Outbox {
 public:
  Depository(ServingPort& port, Offers& offers) : port_(port), offers_(offers) {}

  // False if it is no deposit, or is dropped.
  bool receive(const wire::Sealed& sealed, Instant now);

 private:
  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {}

  ServingPort& port_;
  Offers& offers_;
};

}  // namespace tessera::neighbours
