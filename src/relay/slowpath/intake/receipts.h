// Tells submitters what became of their blocks. A receipt is signed only for a block that is
// validated and on disk. Two peers' receipts are passed on, so a submitter that reaches one relay
// can still learn that its block is saved: the nearest peer's, and another's in turn for each
// offer. An offer therefore draws three receipts at most. Word that a block is withheld goes the
// same ways.
#pragma once

#include "slowpath/intake/quarantine.h"
#include "slowpath/intake/ration.h"
#include "slowpath/mesh/mesh.h"
#include "wire/body_sizes.h"
#include "wire/catalogue.h"

namespace tessera::slowpath {

// `nonce`: of the offer that it answers.
void send_status(wire::Channel& channel, uint64_t nonce, const ledger::Hash& block,
                 wire::OfferStatus::State state, std::string_view reason = {});

class Receipts {
 public:
  Receipts(Context& context, const Inventory& inventory, const Quarantine& quarantine, Mesh& mesh)
      : context_(context), inventory_(inventory), quarantine_(quarantine), mesh_(mesh) {}

  // Answers now if the block is held, and otherwise if it soon is.
  void ask(const wire::Channel& channel, const Party& party, const ledger::Hash& block,
           uint64_t nonce, Instant now);
  // Signs that the offer is of an invalid block, for a submitter behind neighbours.
  void reject(wire::Channel& channel, const Party& party, const wire::Offer& offer,
              std::string_view reason, Instant now);
  // Signs which body it holds of each block, for a client behind neighbours.
  void vouch(wire::Channel& channel, const Party& party, const wire::AskSizes& ask, Instant now);
  void vouch(wire::Channel& channel, const Party& party, const wire::AskCatalogue& ask,
             Instant now);
  void on_peer_receipt(wire::RelayId peer, ByteView signed_receipt);
  void tell(const ledger::Hash& block, wire::OfferStatus::State state,
            std::string_view reason = {});
  void on_held(const ledger::Hash& block) { newly_held_.push_back(block); }
  // Signs what is owed. Call it after the block has been announced.
  void advance(Instant now);

 private:
  struct Waiter {
    ledger::Hash block;
    wire::Channel channel;
    Party party;
    uint64_t nonce = 0;
    Instant expires;
    uint32_t turn = 0;  // picks the second peer
    uint64_t owed = 0;  // Bit I: a receipt of relay I is still to be passed on.
  };
  bool may_sign_for(const Party& party, Instant now);
  void forget_one();
  // With a receipt, unless the block is `withheld`.
  void answer(Waiter& waiter, const Quarantine::Item* withheld = nullptr);

  Context& context_;
  const Inventory& inventory_;
  const Quarantine& quarantine_;
  Mesh& mesh_;
  std::vector<Waiter> waiters_;
  std::vector<ledger::Hash> newly_held_;
  Ration signing_{context_.keyring.pass_key()};
};

}  // namespace tessera::slowpath
