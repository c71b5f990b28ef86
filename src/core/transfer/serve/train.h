// One turn of a channel at a port: some messages, and then data, in as few sends as can be.
//
// If the channel's outbox is a wire::Crew, the data is packed by the thread that sends it. To copy
// it to that thread would take about as long as to send it.
#pragma once

#include <memory>

#include "transfer/coding/packer.h"
#include "wire/crew.h"

namespace tessera::transfer {

class Train final : wire::Outbox {
 public:
  // It takes what the channel sends, until its end sends it all. `owner` keeps all that the packers
  // refer to, unchanged. It is null if there are none.
  Train(wire::Channel& channel, std::shared_ptr<const void> owner);
  Train(const Train&) = delete;
  ~Train() override;

  // Adds up to `most` of the packer's datagrams, and returns how many. No message may follow.
  uint32_t add(Packer& packer, uint32_t most = UINT32_MAX);
  // What it has taken occupies this much of a port.
  size_t wire_bytes() const { return joiner_.wire_bytes() + ordered_bytes_; }

 private:
  // What the crew is to send.
  struct Order {
    void operator()(wire::Outbox& outbox);

    wire::Path path;
    std::shared_ptr<const void> owner;
    std::vector<std::pair<Bytes, size_t>> messages{};  // with their strides
    std::vector<std::pair<Packer, uint32_t>> data{};
  };

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;

  wire::Channel& channel_;
  wire::Outbox* outbox_;  // the channel's own
  wire::Crew* crew_;      // or null
  Order order_;
  size_t ordered_bytes_ = 0;
  TrainJoiner joiner_;
};

}  // namespace tessera::transfer
