#include "ledger/params.h"

namespace tessera::ledger {

Amount ChainParams::reward_at(Height height) const {
  const Height halvings = halving_interval == 0 ? 0 : height / halving_interval;
  return halvings < 63 ? first_reward >> halvings : 0;
}

ChainParams ChainParams::tessera() {
  // One hash in 2^14 meets this: about 3 ms of mining.
  constexpr uint32_t kBits = 0x1f03ffff;
  // A twentieth of Bitcoin's interval, so a twentieth of its reward for twenty times the blocks.
  return {.name = "tessera",
          .genesis = {.version = 4,
                      .merkle_root = sha256d(bytes_of_text("Tessera")),
                      .time = 1'700'000'000,
                      .bits = kBits,
                      .nonce = 1445},
          .pow_limit_bits = kBits,
          .block_interval_s = 30,
          .retarget_interval = 2016,
          .first_reward = 50 * kCoin / 20,
          .halving_interval = 210'000 * 20,
          .maturity = 10};
}

ChainParams ChainParams::regtest() {
  constexpr uint32_t kBits = 0x207fffff;
  constexpr auto kRoot = "4a5e1e4baab89f3a32518a88c31bc87f618f76673e2cc77ab2127b7afdeda33b";
  return {.name = "regtest",
          .genesis = {.version = 1,
                      .merkle_root = *Hash::from_hex(kRoot),
                      .time = 1'296'688'602,
                      .bits = kBits,
                      .nonce = 2},
          .max_block_weight = 4'000'000,
          .pow_limit_bits = kBits,
          .block_interval_s = 600,
          .first_reward = 50 * kCoin,
          .halving_interval = 150,
          .maturity = 100};
}

std::optional<ChainParams> ChainParams::preset(std::string_view name) {
  if (name == "tessera") return tessera();
  if (name == "regtest") return regtest();
  return std::nullopt;
}

}  // namespace tessera::ledger
