// Answers AskBlocks: small blocks from the store, and descriptions of the others.
//
// The answers count against the same rate and shares as old headers do, and a question that would
// exceed those or keep the disk busy is dropped. Its asker then fetches each block by itself.
#pragma once

#include "slowpath/clients/header_service.h"
#include "slowpath/context.h"
#include "wire/small_blocks.h"

namespace tessera::slowpath {

class SmallBlocks {
 public:
  SmallBlocks(Context& context, const Inventory& inventory, HeaderService& headers)
      : context_(context), inventory_(inventory), headers_(headers) {}

  void answer(wire::Channel& channel, const wire::AskBlocks& ask, Instant now);

 private:
  Context& context_;
  const Inventory& inventory_;
  HeaderService& headers_;
  size_t loading_ = 0;
};

}  // namespace tessera::slowpath
