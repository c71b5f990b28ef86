#include "client/freshness.h"

namespace tessera::client {
namespace {

// The client says so within 5 s of the announcement leaving the relay.
constexpr Duration kOverdue = 4500ms;
// What a client is given to find a chain in, before its own proof runs out.
constexpr Duration kSearchTime = 1500ms;
constexpr size_t kMostDebts = 16;

}  // namespace

void Freshness::on_announced(size_t contact, const ledger::Header& tip, const ledger::Work& work,
                             Instant now) {
  std::vector<Debt>& debts = debts_[contact];
  if (!debts.empty() && work <= debts.back().work) return;
  if (debts.size() == kMostDebts) {
    debts.back() = {tip, work, debts.back().overdue_at};
  } else {
    debts.push_back({tip, work, now + kOverdue});
  }
}

void Freshness::on_attested(size_t contact, bool hears_half, Instant until) {
  Attested& attested = attested_[contact];
  attested.until = std::max(attested.until, until);
  if (hears_half) attested.well_until = std::max(attested.well_until, until);
}

void Freshness::reset(size_t contact) {
  debts_.resize(std::max(debts_.size(), contact + 1));
  attested_.resize(debts_.size());
  debts_[contact].clear();
  attested_[contact] = {};
}

// Whatever the local clock says: if that keeps the client from a real block, its host must know.
bool Freshness::proves_more(const ledger::Header& header, const ledger::Work& held) const {
  const ledger::Entry* parent = tree_.find(header.parent);
  if (parent == nullptr || parent->work + ledger::work_of(header.bits) <= held) return false;
  const ledger::HeaderVerdict verdict = tree_.check(header, WallTime::max());
  return verdict == ledger::HeaderVerdict::ok || verdict == ledger::HeaderVerdict::known;
}

bool Freshness::doubts_a_tip(const ledger::Work& held) const {
  return std::ranges::any_of(debts_, [&](const std::vector<Debt>& debts) {
    return !debts.empty() && debts.back().work > held &&
           tree_.find(debts.back().header.parent) == nullptr;
  });
}

std::optional<ledger::Header> Freshness::overdue_tip(const std::deque<Contact>& contacts,
                                                     Instant now) const {
  const auto is_heard = [&](size_t i) {
    return now < std::max(contacts[i].proof().answered_until(), attested_[i].until);
  };
  bool any_heard = false;
  for (size_t i = 0; i < contacts.size(); ++i) any_heard |= is_heard(i);
  for (size_t i = 0; i < contacts.size(); ++i) {
    if (debts_[i].empty() || now < debts_[i].front().overdue_at) continue;
    if (is_heard(i) || (behind_ && any_heard)) return debts_[i].front().header;
  }
  return std::nullopt;
}

Instant Freshness::update(const std::deque<Contact>& contacts, const ledger::Work& held,
                          Instant now) {
  Instant behind_at = kNever;  // or when to look again whether it is
  for (std::vector<Debt>& debts : debts_) {
    std::erase_if(debts, [&](const Debt& debt) { return debt.work <= held; });
    for (Debt& debt : debts) {
      // A client that fell behind is fresh again when it has caught up, not at each block on the
      // way.
      if (behind_ && now < debt.overdue_at && proves_more(debt.header, held)) debt.overdue_at = now;
      if (now < debt.overdue_at || proves_more(debt.header, held)) {
        behind_at = std::min(behind_at, debt.overdue_at);
      }
    }
  }
  behind_ = behind_at <= now;
  const auto overdue_at = [&](size_t contact) {
    return std::min(debts_[contact].empty() ? kNever : debts_[contact].front().overdue_at,
                    behind_at);
  };

  // One relay may answer while another confirms, since one that is polled seldom has no recent
  // confirmation of its own.
  Instant fresh_until = kLongAgo;
  Instant answered_until = kLongAgo;
  Instant confirmed_until = kLongAgo;
  Instant answer_due = kLongAgo;
  for (size_t i = 0; i < contacts.size(); ++i) {
    if (!contacts[i].announcement()) continue;
    const Proof& proof = contacts[i].proof();
    const Instant until = std::min({proof.answered_until(), overdue_at(i)});
    answered_until = std::max(answered_until, until);
    confirmed_until = std::max(confirmed_until, proof.confirmed_until());
    if (!contacts[i].hears_half()) continue;
    fresh_until = std::max(fresh_until, until);
    answer_due = std::max(answer_due,
                          std::min(contacts[i].answer_due(), proof.answered_until() - kSearchTime));
    well_confirmed_until_ = std::max(well_confirmed_until_, proof.confirmed_until());
  }
  if (answer_due > kLongAgo) {
    direct_until_ =
        std::max(direct_until_, std::min(answer_due, well_confirmed_until_ - kSearchTime));
  }
  fresh_until = std::min(fresh_until, well_confirmed_until_);
  answered_until = std::min(answered_until, confirmed_until);
  // An attestation was signed after it was asked for, so it needs no confirmation.
  for (size_t i = 0; i < contacts.size(); ++i) {
    fresh_until = std::max(fresh_until, std::min(attested_[i].well_until, overdue_at(i)));
    answered_until = std::max(answered_until, std::min(attested_[i].until, overdue_at(i)));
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
