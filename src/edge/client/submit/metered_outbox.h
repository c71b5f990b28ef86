// Counts all that a client sends, so that its uploads can leave room for the rest.
#pragma once

#include "transfer/coding/packer.h"

namespace tessera::client {

class MeteredOutbox final : public wire::Outbox {
 public:
  explicit MeteredOutbox(wire::Outbox& outbox) : outbox_(outbox) {}

  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    wire_bytes_ +=
        train.size() + (train.size() + stride - 1) / stride * transfer::framing_bytes(path);
    outbox_.send_train(path, train, stride);
  }
  // Since the last call.
  size_t take_wire_bytes() { return std::exchange(wire_bytes_, 0); }

 private:
  wire::Outbox& outbox_;
  size_t wire_bytes_ = 0;
};

}  // namespace tessera::client
