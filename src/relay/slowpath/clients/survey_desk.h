// Answers clients' surveys, with this relay's finding and those of two peers.
//
// It asks the two that were quickest, and all only after one of those has failed it.
#pragma once

#include "overview/mining.h"
#include "slowpath/intake/quarantine.h"
#include "slowpath/mesh/mesh.h"
#include "transfer/roll_call.h"

namespace tessera::slowpath {

class SurveyDesk {
 public:
  SurveyDesk(Context& context, Mesh& mesh, const overview::Mining& mining,
             const Inventory& inventory, const Quarantine& quarantine)
      : context_(context),
        mesh_(mesh),
        mining_(mining),
        inventory_(inventory),
        quarantine_(quarantine) {}

  void on_ask(const wire::Channel& client, const wire::AskSurvey& ask, Instant now);
  void on_ask(Peer& peer, const wire::AskSurvey& ask, Instant now);
  void on_answer(const Peer& peer, const wire::Survey& answer);
  Instant advance(Instant now);

 private:
  struct Round {
    wire::Survey survey;
    transfer::RelaySet awaited;
    Instant due;
  };

  wire::Forks forks() const;
  // Empty if this relay cannot say.
  wire::Survey own_survey(const wire::Nonce& root, Instant now);

  Context& context_;
  Mesh& mesh_;
  const overview::Mining& mining_;
  const Inventory& inventory_;
  const Quarantine& quarantine_;
  transfer::RollCall roll_{[this] { return context_.random(); }};
  std::list<Round> rounds_;
  transfer::RelaySet quickest_;  // that signed the last survey
  Instant round_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
