// Tells the peers what the fast path's clients have asked for, and enters what they tell.
#pragma once

#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class UsageExchange {
 public:
  UsageExchange(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {}

  void on_usage(const wire::Usage& usage, Instant now) const;
  Instant advance(Instant now);

 private:
  Context& context_;
  Mesh& mesh_;
  Instant send_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
