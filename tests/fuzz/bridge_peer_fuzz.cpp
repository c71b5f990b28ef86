// Whatever a node says, in any order, the bridge at worst hangs up, and what it sends parses.
#include "bridge/stage.h"
#include "miner/miner.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tessera;
  using namespace tessera::bridge;
  static const auto kChain =
      miner::Miner(ledger::ChainParams::regtest(), {.block_bytes = 2000}).prefix();
  constexpr std::array kCommands{
      "version",   "verack",    "sendheaders", "ping",        "pong",    "getheaders",
      "getblocks", "getdata",   "inv",         "notfound",    "tx",      "block",
      "headers",   "sendcmpct", "cmpctblock",  "getblocktxn", "blocktxn"};
  Stage stage;
  stage.shake_hands();
  try {
    for (Reader in({data, size}); !in.rest().empty();) {
      const size_t step = in.get<uint8_t>();
      const auto number = in.get<uint8_t>();
      // Real blocks, since a fuzzer cannot guess a hash.
      const ledger::BlockPtr& block = kChain[number % 8];
      const Bytes item = encode(std::vector<Item>{{Item::kBlock, block->hash()}});
      if (step < kCommands.size()) stage.say(kCommands[step], in.take(number));
      if (step == 20) stage.say("headers", encode(std::vector{block->header()}));
      if (step == 21) stage.say("block", block->bytes());
      if (step == 22) stage.say(kCommands[7 + number % 3], item);
      if (step == 23) stage.peer.on_block(block);
      if (step == 24) stage.is_in_step = !stage.is_in_step;
      if (step == 25) stage.wait(number * 1s);
      if (step == 26) {
        stage.extend(kChain[stage.view.tip().height % 8]->header());
        stage.peer.on_tip(stage.now);
      }
      if (step == 28) stage.peer.on_unavailable(block->hash());
      if (step == 29 && stage.view.find(block->hash())) {
        stage.view.add_block(block, *stage.view.find(block->hash()));
        Bytes request(block->hash().bytes.begin(), block->hash().bytes.end());
        append(request, in.take(number / 8));
        stage.say("getblocktxn", request);
      }
      if (step == 30) stage.tips = {{0, block->hash()}};
      if (step == 31 && !stage.refilled.empty()) {
        const auto state = static_cast<client::SubmitResult::State>(number % 3);
        stage.peer.on_refilled({stage.refilled.front().first->hash(), state});
        stage.refilled.pop_front();
      }
      if (step == 27 && !stage.submitted.empty()) {
        const auto state = static_cast<client::SubmitResult::State>(number % 3);
        stage.peer.on_submitted({stage.submitted.back().first->hash(), state}, stage.now);
        stage.submitted.pop_back();
      }
    }
  } catch (const Hangup&) {
    return 0;
  }
  for (const Bytes& sent : stage.take("getdata")) assert(parse_items(sent));
  for (const Bytes& sent : stage.take("getheaders")) assert(parse_locator(sent));
  for (const Bytes& sent : stage.take("headers")) assert(parse_headers(sent));
  return 0;
}
