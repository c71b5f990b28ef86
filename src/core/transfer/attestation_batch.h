// The askers that one attestation will answer. A relay signs the root of their nonces, and a
// serving client asks for that root in its turn.
//
// Everything in it is divided by network, so that no asker can spend another's:
//   - Places. One network has a quarter of them at most. When all are taken, the network with most
//     gives one up, and among equals one that no asker can foresee.
//   - The branch. Each network has a tree of its own, so its askers lengthen only their own.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <set>

#include "wire/neighbour_messages.h"
#include "wire/networks.h"

namespace tessera::transfer {

class AttestationBatch {
 public:
  // `own` is the caller's nonce, which must be random and secret until close(). There are at least
  // four places.
  AttestationBatch(size_t places, const wire::Nonce& own) : places_(places), own_(own) {}

  size_t size() const { return size_; }
  // Only before close().
  void add(const wire::Channel& asker, const wire::Nonce& nonce, Instant now);
  // Adds those of `earlier` that are not here, while an answer is still of use to them.
  void adopt(const AttestationBatch& earlier, Instant now);
  // Those who are in `later` too have had a newer answer, and need none for this batch.
  void leave_to(const AttestationBatch& later);

  // Returns the root.
  const wire::Nonce& close();
  const wire::Nonce& root() const { return top_->root(); }
  // `above` leads from root() to the attestation's.
  void answer(ByteView signed_attestation, const wire::Branch& above, uint8_t hops);
  // The same with any other message.
  using Send = std::function<void(wire::Channel&, const wire::Nonce&, const wire::Branch&)>;
  void answer(const wire::Branch& above, const Send& send);

 private:
  struct Asker {
    wire::Channel channel;
    wire::Nonce nonce;
    Instant asked;
    bool waits = true;
  };
  using Share = std::tuple<size_t, uint64_t, wire::Network>;  // its askers, and its lot

  boost::unordered_flat_set<uint64_t> sessions() const;
  Share share_of(wire::Network network, size_t askers) const;
  void resize_share(wire::Network network, size_t from, size_t to);

  size_t places_;
  wire::Nonce own_;
  size_t size_ = 0;
  std::map<wire::Network, std::vector<Asker>> askers_;
  std::set<Share> shares_;
  std::vector<wire::NonceTree> trees_;  // in the order of `askers_`
  std::optional<wire::NonceTree> top_;  // over their roots and `own_`
};

}  // namespace tessera::transfer
