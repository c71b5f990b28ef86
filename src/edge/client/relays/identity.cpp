#include "client/relays/identity.h"

namespace tessera::client {
namespace {

// Each is two polls with the key lost, beside one with the ticket answered. With the five lost
// before, that is 13 in a row. If chance does it, the key's next answer undoes it.
constexpr uint32_t kRefusals = 4;

}  // namespace

Identity::Identity(const wire::RosterRelay& relay, const std::optional<wire::SecretKey>& pool_key,
                   const std::optional<wire::Session>& ticket, wire::Entropy& entropy)
    : node_(relay, std::nullopt, ticket, entropy) {
  if (pool_key) pool_.emplace(relay, pool_key, std::nullopt, entropy);
}

wire::List<wire::Session, 3> Identity::trials(bool missed, bool ignored) const {
  wire::List<wire::Session, 3> sessions;
  if (!pool_) return sessions;
  const bool compares = is_pool() && ignored && ticket();
  if ((key_refused_ || compares) && pool_->session()) sessions.push_back(*pool_->session());
  if ((key_refused_ || missed) && pool_->other_session())
    sessions.push_back(*pool_->other_session());
  if (compares) sessions.push_back(*ticket());
  return sessions;
}

bool Identity::set_keys(const wire::KeyPair& keys, const std::optional<wire::SecretKey>& pool_key) {
  const bool ticket_stands = node_.set_keys(keys, std::nullopt);
  const bool key_stands = pool_ && pool_->set_keys(keys, pool_key);
  return is_pool() ? key_stands : ticket_stands;
}

bool Identity::authenticates(const wire::Sealed& sealed) const {
  return (pool_ && pool_->authenticates(sealed)) || node_.authenticates(sealed);
}

Identity::Answer Identity::on_answer(const wire::Sealed& sealed, Instant sent) {
  if (pool_ && sealed.envelope.epoch == 0) {
    if (sent <= key_answered_) return key_refused_ ? Answer::aside : Answer::in_use;
    key_answered_ = sent;
    pool_->on_answered(sealed);
    refusals_ = 0;
    return std::exchange(key_refused_, false) ? Answer::switched : Answer::in_use;
  }
  const bool news = sent > ticket_answered_;
  if (news) {
    ticket_answered_ = sent;
    node_.on_answered(sealed);
  }
  if (!is_pool()) return Answer::in_use;
  if (!news || sent <= key_answered_ || ++refusals_ < kRefusals) return Answer::aside;
  key_refused_ = true;
  return Answer::switched;
}

}  // namespace tessera::client
