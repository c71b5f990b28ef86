#include "swarm/known_objects.h"

#include <set>

#include "swarm/setup.h"

namespace tessera::swarm {
namespace {

using transfer::CodedObject;
using transfer::CodedObjectPtr;
using wire::kPieceBytes;

// Of the piece with which these bytes end. Transactions have runs in common, so it takes several.
uint64_t key_of(ByteView bytes) {
  uint64_t key = 0;
  for (size_t back = sizeof key; back < kPieceBytes; back += kPieceBytes / 4)
    key = std::rotl(key, 7) + Reader(bytes.last(back)).get<uint64_t>();
  return key;
}

class ComparingStripe final : public transfer::StripeBuffer {
 public:
  ComparingStripe(const CodedObject& truth, size_t index, Counters& counters)
      : StripeBuffer(truth.layout(), truth.info().digests.at(index)),
        truth_(truth.stripe(index)),
        counters_(counters) {}

  void write(uint32_t piece, ByteView bytes) override {
    counters_.compared_bytes += kPieceBytes;
    const uint8_t* truth = true_piece(piece).data();
    if (truth == bytes.data() || std::memcmp(truth, bytes.data(), kPieceBytes) == 0) return;
    wrong_.insert(piece);
    StripeBuffer::write(piece, bytes);
  }

  transfer::StripePtr finish(const std::vector<bool>& present) override {
    if (wrong_.empty()) return truth_;
    ++counters_.private_copies;
    for (uint32_t piece = 0; piece < present.size(); ++piece) {
      if (present[piece] && !wrong_.contains(piece)) StripeBuffer::write(piece, true_piece(piece));
    }
    return StripeBuffer::finish(present);
  }

 private:
  ByteView true_piece(size_t piece) const {
    return ByteView(*truth_).subspan(piece * kPieceBytes, kPieceBytes);
  }

  transfer::StripePtr truth_;
  std::set<uint32_t> wrong_;
  Counters& counters_;
};

}  // namespace

CodedObjectPtr KnownObjects::find(const wire::ObjectInfo& info, const ledger::BlockPtr& block) {
  const std::scoped_lock lock(mutex_);
  if (block && block->bytes().size() == info.bytes && !bodies_.contains(block->hash())) {
    const auto body = std::make_shared<CodedObject>(block, block->bytes());
    bodies_.emplace(block->hash(), body);
    objects_.emplace(body->info(), body);
  }
  const auto found = objects_.find(info);
  return found != objects_.end() ? found->second : nullptr;
}

CodedObjectPtr KnownObjects::add(const wire::ObjectInfo& info, ByteView bytes) {
  const auto copy = std::make_shared<const Bytes>(bytes.begin(), bytes.end());
  const auto object = std::make_shared<CodedObject>(copy, *copy);
  if (object->info() != info) return nullptr;
  const std::scoped_lock lock(mutex_);
  return objects_.emplace(info, object).first->second;
}

CodedObjectPtr SharedObjects::find(KnownObjects& all, const wire::ObjectInfo& info,
                                   const ledger::BlockPtr& block) {
  if (const auto found = objects_.find(info); found != objects_.end()) return found->second;
  const CodedObjectPtr object = all.find(info, block);
  if (!object) return nullptr;
  for (size_t index = 0; index < wire::kCodedStripes; ++index) {
    const transfer::StripePtr stripe = object->stripe(index);
    for (size_t end = kPieceBytes; end <= stripe->size(); end += kPieceBytes)
      by_piece_[key_of(ByteView(*stripe).first(end))] = stripe.get();
  }
  return objects_[info] = object;
}

ByteView SharedObjects::stripe_for(ByteView datagram) const {
  if (datagram.size() < kPieceBytes) return {};
  const auto found = by_piece_.find(key_of(datagram));
  return found != by_piece_.end() ? ByteView(*found->second) : ByteView();
}

std::unique_ptr<transfer::StripeBuffer> make_comparing_stripe(const CodedObject& truth,
                                                              size_t index, Counters& counters) {
  return std::make_unique<ComparingStripe>(truth, index, counters);
}

}  // namespace tessera::swarm
