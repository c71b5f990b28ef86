#include "client/freshness.h"

namespace tessera::client {
namespace {

// The client says so within 5 s of the announcement leaving the relay.
constexpr Duration kOverdue = 4500ms;
constexpr size_t kMostDebts = 16;

}  // namespace

std::string_view to_string(Status status) {
  constexpr std::array<std::string_view, 3> kNames{"fresh", "isolated", "stale"};
  return kNames.at(static_cast<size_t>(status));
}

void Freshness::Debts::add(const ledger::Work& work, Instant now) {
  if (!owed_.empty() && work <= owed_.back().first) return;
  if (owed_.size() == kMostDebts) {
    owed_.back().first = work;
  } else {
    owed_.emplace_back(work, now);
  }
}

Instant Freshness::Debts::overdue_at(const ledger::Work& held) {
  std::erase_if(owed_, [&](const auto& debt) { return debt.first <= held; });
  return owed_.empty() ? kNever : owed_.front().second + kOverdue;
}

void Freshness::on_claim(size_t contact, const ledger::Work& work, Instant now) {
  claims_[contact].add(work, now);
}

Instant Freshness::update(const std::deque<Contact>& contacts, const ledger::Work& held,
                          Instant now) {
  Instant fresh_until = kLongAgo;
  Instant answered_until = kLongAgo;
  const Instant overdue_at = proven_.overdue_at(held);
  for (size_t i = 0; i < contacts.size(); ++i) {
    if (!contacts[i].announcement()) continue;
    const Instant until =
        std::min({contacts[i].proven_until(), claims_[i].overdue_at(held), overdue_at});
    answered_until = std::max(answered_until, until);
    if (contacts[i].announcement()->hears_half()) fresh_until = std::max(fresh_until, until);
  }
  if (now < fresh_until) {
    status_ = Status::fresh;
    return fresh_until;
  }
  if (now < answered_until) {
    status_ = Status::isolated;
    return answered_until;
  }
  if (!status_ && now < started_ + kProofLife) return started_ + kProofLife;
  status_ = Status::stale;
  return kNever;
}

}  // namespace tessera::client
