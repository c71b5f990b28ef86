#include "slowpath/clients/survey_desk.h"

#include "ledger/forks.h"

namespace tessera::slowpath {
namespace {

// A round trip to the farthest peer.
constexpr Duration kPeersTime = 400ms;
// The mesh then has a tenth more datagrams than its heartbeats.
constexpr Duration kRoundGap = 400ms;

}  // namespace

// A round has a fifth of the clients, and an attestation a fortieth.
void SurveyDesk::on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now) {
  roll_.on_ask(client, ask, 8 * context_.limits.attestation_places, 1, now);
}

void SurveyDesk::on_ask(Peer& peer, const wire::AskSurvey& ask, Instant now) {
  peer.channel().send(own_survey(ask.nonce, now));
}

// A branch counts once a validator has passed it, or has been asked in vain.
wire::Forks SurveyDesk::forks() const {
  const ledger::Entry& tip = inventory_.tip();
  std::map<uint32_t, uint32_t, std::greater<>> lowest;  // fork, by level
  const auto note = [&](const ledger::Entry& end, ledger::Height fork) {
    const Quarantine::Item* item = quarantine_.find(end.hash);
    const bool is_unjudged =
        quarantine_.is_shelved(end) ||
        (context_.has_validator && item != nullptr && !item->waits_because.empty());
    const uint32_t behind = ledger::blocks_behind(end.work, tip);
    if ((!is_unjudged && !inventory_.validated(end)) || behind >= tip.height - fork - 1) return;
    uint32_t& its = lowest.try_emplace(tip.height - behind, fork).first->second;
    its = std::min(its, fork);
  };
  ledger::for_each_rival(inventory_.tree(), tip, wire::kForkWindow, note);
  wire::Forks forks{};
  size_t count = 0;
  for (const auto& [level, fork] : lowest) {
    if (count > 0 && fork >= forks.at(count - 1).height) continue;
    if (count < forks.size()) forks.at(count++).level = level;
    forks.at(count - 1).height = fork;
  }
  return forks;
}

wire::Survey SurveyDesk::own_survey(const wire::Nonce& root, Instant now) {
  wire::Survey survey{.nonce = root};
  if (!mining_.knows(now)) return survey;
  const wire::Finding finding{context_.identity.id, root, mining_.unheard(now), forks()};
  copy_bytes(wire::sign(finding, context_.roster().chain, context_.signing_key()),
             survey.findings.emplace_back());
  return survey;
}

void SurveyDesk::on_answer(const Peer& peer, const wire::Survey& answer) {
  const auto round =
      std::ranges::find(rounds_, answer.nonce, [](const Round& each) { return each.survey.nonce; });
  if (round == rounds_.end() || !round->awaited[peer.id]) return;
  round->awaited.reset(peer.id);
  if (answer.findings.empty()) return;
  const auto finding = wire::verify<wire::Finding>(answer.findings.front(), context_.roster());
  if (!finding || finding->relay != peer.id || finding->root != answer.nonce) return;
  round->survey.findings.push_back(answer.findings.front());
  if (round->survey.findings.size() == round->survey.findings.capacity()) round->awaited.reset();
}

Instant SurveyDesk::advance(Instant now) {
  if (const auto question =
          now >= round_at_ ? roll_.take_question<wire::AskSurvey>(now) : std::nullopt) {
    round_at_ = now + kRoundGap;
    const bool has_enough =
        quickest_.count() == decltype(wire::Survey::findings)::static_capacity &&
        (quickest_ & ~transfer::RelaySet(mesh_.heard_mask())).none();
    Round& round = rounds_.emplace_back(own_survey(question->nonce, now), 0, now + kPeersTime);
    for (auto& [id, peer] : mesh_.peers()) {
      round.awaited[id] = peer.heard() && (!has_enough || quickest_[id]);
      if (round.awaited[id]) peer.channel().send(*question);
    }
  }
  rounds_.remove_if([&](const Round& round) {
    if (round.awaited.any() && now < round.due) return false;
    quickest_.reset();
    for (const wire::SignedFinding& each : round.survey.findings)
      quickest_.set(wire::peek<wire::Finding>(each).value().relay);
    roll_.on_answer(round.survey, wire::peek<wire::Finding>);
    return true;
  });
  return std::min(std::max(roll_.due(), round_at_), rounds_.empty() ? kNever : rounds_.front().due);
}

}  // namespace tessera::slowpath
