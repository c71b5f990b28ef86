// Whatever its neighbour and the users of its port say, a serving client delivers only the block
// that a relay signed for, and sends an unproven address no more than came from there.
//
// The input is a script. A message is put together from its bytes and from what a fuzzer cannot
// guess: the block's hash and header, its announcement, and the nonces in the client's datagrams.
#include "client/client.h"
#include "miner/miner.h"
#include "neighbours/serving_client.h"

namespace {

using namespace tessera;

class Script final : neighbours::ServingClient {
 public:
  using ServingClient::make_miner;

  Script(ByteView input, miner::Miner& shared, const miner::Mined& mined)
      : ServingClient(&shared), input_(input), mined_(mined) {}

  void TestBody() override {
    constexpr int kMostSteps = 64;
    for (int steps = 0; steps < kMostSteps && !input_.rest().empty(); ++steps) {
      step();
      wait(1ms);
    }
    for (const ledger::Hash& hash : delivered) assert(hash == mined_.hash);
    assert(to_unproven_ <= from_unproven_);
  }

 private:
  void step() {
    switch (input_.get<uint8_t>() % 8) {
      case 0:
        return wait(input_.get<uint8_t>() * 20ms);
      case 1:
        return upstream.send(
            wire::Have{.segments = input_.get<uint16_t>(), .announcement = announcement_});
      case 2:
        return answer_requests(sent_, mined_.bytes);
      case 3: {
        Bytes damaged = mined_.bytes;
        damaged[input_.get<uint16_t>() % damaged.size()] ^= 1;
        return answer_requests(sent_, damaged);
      }
      case 4:
        return void(send_unsealed(upstream.path));
      case 5:
        from_unproven_ += send_unsealed({unproven_, kServing});
        return;
      case 6:
        return send_sealed(upstream);
      default:
        return send_sealed(user_);
    }
  }

  void wait(Duration duration) {
    constexpr size_t kRemembered = 32;
    const Sent sent = run_for(duration);
    to_unproven_ += bytes_to(unproven_, sent);
    sent_.insert(sent_.begin(), sent.rbegin(), sent.rend());
    sent_.resize(std::min(sent_.size(), kRemembered));
  }

  Bytes read_payload() {
    Bytes payload;
    for (int pieces = input_.get<uint8_t>() % 8; pieces > 0; --pieces) {
      const auto kind = input_.get<uint8_t>();
      if (kind < 0x80) append(payload, input_.take(kind));
      if (kind == 0x80) append_plain(payload, mined_.hash);
      if (kind == 0x81) append_plain(payload, mined_.block->header());
      if (kind == 0x82) append(payload, announcement_);
      if (kind > 0x82 && !sent_.empty()) {
        const ByteView earlier = sent_[kind % sent_.size()].second;
        const ByteView rest = earlier.subspan(input_.get<uint8_t>() % earlier.size());
        append(payload, rest.first(std::min<size_t>(input_.get<uint8_t>(), rest.size())));
      }
    }
    payload.resize(std::min(payload.size(), wire::kMaxPayload));
    return payload;
  }

  void send_sealed(wire::Channel& channel) {
    const auto type = wire::Type(input_.get<uint8_t>() % wire::kToClient);
    const Bytes payload = read_payload();
    channel.send(ByteView(payload), type);
  }

  // Returns the datagram's size.
  size_t send_unsealed(const wire::Path& path) {
    Bytes datagram{wire::kVersion, input_.get<uint8_t>()};
    append(datagram, read_payload());
    in.send(path, datagram);
    return datagram.size();
  }

  Reader input_;
  const miner::Mined& mined_;
  const Bytes announcement_ = announce(transfer::PreparedBlock(mined_.block), mined_, relay_key);
  wire::Channel user_ = greet(neighbours::at("100.1.1.1:5"));
  const wire::Endpoint unproven_ = neighbours::at("100.1.2.1:5");
  size_t from_unproven_ = 0;
  size_t to_unproven_ = 0;
  Sent sent_;  // the newest first
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static miner::Miner miner = Script::make_miner();
  static const miner::Mined kMined = miner.mine({.bytes = 40'000});
  Script({data, size}, miner, kMined).TestBody();
  return 0;
}
