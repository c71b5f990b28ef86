#include "slowpath/clients/survey_desk.h"

#include "ledger/forks.h"

namespace tessera::slowpath {
namespace {

// A round trip to the farthest peer.
constexpr Duration kPeersTime = 400ms;
// The mesh then has a tenth more datagrams than its heartbeats.
constexpr Duration kRoundGap = 400ms;
// A finding takes 50 us, and so peers may have a twentieth of the time.
constexpr Duration kFindingCost = 1ms;
// So that the record has the forks also while nobody asks.
constexpr Duration kReviewPeriod = 500ms;

}  // namespace

// A round has a fifth of the clients, and an attestation a fortieth.
void SurveyDesk::on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now) {
  roll_.on_ask(client, ask, 8 * context_.limits.attestation_places, 1, now);
}

void SurveyDesk::on_ask(const fastpath::Sender& sender, Peer& peer, const wire::AskSurvey& ask,
                        Instant now) {
  const Ration::Asker who{Party::of(sender, {})};
  if (!signing_.allows(who, now)) return;
  signing_.spend(who, kFindingCost, now);
  peer.channel().send(own_survey(ask.nonce));
}

// A branch counts once a validator has passed it or has been asked in vain, and a deep one by its
// headers.
void SurveyDesk::review_forks() {
  const ledger::Entry& tip = inventory_.tip();
  std::map<uint32_t, uint32_t, std::greater<>> lowest;  // fork, by level
  const auto add = [&](const wire::Fork& fork) {
    uint32_t& its = lowest.try_emplace(fork.level, fork.height).first->second;
    its = std::min(its, fork.height);
  };
  const auto add_branch = [&](ledger::Height fork, const ledger::Work& work) {
    const uint32_t behind = ledger::blocks_behind(work, tip);
    if (behind <= wire::kForkWindow && behind + fork + 1 < tip.height)
      add({fork, tip.height - behind});
  };
  const auto note = [&](const ledger::Entry& end, ledger::Height fork) {
    const Quarantine::Item* item = quarantine_.find(end.hash);
    const bool is_unjudged =
        quarantine_.is_shelved(end) ||
        (context_.has_validator && item != nullptr && !item->waits_because.empty());
    if (is_unjudged || inventory_.validated(end)) add_branch(fork, end.work);
  };
  ledger::for_each_rival(inventory_.tree(), tip, wire::kForkWindow, note);
  for (const auto& [fork, work] : deep_forks_.rivals()) add_branch(fork, work);
  std::erase_if(mining_.earlier_forks(), [&](const wire::Fork& fork) {
    return int64_t{fork.level} + wire::kForkWindow < tip.height;
  });
  std::ranges::for_each(mining_.earlier_forks(), add);
  wire::Forks forks;
  for (const auto& [level, fork] : lowest) {
    if (!forks.empty() && fork >= forks.back().height) continue;
    if (forks.size() < forks.capacity()) forks.push_back({.level = level});
    forks.back().height = fork;
  }
  mining_.set_forks(forks);
}

wire::Survey SurveyDesk::own_survey(const wire::Nonce& root) {
  wire::Survey survey{.nonce = root};
  if (!mining_.is_watching()) return survey;
  review_forks();
  const wire::Finding finding{context_.identity.id, root, mining_.count(), mining_.forks()};
  survey.findings = {wire::SignedFinding::of(
      wire::sign(finding, context_.roster().chain, context_.signing_key()))};
  return survey;
}

void SurveyDesk::on_answer(const Peer& peer, const wire::Survey& answer) {
  const auto round =
      std::ranges::find(rounds_, answer.nonce, [](const Round& each) { return each.survey.nonce; });
  if (round == rounds_.end() || !round->awaited[peer.id]) return;
  round->awaited.reset(peer.id);
  if (answer.findings.empty()) return;
  const auto finding =
      wire::verify<wire::Finding>(answer.findings.front().bytes(answer.nonce), context_.roster());
  if (!finding || finding->relay != peer.id) return;
  round->survey.findings.push_back(answer.findings.front());
  if (round->survey.findings.size() == round->survey.findings.capacity()) round->awaited.reset();
}

Instant SurveyDesk::advance(Instant now) {
  if (now >= review_at_) {
    review_at_ = now + kReviewPeriod;
    review_forks();
  }
  if (const auto question =
          now >= round_at_ ? roll_.take_question<wire::AskSurvey>(now) : std::nullopt) {
    round_at_ = now + kRoundGap;
    const bool has_enough =
        quickest_.count() == decltype(wire::Survey::findings)::static_capacity &&
        (quickest_ & ~transfer::RelaySet(mesh_.heard_mask())).none();
    Round& round = rounds_.emplace_back(own_survey(question->nonce), 0, now + kPeersTime);
    for (auto& [id, peer] : mesh_.peers()) {
      round.awaited[id] = peer.heard() && (!has_enough || quickest_[id]);
      if (round.awaited[id]) peer.channel().send(*question);
    }
  }
  rounds_.remove_if([&](const Round& round) {
    if (round.awaited.any() && now < round.due) return false;
    quickest_.reset();
    for (const wire::SignedFinding& each : round.survey.findings) quickest_.set(each.relay);
    roll_.on_answer(round.survey, wire::peek<wire::Finding>);
    return true;
  });
  return std::min(std::max(roll_.due(), round_at_), rounds_.empty() ? kNever : rounds_.front().due);
}

}  // namespace tessera::slowpath
