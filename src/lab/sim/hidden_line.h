// A pool's second line: a machine of its own on the network, which holds one hidden address. It
// stores what the plain node there must keep, and checks that nothing which leaves gives it away.
#pragma once

#include <set>

#include "client/hidden/joined_client.h"
#include "sim/network.h"
#include "sim/send_meter.h"

namespace tessera::sim {

class ClientHost;
class World;

class HiddenLine final : client::Listener {
 public:
  HiddenLine(World& world, const ClientHost& pool, size_t number,
             std::unique_ptr<transfer::Assembler> assembler);

  client::HiddenAddress start();
  void stop(client::Memory memory);
  void forget();
  void listen(const std::function<void(const wire::Path&, const Packet&)>& receiver) {
    port_.listen(receiver);
  }
  void send(const wire::Endpoint& to, ByteView train, size_t stride);
  // The pool has been told that this block leaves from here.
  void expose(const ledger::Hash& block);

  HostId host() const { return host_; }
  const wire::Endpoint& address() const { return port_.locals.front(); }
  const std::vector<wire::Endpoint>& neighbours() const { return known_; }
  const SendMeter& meter() const { return meter_; }
  size_t blocks_sent() const { return sent_.size(); }

  // Called when the first block leaves, as by an attacker that watches for that.
  std::function<void()> when_exposed;

 private:
  void on_header(const ledger::Entry& entry) override;
  void on_neighbours(const std::vector<wire::Endpoint>& known) override;
  void on_announcement(const wire::Announcement& announcement) override;
  void report(std::string what);

  World& world_;
  const ClientHost& pool_;
  size_t number_;
  HostId host_;
  Port port_;
  SendMeter meter_;
  std::unique_ptr<transfer::Assembler> assembler_;
  std::vector<wire::Endpoint> known_;
  std::set<ledger::Hash> sent_;

  // What survives a restart.
  client::Memory memory_;
  std::vector<ledger::Header> headers_;
};

}  // namespace tessera::sim
