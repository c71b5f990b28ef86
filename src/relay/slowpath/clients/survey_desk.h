// Answers clients' surveys, with this relay's finding and those of two peers.
//
// It asks the two that were quickest, and all only after one of those has failed it.
#pragma once

#include "overview/mining.h"
#include "slowpath/intake/deep_forks.h"
#include "slowpath/intake/quarantine.h"
#include "slowpath/intake/ration.h"
#include "slowpath/mesh/mesh.h"
#include "transfer/roll_call.h"

namespace tessera::slowpath {

class SurveyDesk {
 public:
  SurveyDesk(Context& context, Mesh& mesh, overview::Mining& mining, const Inventory& inventory,
             const Quarantine& quarantine, const DeepForks& deep_forks)
      : context_(context),
        mesh_(mesh),
        mining_(mining),
        inventory_(inventory),
        quarantine_(quarantine),
        deep_forks_(deep_forks) {}

  void on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now);
  void on_ask(const fastpath::Sender& sender, Peer& peer, const wire::AskSurvey& ask, Instant now);
  void on_answer(const Peer& peer, const wire::Survey& answer);
  Instant advance(Instant now);

 private:
  struct Round {
    wire::Survey survey;
    transfer::RelaySet awaited;
    Instant due;
  };

  void review_forks();
  // Empty if this relay cannot say.
  wire::Survey own_survey(const wire::Nonce& root);

  Context& context_;
  Mesh& mesh_;
  overview::Mining& mining_;
  const Inventory& inventory_;
  const Quarantine& quarantine_;
  const DeepForks& deep_forks_;
  Ration signing_{{context_.seed, 0}};
  transfer::RollCall roll_{[this] { return context_.random(); }};
  std::list<Round> rounds_;
  transfer::RelaySet quickest_;  // that signed the last survey
  Instant round_at_ = kLongAgo;
  Instant review_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
