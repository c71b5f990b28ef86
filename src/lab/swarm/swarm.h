// Many real clients in one process, each behind an emulated link.
//
// Every client is a client::Client with its own address, port, keys and timers, and is handed each
// of its datagrams, never early. Clients share only memory and checks for identical bytes.
//
// The host must treat every client address as its own, and relays must have a route back to them.
// One ordinary address will do, at the cost of a socket for each client. So will 127.0.0.0/8. In a
// namespace, `ip route add local 10.64.0.0/10 dev lo` gives a range; the swarm then needs only a
// few sockets. Its threads and processes live in the network namespace of the thread that calls
// start(). Without CAP_NET_ADMIN on the host, net.core.rmem_max limits the sockets' buffers.
//
// One thread at a time may call it. Orders return at once, and take effect within a millisecond.
// Those for a client that is elsewhere do nothing, and records and counters are of this host's.
#pragma once

#include "swarm/setup.h"

namespace tessera::swarm {

class Swarm {
 public:
  explicit Swarm(Setup setup);
  ~Swarm();

  // Gives the true bytes of a block, before it is submitted. A share `unseen` (0 to 1) of its
  // transactions is in no mempool. A block that is not made known is delivered all the same, but
  // costs each client its own memory and checks. The mempools of processes hold only transactions
  // of blocks made known before start(). Pools send their share of `unmined` ahead with it.
  void make_known(const ledger::BlockPtr& block, double unseen = 0,
                  std::span<const ledger::TxPtr> unmined = {});
  // The same for a block that pools send just `arrivals` ahead of. Those of its transactions are in
  // no mempool that are neither among them nor known from before.
  void make_known_after(std::span<const ledger::TxPtr> arrivals, const ledger::BlockPtr& block);
  // Says by client which ones hold none of a known block's transactions. Call it before they are
  // sent ahead; and for it to count for the processes, before start().
  void withhold(const ledger::Hash& block, std::vector<bool> clients);

  // Throws InputError if the host lacks an address or has too few files.
  void start();
  // Waits until every started client has been admitted by each relay that its link reaches, and
  // has heard it announce. Returns how many have not.
  size_t wait_for_admission(Duration timeout);
  void join(std::span<const ClientId> clients);

  // Every pool sends ahead its share of a known block's transactions.
  // With `part`, only those from one fraction of them to another, which may differ by pool.
  void send_ahead(const ledger::Hash& block, const PartOfBlock& part = {});
  // The same with Setup::other_transactions.
  void send_others_ahead();
  // Transactions that pools are still trying to send ahead.
  size_t unsent_transactions();
  // The pool must not be a process. The block may be invalid.
  void submit(ClientId pool, ledger::BlockPtr block, client::SubmitOptions options = {});

  // Replaces the fates of all paths. An empty function lets everything pass.
  void set_fates(Fates fates);
  void cut(std::span<const ClientId> clients, Cut cut);
  // Gives these clients new source ports. What is sent to the old ones is lost.
  void rebind(std::span<const ClientId> clients);

  // The records since the last call, ordered by time. Throws if a thread or a process has failed.
  std::vector<Record> take_records();
  Counters counters();
  // Since the last call.
  Lag take_lag();
  // What a client exchanged while it lacked a block, timed from `origin`.
  std::vector<model::Exchange> exchanges(ClientId client, Instant origin);
  bool is_process(ClientId client) const;
  // The public address and port of every started client.
  std::vector<wire::Endpoint> endpoints();

  // Ends the threads and the processes. Records and counters can still be read.
  void stop();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tessera::swarm
