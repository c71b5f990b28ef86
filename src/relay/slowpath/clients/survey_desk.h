// Answers clients' surveys, with this relay's finding and those of two peers.
//
// It asks the two that were quickest, and all only after one of those has failed it.
#pragma once

#include "slowpath/clients/life_desk.h"
#include "transfer/roll_call.h"

namespace tessera::slowpath {

class SurveyDesk {
 public:
  SurveyDesk(Context& context, Mesh& mesh, const overview::Mining& mining, LifeDesk& lives)
      : context_(context), mesh_(mesh), mining_(mining), lives_(lives) {}

  void on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now);
  void on_ask(Peer& peer, const wire::AskSurvey& ask, Instant now);
  void on_answer(const Peer& peer, const wire::Survey& answer);
  // Unless it `knows` the pools' shares, it signs nothing itself.
  Instant advance(bool knows, Instant now);

 private:
  struct Round {
    wire::Survey survey;
    transfer::RelaySet awaited;
    Instant due;
  };

  // Empty if this relay cannot say.
  wire::Survey own_survey(const wire::Nonce& root, Instant now);

  Context& context_;
  Mesh& mesh_;
  const overview::Mining& mining_;
  LifeDesk& lives_;
  transfer::RollCall roll_{[this] { return context_.random(); }};
  std::list<Round> rounds_;
  transfer::RelaySet quickest_;  // that signed the last survey
  Instant round_at_ = kLongAgo;
  bool knows_ = false;
};

}  // namespace tessera::slowpath
