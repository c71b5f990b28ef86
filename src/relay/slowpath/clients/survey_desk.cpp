#include "slowpath/clients/survey_desk.h"

namespace tessera::slowpath {
namespace {

// A round trip to the farthest peer.
constexpr Duration kPeersTime = 400ms;

}  // namespace

// A round has a tenth of the clients, and a signature a fortieth.
void SurveyDesk::on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now) {
  roll_.on_ask(client, ask, 4 * context_.limits.attestation_places, 1, now);
}

void SurveyDesk::on_ask(Peer& peer, const wire::AskSurvey& ask, Instant now) {
  peer.channel().send(own_survey(ask.nonce, now));
}

wire::Survey SurveyDesk::own_survey(const wire::Nonce& root, Instant now) {
  wire::Survey survey{.nonce = root};
  if (!knows_ || lives_.listening_since() == kNever) return survey;
  const wire::Finding finding{context_.identity.id, root, mesh_.heard_mask(), mining_.unheard(now),
                              lives_.silence_marks(root, now)};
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

Instant SurveyDesk::advance(bool knows, Instant now) {
  knows_ = knows;
  if (const auto question = roll_.take_question<wire::AskSurvey>(now)) {
    Round& round = rounds_.emplace_back(own_survey(question->nonce, now), 0, now + kPeersTime);
    for (auto& [id, peer] : mesh_.peers()) {
      round.awaited[id] = peer.heard();
      if (peer.heard()) peer.channel().send(*question);
    }
  }
  rounds_.remove_if([&](const Round& round) {
    if (round.awaited.any() && now < round.due) return false;
    roll_.on_answer(round.survey, wire::peek<wire::Finding>);
    return true;
  });
  return std::min(roll_.due(), rounds_.empty() ? kNever : rounds_.front().due);
}

}  // namespace tessera::slowpath
