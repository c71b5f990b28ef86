// The transactions and digests are the examples in BIP143 (Johnson Lau and Pieter Wuille, public
// domain).
#include "ledger/signature.h"

#include <gtest/gtest.h>

namespace tessera::ledger {
namespace {

const std::string kR = "3609e17b84f6a7d30c80bfa610b5b4542f32a8a0d5447a12fb1366d7f01cc44a";
const std::string kS = "573a954c4518331561406f90300e8f3358f51928d43c212a8caed02de67eebee";
const std::string kKey = "025476c2e83188368da1ff3e292e7acafcdb3566bb0ad253f62fc70f07aeee6357";

Bytes hex(const std::string& text) { return from_hex(text).value(); }

const Bytes kNative = hex(
    "0100000002fff7f7881a8099afa6940d42d1e7f6362bec38171ea3edf433541db4e4ad969f0000000000eeffffffef"
    "51e1b804cc89d182d279655c3aa89e815b1b309fe287d9b2b55d57b90ec68a0100000000ffffffff02202cb2060000"
    "00001976a9148280b37df378db99f66f85c95a783a76ac7a6d5988ac9093510d000000001976a9143bde42dbee7e4d"
    "be6a21b2d50ce2f0167faa815988ac11000000");

Coin coin_of(const std::string& owner, Amount value) {
  return {.owner = Reader(hex(owner)).get<KeyHash>(), .value = value};
}
const Coin kCoinSpent = coin_of("1d0f172a0ecb48aee1be1f2687d2963ae33f71a1", 6 * kCoin);

Violation verify_with(const std::vector<std::string>& items, const Coin& coin = kCoinSpent) {
  Bytes witness{static_cast<uint8_t>(items.size())};
  for (const std::string& item : items) append_sized(witness, hex(item));
  TxFields tx = fields_of(kNative);
  tx.inputs[1].witness = witness;
  return TxSignatures(tx).verify(1, coin);
}

TEST(Signature, DigestsMatchBip143) {
  EXPECT_EQ(to_hex(TxSignatures(fields_of(kNative)).digest(1, kCoinSpent, kSighashAll).bytes),
            "c37af31116d1b27caf68aae9e3ac82f1477929014d5b917657d0eb49478cb670");
  const Bytes nested = hex(
      "0100000001db6b1b20aa0fd7b23880be2ecbd4a98130974cf4748fb66092ac4d3ceb1a54770100000000feffffff"
      "02b8b4eb0b000000001976a914a457b684d7f0d539a46a45bbc043f35b59d0d96388ac0008af2f000000001976a9"
      "14fd270b1ee6abcaea97fea7ad0402e8bd8ad6d77c88ac92040000");
  const Coin coin = coin_of("79091972186c449eb1ded22b78e40d009bdf0089", 10 * kCoin);
  EXPECT_EQ(to_hex(TxSignatures(fields_of(nested)).digest(0, coin, kSighashAll).bytes),
            "64f3b0f4dd2bb3aa1ce8566d220cc74dda9df97d8490cc81d89d735c92e59fb6");
}

TEST(Signature, TakesThePublishedOneAndItsHighTwin) {
  EXPECT_EQ(verify_with({"30440220" + kR + "0220" + kS + "01", kKey}), Violation::none);
  const Work order =
      *Work::from_hex("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141");
  const std::string high = (order - *Work::from_hex(kS)).hex();
  EXPECT_EQ(verify_with({"30450220" + kR + "022100" + high + "01", kKey}), Violation::none);
  // Without its zero byte the number is negative.
  EXPECT_EQ(verify_with({"30440220" + kR + "0220" + high + "01", kKey}), Violation::bad_signature);
}

TEST(Signature, RefusesEveryOtherForm) {
  const std::string numbers = "0220" + kR + "0220" + kS;
  const std::vector<std::string> signatures{"",
                                            "01",
                                            "3044" + numbers + "02",
                                            "3044" + numbers + "0001",
                                            "308144" + numbers + "01",
                                            "3045022100" + kR + "0220" + kS + "01"};
  for (const std::string& signature : signatures) {
    EXPECT_EQ(verify_with({signature, kKey}), Violation::bad_signature) << signature;
  }
  const std::string right = "3044" + numbers + "01";
  EXPECT_EQ(verify_with({right}), Violation::unsupported_spend);
  EXPECT_EQ(verify_with({right, kKey, ""}), Violation::unsupported_spend);
  EXPECT_EQ(verify_with({right, "03" + kKey.substr(2)}), Violation::wrong_key);
  EXPECT_EQ(verify_with({right, ""}, {.owner = hash160({})}), Violation::bad_signature);
}

TEST(Signature, EachHashTypeCoversWhatItShould) {
  using Edit = void (*)(TxFields&);
  const std::array<Edit, 4> edits{[](TxFields& tx) { ++tx.inputs[0].spends.index; },
                                  [](TxFields& tx) { ++tx.inputs[0].sequence; },
                                  [](TxFields& tx) { ++tx.outputs[0].value; },
                                  [](TxFields& tx) { ++tx.outputs[1].value; }};
  // Whether input 1 signs: the other outpoint, the other sequence, the other output, its own.
  const std::map<uint8_t, std::string> covered{{0x01, "yyyy"}, {0x02, "ynnn"}, {0x03, "ynny"},
                                               {0x81, "nnyy"}, {0x82, "nnnn"}, {0x83, "nnny"}};
  for (const auto& [type, expected] : covered) {
    const Hash before = TxSignatures(fields_of(kNative)).digest(1, kCoinSpent, type);
    std::string found;
    for (const Edit edit : edits) {
      TxFields tx = fields_of(kNative);
      edit(tx);
      found += TxSignatures(tx).digest(1, kCoinSpent, type) != before ? 'y' : 'n';
    }
    EXPECT_EQ(found, expected) << int{type};
  }
}

}  // namespace
}  // namespace tessera::ledger
