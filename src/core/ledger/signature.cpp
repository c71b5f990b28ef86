#include "ledger/signature.h"

#include <secp256k1.h>

namespace tessera::ledger {
namespace {

constexpr uint8_t kSighashNone = 2;
constexpr uint8_t kSighashSingle = 3;
constexpr uint8_t kSighashOutputMask = 0x1f;
constexpr uint8_t kSighashAnyoneCanPay = 0x80;

// Around the key hash: the size, DUP, HASH160 and a push; then EQUALVERIFY and CHECKSIG.
constexpr std::array<uint8_t, 4> kScriptCodeStart{0x19, 0x76, 0xa9, 0x14};
constexpr std::array<uint8_t, 2> kScriptCodeEnd{0x88, 0xac};

Hash hash_outputs(std::span<const TxOutput> outputs) {
  Bytes bytes;
  for (const TxOutput& output : outputs) append_output(bytes, output);
  return sha256d(bytes);
}

// The library's parser refuses every encoding that BIP66 does, except negative or oversized
// numbers, and those never verify.
bool ecdsa_verifies(ByteView der, ByteView public_key, const Hash& digest) {
  const secp256k1_context* context = secp256k1_context_static;
  secp256k1_pubkey key;
  secp256k1_ecdsa_signature signature;
  if (!secp256k1_ec_pubkey_parse(context, &key, public_key.data(), public_key.size()) ||
      !secp256k1_ecdsa_signature_parse_der(context, &signature, der.data(), der.size())) {
    return false;
  }
  // Blocks may hold either of the two values of S.
  secp256k1_ecdsa_signature_normalize(context, &signature, &signature);
  return secp256k1_ecdsa_verify(context, &signature, digest.bytes.data(), &key) == 1;
}

}  // namespace

TxSignatures::TxSignatures(TxFields tx) : tx_(std::move(tx)), outputs_(hash_outputs(tx_.outputs)) {
  Bytes outpoints;
  Bytes sequences;
  for (const TxInput& input : tx_.inputs) {
    append_plain(outpoints, input.spends);
    append_plain(sequences, input.sequence);
  }
  outpoints_ = sha256d(outpoints);
  sequences_ = sha256d(sequences);
}

Hash TxSignatures::digest(size_t input, const Coin& coin, uint8_t hash_type) const {
  const bool all_inputs = (hash_type & kSighashAnyoneCanPay) == 0;
  const uint8_t which = hash_type & kSighashOutputMask;
  const bool all_outputs = which != kSighashNone && which != kSighashSingle;
  Hash outputs = all_outputs ? outputs_ : Hash{};
  if (which == kSighashSingle && input < tx_.outputs.size()) {
    outputs = hash_outputs(std::span(tx_.outputs).subspan(input, 1));
  }
  return sha256d({bytes_of(tx_.version), bytes_of(all_inputs ? outpoints_ : Hash{}),
                  bytes_of(all_inputs && all_outputs ? sequences_ : Hash{}),
                  bytes_of(tx_.inputs[input].spends), kScriptCodeStart, coin.owner, kScriptCodeEnd,
                  bytes_of(coin.value), bytes_of(tx_.inputs[input].sequence), bytes_of(outputs),
                  bytes_of(tx_.lock_time), bytes_of(uint32_t{hash_type})});
}

Violation TxSignatures::verify(size_t input, const Coin& coin) const {
  Reader witness(tx_.inputs[input].witness);
  const uint64_t items = witness.compact_size();
  const ByteView signature = read_sized(witness);
  const ByteView key = read_sized(witness);
  if (items != 2 || !tx_.inputs[input].script.empty()) return Violation::unsupported_spend;
  if (hash160(key) != coin.owner) return Violation::wrong_key;
  // The signature's last byte is its hash type.
  const bool right =
      !signature.empty() && ecdsa_verifies(signature.first(signature.size() - 1), key,
                                           digest(input, coin, signature.back()));
  return right ? Violation::none : Violation::bad_signature;
}

}  // namespace tessera::ledger
