#pragma once

#include "miner/miner.h"
#include "transfer/coding/prepared_block.h"
#include "wire/channel.h"

namespace tessera::transfer {

// A block of about 800 transactions, in two repair groups.
inline const PreparedBlockPtr& sample_prepared() {
  static const PreparedBlockPtr prepared = [] {
    constexpr size_t kBytes = 300'000;
    miner::Miner miner(ledger::ChainParams::tessera(), {.seed = 1, .block_bytes = kBytes});
    return std::make_shared<PreparedBlock>(miner.mine({.bytes = kBytes}).block);
  }();
  return prepared;
}

// Keeps what is sent, a datagram at a time.
struct Recorder : wire::Outbox {
  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    for (size_t at = 0; at < train.size(); at += stride) {
      const ByteView datagram = train.subspan(at, std::min(stride, train.size() - at));
      sent.emplace_back(path, Bytes(datagram.begin(), datagram.end()));
    }
  }
  std::vector<std::pair<wire::Path, Bytes>> take() { return std::exchange(sent, {}); }

  std::vector<std::pair<wire::Path, Bytes>> sent;
};

template <class Message>
Message message_in(ByteView sealed) {
  return wire::parse<Message>(wire::Sealed::split(sealed).value().payload).value();
}

// The header and the chunks of a data datagram.
inline std::pair<wire::DataHeader, Reader> data_in(ByteView datagram) {
  Reader in(wire::unsealed_payload(datagram));
  wire::DataHeader header;
  wire::decode(in, header);
  return {header, in};
}

}  // namespace tessera::transfer
