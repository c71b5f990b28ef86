#include "transfer/attestation_batch.h"

namespace tessera::transfer {

AttestationBatch::Share AttestationBatch::share_of(wire::Network network, size_t askers) const {
  return {askers, wire::SipHash(std::bit_cast<wire::Secret>(own_)).add(network).finish(8), network};
}

void AttestationBatch::resize_share(wire::Network network, size_t from, size_t to) {
  shares_.erase(share_of(network, from));
  if (to > 0) shares_.insert(share_of(network, to));
  size_ = size_ + to - from;
}

void AttestationBatch::add(const wire::Channel& asker, const wire::Nonce& nonce, Instant now) {
  assert(!top_);
  const wire::Network network = wire::network_of(asker.path.remote);
  std::vector<Asker>& own = askers_[network];
  if (own.size() >= places_ / 4) return;
  own.push_back({asker, nonce, now});
  resize_share(network, own.size() - 1, own.size());
  if (size_ <= places_) return;

  const auto [most, lot, fullest] = *shares_.rbegin();
  resize_share(fullest, most, most - 1);
  askers_[fullest].pop_back();
  if (most == 1) askers_.erase(fullest);
}

boost::unordered_flat_set<uint64_t> AttestationBatch::sessions() const {
  boost::unordered_flat_set<uint64_t> present;
  for (const auto& [network, askers] : askers_) {
    for (const Asker& asker : askers) present.insert(asker.channel.session.secret.k0);
  }
  return present;
}

void AttestationBatch::adopt(const AttestationBatch& earlier, Instant now) {
  auto present = sessions();
  for (const auto& [network, askers] : earlier.askers_) {
    for (const auto& [channel, nonce, asked, waits] : askers) {
      if (waits && now < asked + wire::kWordLife &&
          present.insert(channel.session.secret.k0).second)
        add(channel, nonce, asked);
    }
  }
}

void AttestationBatch::leave_to(const AttestationBatch& later) {
  const auto answered = later.sessions();
  for (auto& [network, askers] : askers_) {
    for (Asker& asker : askers) asker.waits &= !answered.contains(asker.channel.session.secret.k0);
  }
}

const wire::Nonce& AttestationBatch::close() {
  std::vector<wire::Nonce> roots;
  roots.reserve(askers_.size() + 1);
  for (const auto& [network, askers] : askers_) {
    std::vector<wire::Nonce> nonces(askers.size());
    std::ranges::transform(askers, nonces.begin(), &Asker::nonce);
    roots.push_back(trees_.emplace_back(std::move(nonces)).root());
  }
  roots.push_back(own_);
  shares_.clear();
  return top_.emplace(std::move(roots)).root();
}

void AttestationBatch::answer(ByteView signed_attestation, const wire::Branch& above,
                              uint8_t hops) {
  answer(above, [&](wire::Channel& asker, const wire::Nonce& nonce, const wire::Branch& branch) {
    asker.send(wire::Attested{nonce, hops, branch, signed_attestation});
  });
}

void AttestationBatch::answer(const wire::Branch& above, const Send& send) {
  for (size_t group = 0; auto& [network, askers] : askers_) {
    const std::optional<wire::Branch> shared = top_->branch(group, above);
    for (size_t i = 0; shared && i < askers.size(); ++i) {
      if (!askers[i].waits) continue;
      if (const std::optional<wire::Branch> branch = trees_[group].branch(i, *shared))
        send(askers[i].channel, askers[i].nonce, *branch);
    }
    ++group;
  }
}

}  // namespace tessera::transfer
