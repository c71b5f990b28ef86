// Lets many clients share memory and checks, as long as what they received is identical.
//
// Every byte that a client writes is compared with the true one, and every offset must have been
// written. Only then does the client get the true block without hashing it again. At the first
// difference, or with a gap, it gets a copy of its own, and the real checks run on that.
#pragma once

#include <mutex>

#include "swarm/known_blocks.h"
#include "swarm/setup.h"
#include "transfer/assembler.h"
#include "wire/extent.h"
#include "wire/signed_pages.h"

namespace tessera::swarm {

// What has become of signed statements, by the signature's last bytes.
template <class Statement>
using Verified = boost::unordered_flat_map<uint64_t, std::pair<Bytes, std::optional<Statement>>>;

// Under a hijack the relays sign hundreds of attestations a second, and every thread sees each.
struct AllThreadsAttestations {
  std::mutex mutex;
  Verified<wire::Attestation> verified;
};

// Does each distinct piece of work once: checking a signature, preparing a block. For one thread
// and the editions of one roster.
class SharedChecks {
 public:
  // `on_new` is told of each valid announcement that is not in the cache.
  explicit SharedChecks(std::function<void(const wire::Announcement&)> on_new,
                        AllThreadsAttestations* all_threads = nullptr)
      : on_new_(std::move(on_new)), all_threads_(all_threads) {}

  std::optional<wire::Announcement> verify(ByteView bytes, const wire::Roster& roster);
  std::optional<wire::Attestation> verify_attestation(ByteView bytes, const wire::Roster& roster);
  std::optional<wire::Finding> verify_finding(ByteView bytes, const wire::Roster& roster);
  std::optional<wire::Manifest> verify_manifest(ByteView bytes, const wire::Roster& roster);
  bool is_valid_pagination(ByteView bytes, const wire::Roster& roster);
  bool is_valid_extent(ByteView bytes, const wire::Roster& roster);
  SharedObjects& objects() { return objects_; }
  // For a block that lasts as long as this does.
  transfer::PreparedBlockPtr prepare(const ledger::BlockPtr& block);
  // The last few that were prepared, which are those that servers are likely to be sending.
  const std::deque<ByteView>& latest_bodies() const { return latest_bodies_; }

  SharedRecipes& recipes() { return recipes_; }

  // As KnownBlocks::find(), but without its lock from the second time on.
  const KnownBlock* find(const ledger::Hash& block, const KnownBlocks& blocks);
  // The slots of `known` whose transactions a source has too, a bit each; empty if there are none.
  std::vector<uint64_t> slots_in(const KnownBlock& known,
                                 std::span<const ledger::Block* const> sources,
                                 const KnownBlocks& blocks);

 private:
  struct Overlaps {
    const KnownBlock* known = nullptr;
    boost::unordered_flat_map<const ledger::Block*, std::vector<uint64_t>> by_source{};
  };

  std::function<void(const wire::Announcement&)> on_new_;
  AllThreadsAttestations* all_threads_;
  Verified<wire::Announcement> announcements_;
  Verified<wire::Attestation> attestations_;
  Verified<wire::Finding> findings_;
  Verified<wire::Manifest> manifests_;
  Verified<wire::Pagination> paginations_;
  Verified<wire::Extent> extents_;
  SharedObjects objects_;
  SharedRecipes recipes_;
  boost::unordered_flat_map<const ledger::Block*, transfer::PreparedBlockPtr> prepared_;
  boost::unordered_flat_map<ledger::Hash, const KnownBlock*, std::hash<ledger::Hash>> found_;
  std::deque<Overlaps> overlaps_;  // the latest first
  std::deque<ByteView> latest_bodies_;
};

class SharedAssembler : public transfer::Assembler {
 public:
  SharedAssembler(const KnownBlocks& blocks, const MempoolShare& mempool, SharedChecks& checks,
                  Counters& counters)
      : blocks_(blocks), mempool_(mempool), checks_(checks), counters_(counters) {}

  bool knows_transactions() const override { return mempool_.any(); }
  std::unique_ptr<transfer::PartBuffer> make_buffer(const wire::BlockInfo& info,
                                                    wire::Part part) override;
  transfer::RangeSet fill(const wire::BlockInfo& info, transfer::PartBuffer& sketch,
                          transfer::PartBuffer& body) override;
  std::optional<transfer::RangeSet> follow(const wire::BlockInfo& info, ByteView recipe,
                                           transfer::PartBuffer& body) override;
  bool segment_matches(const wire::BlockInfo& info, transfer::PartBuffer& body,
                       size_t index) override;
  transfer::PreparedBlockPtr prepare(const ledger::BlockPtr& block) override;
  std::optional<wire::Attestation> verify_attestation(ByteView signed_attestation,
                                                      const wire::Roster& roster) override {
    return checks_.verify_attestation(signed_attestation, roster);
  }
  std::optional<wire::Finding> verify_finding(ByteView signed_finding,
                                              const wire::Roster& roster) override {
    return checks_.verify_finding(signed_finding, roster);
  }
  bool is_valid_pagination(ByteView signed_pagination, const wire::Roster& roster) override {
    return checks_.is_valid_pagination(signed_pagination, roster);
  }
  bool is_valid_extent(ByteView signed_extent, const wire::Roster& roster) override {
    return checks_.is_valid_extent(signed_extent, roster);
  }
  ledger::ParsedBlock finish(const wire::BlockInfo& info, transfer::PartBuffer& body) override;
  std::optional<wire::Announcement> verify_announcement(ByteView signed_announcement,
                                                        const wire::Roster& roster) override {
    return checks_.verify(signed_announcement, roster);
  }
  std::optional<wire::Manifest> verify_manifest(ByteView signed_manifest,
                                                const wire::Roster& roster) override {
    return checks_.verify_manifest(signed_manifest, roster);
  }
  std::unique_ptr<transfer::StripeBuffer> make_stripe(const ledger::Hash& block,
                                                      const wire::ObjectInfo& info,
                                                      size_t index) override;
  transfer::CodedObjectPtr restore(const wire::ObjectInfo& info,
                                   const transfer::StripeSet& stripes) override;
  transfer::CodedObjectPtr code_body(const ledger::BlockPtr& block,
                                     const wire::ObjectInfo& info) override;

 private:
  transfer::CodedObjectPtr find_object(const ledger::Hash& block, const wire::ObjectInfo& info);
  std::vector<uint64_t> slots_in_stock(const KnownBlock& known);

  const KnownBlocks& blocks_;
  MempoolShare mempool_;
  SharedChecks& checks_;
  Counters& counters_;
};

}  // namespace tessera::swarm
