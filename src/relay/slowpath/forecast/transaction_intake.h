// Transactions that pools send ahead of their blocks. They are shared with the peers, and their
// signatures are checked early, so that a typical block arrives small and validates in
// milliseconds. The mempool keeps each one's mark: its pool, and whether it is public. Only the
// public ones are shown to the forecast, which is also told when a second pool has named one.
#pragma once

#include <deque>

#include "slowpath/forecast/forecast.h"
#include "slowpath/forecast/namings.h"
#include "slowpath/forecast/recent_transactions.h"
#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class TransactionIntake {
 public:
  TransactionIntake(Context& context, Mesh& mesh, transfer::Mempool& mempool,
                    RecentTransactions& recent, Forecast& forecast)
      : context_(context),
        mesh_(mesh),
        mempool_(mempool),
        recent_(recent),
        forecast_(forecast),
        receiver_(mempool),
        namings_(mempool) {}

  // From a pool or a peer. False if the datagram is none of the messages that carry transactions.
  bool receive(const wire::Sealed& sealed, const fastpath::Sender& sender, wire::Channel& channel,
               Instant now);
  void on_accepted(ledger::BlockPtr block, Instant now);
  Instant advance(Instant now);

 private:
  struct Unchecked {
    uint64_t id = 0;  // in the mempool
    uint32_t tries = 0;
  };
  void on_data(const fastpath::Sender& sender, const wire::MarkedTxData& message, Instant now);
  wire::PoolId pool_of(const fastpath::Sender& sender) const;
  void name(uint64_t id, wire::PoolId pool, const fastpath::Sender& sender, Instant now);
  void note_names(const fastpath::Sender& sender, const wire::MarkedTxList& message, Instant now);
  void on_namings(const fastpath::Sender& sender, ByteView bytes, Instant now);
  void tell_namings(Instant now);
  void precheck();
  void on_prechecked(const std::vector<Unchecked>& batch,
                     std::span<const ledger::TxPtr> transactions,
                     const std::vector<store::Precheck>& results,
                     std::span<const ledger::Amount> fees, Instant now);

  Context& context_;
  Mesh& mesh_;
  transfer::Mempool& mempool_;
  RecentTransactions& recent_;
  Forecast& forecast_;
  transfer::GossipReceiver receiver_;
  Namings namings_;
  std::deque<Unchecked> unchecked_;
  std::deque<Unchecked> orphans_;  // Their inputs were not known when they were tried.
  Instant retry_at_ = kNever;
  bool checking_ = false;
  std::deque<ledger::BlockPtr> mined_;
  Instant tidy_at_ = kNever;
};

}  // namespace tessera::slowpath
