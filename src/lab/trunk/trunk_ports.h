// The ports of one of the swarm's threads, where the run has several hosts. They open no socket:
// all that is not for a client of this host goes over the trunk.
#pragma once

#include "trunk/switchboard.h"
#include "trunk/terminal.h"

namespace tessera::trunk {

class TrunkPorts final : public swarm::Ports {
 public:
  // All must outlive it.
  TrunkPorts(Trunk& trunk, const Corpus& corpus, const Switchboard& board, swarm::PacketPool& pool)
      : terminal_(trunk, corpus), board_(board), pool_(pool) {}

  // `address` is one of the client's fixed ports.
  swarm::Port open(const wire::Endpoint& address, uint32_t owner, uint16_t local) override;
  void close(const swarm::Port& port) override { holders_.erase(port.endpoint); }
  void skim() override {}
  // What neighbours have sent is kept for take_handed(), as if they were on this host.
  bool drain(const std::function<void(swarm::Packet*)>& take) override;
  void send_train(const swarm::Port& from, const wire::Endpoint& to, ByteView train,
                  size_t stride) override;
  void flush() override { terminal_.flush(); }
  bool send_later(const swarm::Port& from, swarm::Packet* packet) override;
  void hand_over(Ports& to, swarm::Packet* packet) override {
    static_cast<TrunkPorts&>(to).handed_.push(packet);
  }
  swarm::Packet* take_handed() override { return handed_.take_in_order(); }
  uint64_t drops() const override { return 0; }

 private:
  struct Holder {
    uint32_t owner = 0;
    uint16_t local = 0;
  };

  void send(const Train& train);

  swarm::PacketStack handed_;
  Terminal terminal_;
  const Switchboard& board_;
  swarm::PacketPool& pool_;
  swarm::ByEndpoint<Holder> holders_;
};

}  // namespace tessera::trunk
