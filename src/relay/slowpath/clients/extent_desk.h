// Tells clients how far this relay's chain goes, and brings them each other relay's word of its
// own.
#pragma once

#include "slowpath/context.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/mesh.h"
#include "transfer/roll_call.h"

namespace tessera::slowpath {

class ExtentDesk {
 public:
  ExtentDesk(Context& context, const Inventory& inventory, Mesh& mesh)
      : context_(context), inventory_(inventory), mesh_(mesh) {}

  void on_ask(const wire::Channel& client, const wire::AskExtents& ask, Instant now);
  void on_ask(Peer& peer, const wire::AskExtents& ask);
  void on_answer(const wire::SignedExtent& answer);
  Instant advance(Instant now);

 private:
  Instant advance(transfer::RollCall& roll, uint64_t asked, Instant now);
  Bytes sign(const wire::Nonce& root) const;

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  transfer::RollCall for_clients_{[this] { return context_.random(); }};
  transfer::RollCall for_peers_{[this] { return context_.random(); }};
  uint64_t asked_by_peers_ = 0;  // by each of those who wait
};

}  // namespace tessera::slowpath
