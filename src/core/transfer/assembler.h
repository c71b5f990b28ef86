// The costly steps of receiving: holding bytes, filling them in from known transactions, and
// checking them. They sit behind an interface so that many clients in one process can share the
// memory and the work for identical content.
#pragma once

#include <memory>

#include "ledger/block.h"
#include "transfer/coding/prepared_block.h"
#include "transfer/coding/sketch.h"
#include "transfer/coding/stripe_buffer.h"
#include "transfer/mempool.h"
#include "transfer/stock.h"
#include "wire/survey.h"

namespace tessera::transfer {

// Where the bytes of one part of one block are put together.
class PartBuffer {
 public:
  virtual ~PartBuffer() = default;
  // Always within the part. After a failed check, bytes may be written a second time.
  virtual void write(uint32_t offset, ByteView bytes) = 0;
  // The whole part. Bytes not yet written have no particular value.
  virtual ByteView bytes() = 0;
  // Parses the part as a block. A buffer may give its bytes up to a block that parses.
  virtual ledger::ParsedBlock parse();

  // What a sketch or a recipe put into this body. It saves hashing them again.
  ledger::Guesses filled_from;
};

// Zeroed bytes in memory of its own.
std::unique_ptr<PartBuffer> make_own_buffer(size_t size);

// This class does every step itself, in memory of its own.
class Assembler {
 public:
  // `witness_time` is the chain's.
  explicit Assembler(const Mempool* mempool = nullptr, uint32_t witness_time = 0)
      : mempool_(mempool), witness_time_(witness_time) {}
  virtual ~Assembler() = default;

  // Whether its mempool holds any.
  virtual bool knows_transactions() const { return mempool_ != nullptr && !mempool_->empty(); }
  // Whether to fetch this block's sketch before its body.
  bool wants_sketch(const wire::BlockInfo& info) const {
    return info.sketch_bytes > 0 && (knows_transactions() || stock_.promises(info));
  }
  // The client fills it.
  Stock& stock() { return stock_; }

  // `part` is the body or the sketch.
  virtual std::unique_ptr<PartBuffer> make_buffer(const wire::BlockInfo& info, wire::Part part);

  // Writes to `body` all that the sketch and the known transactions give, and returns what they do
  // not give: all of the body if the sketch is malformed.
  virtual RangeSet fill(const wire::BlockInfo& info, PartBuffer& sketch, PartBuffer& body);
  // The same for a recipe. Nothing if that is malformed, or refers to a page that is not held.
  virtual std::optional<RangeSet> follow(const wire::BlockInfo& info, ByteView recipe,
                                         PartBuffer& body);

  // Whether a segment, all of which has been written, matches its digest.
  virtual bool segment_matches(const wire::BlockInfo& info, PartBuffer& body, size_t index);
  // Checks a body of which every byte has been written. After a success the buffer is spent.
  virtual ledger::ParsedBlock finish(const wire::BlockInfo& info, PartBuffer& body);

  virtual std::optional<wire::Announcement> verify_announcement(ByteView signed_announcement,
                                                                const wire::Roster& roster);
  virtual std::optional<wire::Attestation> verify_attestation(ByteView signed_attestation,
                                                              const wire::Roster& roster) {
    return wire::verify<wire::Attestation>(signed_attestation, roster);
  }
  virtual std::optional<wire::Finding> verify_finding(ByteView signed_finding,
                                                      const wire::Roster& roster) {
    return wire::verify<wire::Finding>(signed_finding, roster);
  }
  virtual bool is_valid_pagination(ByteView signed_pagination, const wire::Roster& roster);
  virtual bool is_valid_extent(ByteView signed_extent, const wire::Roster& roster);
  virtual PreparedBlockPtr prepare(const ledger::BlockPtr& block) {
    return std::make_shared<PreparedBlock>(block);
  }

  // Nothing unless a relay signed it, and its sizes are those of a block.
  virtual std::optional<wire::Manifest> verify_manifest(ByteView signed_manifest,
                                                        const wire::Roster& roster);
  // ObjectDecoder's two steps.
  virtual std::unique_ptr<StripeBuffer> make_stripe(const ledger::Hash& block,
                                                    const wire::ObjectInfo& info, size_t index);
  virtual CodedObjectPtr restore(const wire::ObjectInfo& info, const StripeSet& stripes) {
    return restore_object(info, stripes);
  }
  // The body of a block that has come by any way. Null unless it has `info`'s size.
  virtual CodedObjectPtr code_body(const ledger::BlockPtr& block, const wire::ObjectInfo& info);

 private:
  RangeSet fill_slots(const wire::BlockInfo& info, std::span<const Sketch::Slot> slots,
                      PartBuffer& body);

  Stock stock_;
  const Mempool* mempool_;
  uint32_t witness_time_;
};

}  // namespace tessera::transfer
