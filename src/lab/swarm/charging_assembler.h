// Charges a client in virtual time for the work that the swarm does only once for all: what a real
// client would have spent on it, whether or not a cache had the answer.
#pragma once

#include <boost/circular_buffer.hpp>

#include "model/costs.h"
#include "swarm/shared_assembler.h"

namespace tessera::swarm {

class ChargingAssembler final : public SharedAssembler {
 public:
  ChargingAssembler(Venue& venue, const KnownBlocks& blocks, const MempoolShare& mempool,
                    SharedChecks& checks, Counters& counters)
      : SharedAssembler(blocks, mempool, checks, counters), venue_(venue) {}

  transfer::RangeSet fill(const wire::BlockInfo& info, transfer::PartBuffer& sketch,
                          transfer::PartBuffer& body) override {
    venue_.charge(model::cost::kClientFill.of(info.body_bytes));
    transfer::RangeSet missing = SharedAssembler::fill(info, sketch, body);
    filled_.push_back({info.header, info.body_bytes - missing.bytes()});
    return missing;
  }
  std::optional<transfer::RangeSet> follow(const wire::BlockInfo& info, ByteView recipe,
                                           transfer::PartBuffer& body) override {
    venue_.charge(model::cost::kClientFollow.of(info.body_bytes));
    std::optional<transfer::RangeSet> missing = SharedAssembler::follow(info, recipe, body);
    if (missing) filled_.push_back({info.header, info.body_bytes - missing->bytes()});
    return missing;
  }
  bool segment_matches(const wire::BlockInfo& info, transfer::PartBuffer& body,
                       size_t index) override {
    venue_.charge(
        model::cost::kClientDigest.of(transfer::segment_range(info.body_bytes, index).size()));
    return SharedAssembler::segment_matches(info, body, index);
  }
  ledger::ParsedBlock finish(const wire::BlockInfo& info, transfer::PartBuffer& body) override {
    const auto found = std::ranges::find(filled_, info.header, &Filled::header);
    const size_t filled =
        found != filled_.end() ? std::min<size_t>(found->bytes, info.body_bytes) : 0;
    venue_.charge(model::cost::kClientFinishKnown.of(filled) +
                  model::cost::kClientFinishNew.of(info.body_bytes - filled));
    return SharedAssembler::finish(info, body);
  }
  transfer::PreparedBlockPtr prepare(const ledger::BlockPtr& block) override {
    venue_.charge(model::cost::kClientPrepare.of(block->bytes().size()));
    return SharedAssembler::prepare(block);
  }
  std::optional<wire::Announcement> verify_announcement(ByteView signed_announcement,
                                                        const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::verify_announcement(signed_announcement, roster);
  }
  std::optional<wire::Attestation> verify_attestation(ByteView signed_attestation,
                                                      const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::verify_attestation(signed_attestation, roster);
  }
  std::optional<wire::Finding> verify_finding(ByteView signed_finding,
                                              const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::verify_finding(signed_finding, roster);
  }
  bool is_valid_pagination(ByteView signed_pagination, const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::is_valid_pagination(signed_pagination, roster);
  }
  bool is_valid_extent(ByteView signed_extent, const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::is_valid_extent(signed_extent, roster);
  }
  std::optional<wire::Manifest> verify_manifest(ByteView signed_manifest,
                                                const wire::Roster& roster) override {
    venue_.charge(model::cost::kClientSignature);
    return SharedAssembler::verify_manifest(signed_manifest, roster);
  }
  std::unique_ptr<transfer::StripeBuffer> make_stripe(const ledger::Hash& block,
                                                      const wire::ObjectInfo& info,
                                                      size_t index) override {
    return std::make_unique<ChargingStripe>(venue_, transfer::StripeLayout(info.bytes),
                                            SharedAssembler::make_stripe(block, info, index));
  }
  transfer::CodedObjectPtr restore(const wire::ObjectInfo& info,
                                   const transfer::StripeSet& stripes) override {
    venue_.charge(model::cost::kClientRestore.of(info.bytes));
    return SharedAssembler::restore(info, stripes);
  }
  // As if k of its stripes were asked for.
  transfer::CodedObjectPtr code_body(const ledger::BlockPtr& block,
                                     const wire::ObjectInfo& info) override {
    venue_.charge(model::cost::kClientStripe.of(info.bytes));
    return SharedAssembler::code_body(block, info);
  }

 private:
  class ChargingStripe final : public transfer::StripeBuffer {
   public:
    ChargingStripe(Venue& venue, const transfer::StripeLayout& layout,
                   std::unique_ptr<StripeBuffer> buffer)
        : StripeBuffer(layout, 0),
          venue_(venue),
          bytes_(layout.data_bytes()),
          buffer_(std::move(buffer)) {}

    void write(uint32_t piece, ByteView bytes) override { buffer_->write(piece, bytes); }
    transfer::StripePtr finish(const std::vector<bool>& present) override {
      venue_.charge(model::cost::kClientStripe.of(bytes_));
      return buffer_->finish(present);
    }

   private:
    Venue& venue_;
    size_t bytes_;
    std::unique_ptr<StripeBuffer> buffer_;
  };

  // What was taken from the mempool or from pages is not hashed again.
  struct Filled {
    ledger::Header header;
    size_t bytes = 0;
  };

  Venue& venue_;
  boost::circular_buffer_space_optimized<Filled> filled_{8};  // the latest blocks and pages
};

}  // namespace tessera::swarm
