// A block made ready for sending: its description, its sketch, and repair data on demand.
#pragma once

#include "ledger/block.h"
#include "transfer/coding/segments.h"
#include "transfer/coding/split.h"

namespace tessera::transfer {

// Describes any bytes that start with a header, whether or not they are that header's body.
wire::BlockInfo describe_bytes(ByteView body, size_t sketch_bytes);

// For one thread at a time: repair data is computed when it is first asked for.
class PreparedBlock {
 public:
  explicit PreparedBlock(ledger::BlockPtr block, Split split = {});
  // `info` must be this block's, so that its bytes are not hashed again.
  PreparedBlock(const wire::BlockInfo& info, ledger::BlockPtr block);

  const ledger::BlockPtr& block() const { return block_; }
  const ledger::Hash& hash() const { return block_->hash(); }
  const wire::BlockInfo& info() const { return info_; }
  // It goes with the block toward the relays, and between them.
  const Split& split() const { return split_; }

  // What a request for this part may ask of.
  ByteView bytes(wire::Part part) const;
  // The first `symbols` repair symbols of the body or the sketch, or as many as the code has.
  // The view lasts as long as the prepared block.
  ByteView repair(wire::Part part, uint32_t symbols) const;

 private:
  ledger::BlockPtr block_;
  Split split_;
  Bytes sketch_;
  wire::BlockInfo info_;
  mutable Bytes body_repair_;
  mutable Bytes sketch_repair_;
};
using PreparedBlockPtr = std::shared_ptr<const PreparedBlock>;

}  // namespace tessera::transfer
