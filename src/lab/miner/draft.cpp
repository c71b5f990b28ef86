#include "miner/draft.h"

#include <secp256k1.h>

#include "ledger/signature.h"

namespace tessera::miner {
namespace {

struct Key {
  ledger::Hash secret;
  std::array<uint8_t, 33> public_key{};
  ledger::KeyHash hash{};
};

const secp256k1_context* context() {
  static const std::unique_ptr<secp256k1_context, void (*)(secp256k1_context*)> instance(
      secp256k1_context_create(SECP256K1_CONTEXT_NONE), secp256k1_context_destroy);
  return instance.get();
}

Key derive_key(uint32_t number) {
  Key key{ledger::sha256({bytes_of_text("Tessera test key"), bytes_of(number)})};
  secp256k1_pubkey point;
  const int made = secp256k1_ec_pubkey_create(context(), &point, key.secret.bytes.data());
  assert(made == 1);
  size_t size = key.public_key.size();
  secp256k1_ec_pubkey_serialize(context(), key.public_key.data(), &size, &point,
                                SECP256K1_EC_COMPRESSED);
  key.hash = ledger::hash160(key.public_key);
  return key;
}

const Key& key_at(uint32_t number) {
  static const std::array<Key, kKeys> keys = [] {
    std::array<Key, kKeys> all;
    for (uint32_t index = 0; index < kKeys; ++index) all[index] = derive_key(index);
    return all;
  }();
  return keys.at(number);
}

Bytes witness_for(const ledger::Hash& digest, const Key& key) {
  secp256k1_ecdsa_signature signature;
  secp256k1_ecdsa_sign(context(), &signature, digest.bytes.data(), key.secret.bytes.data(), nullptr,
                       nullptr);
  size_t size = 72;
  Bytes der(size);
  secp256k1_ecdsa_signature_serialize_der(context(), der.data(), &size, &signature);
  der.resize(size);
  der.push_back(ledger::kSighashAll);

  Bytes witness{2};
  ledger::append_sized(witness, der);
  ledger::append_sized(witness, key.public_key);
  return witness;
}

}  // namespace

Bytes script_paying(uint32_t key) { return ledger::p2wpkh_script(key_at(key).hash); }

ledger::TxFields Draft::fields() const {
  ledger::TxFields tx{.lock_time = lock_time};
  for (const OwnCoin& coin : inputs) tx.inputs.push_back({coin.at, input_script, sequence, {}});
  for (const Output& output : outputs) tx.outputs.push_back({output.value, output.script});
  return tx;
}

ledger::Hash Draft::txid() const { return ledger::sha256d(ledger::encode(fields())); }

ledger::Amount Draft::fee() const {
  ledger::Amount fee = 0;
  for (const OwnCoin& coin : inputs) fee += coin.value;
  for (const Output& output : outputs) fee -= output.value;
  return fee;
}

Bytes Draft::sign() const {
  ledger::TxFields tx = fields();
  const ledger::TxSignatures signatures(tx);
  std::vector<Bytes> witnesses(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Key& key = key_at(inputs[index].key);
    const ledger::Coin coin{.owner = key.hash, .value = inputs[index].value};
    witnesses[index] = witness_for(signatures.digest(index, coin, ledger::kSighashAll), key);
    tx.inputs[index].witness = witnesses[index];
  }
  return ledger::encode(tx);
}

}  // namespace tessera::miner
