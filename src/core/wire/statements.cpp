#include "wire/statements.h"

#include <algorithm>

#include "wire/body_sizes.h"
#include "wire/carried.h"
#include "wire/catalogue.h"
#include "wire/checkpoint.h"
#include "wire/extent.h"
#include "wire/manifest.h"
#include "wire/signed_pages.h"
#include "wire/survey.h"
#include "wire/validated.h"

namespace tessera::wire {
namespace {

Bytes signing_input(uint8_t kind, const ledger::ChainParams& chain, ByteView statement) {
  Bytes input{kVersion, kind};
  append_plain(input, chain.genesis);
  append(input, statement);
  return input;
}

ByteView without_signature(ByteView bytes) {
  return bytes.first(bytes.size() - std::min(bytes.size(), sizeof(Signature)));
}

}  // namespace

uint64_t Holdings::sides_digest() const {
  uint64_t sum = 0;
  for (const ledger::Hash& side : sides) sum += Reader(side.bytes).get<uint64_t>();
  return sum;
}

uint8_t Attestation::sides_mark(uint64_t digest) const {
  if (digest == 0) return 1;
  return static_cast<uint8_t>(2 + SipHash(std::bit_cast<Secret>(root)).add(digest).finish(8) % 126);
}

template <class Statement>
Bytes sign(const Statement& statement, const ledger::ChainParams& chain, const SecretKey& key) {
  Bytes bytes(kMaxStatementBytes);
  Writer out(bytes);
  encode(out, statement);
  out.put(key.sign(signing_input(Statement::kKind, chain, out.written())));
  bytes.resize(out.written().size());
  return bytes;
}

template <class Statement>
std::optional<Statement> peek(ByteView signed_statement) {
  return parse<Statement>(without_signature(signed_statement));
}

template <class Statement>
bool signed_by(ByteView signed_statement, const ledger::ChainParams& chain, const PublicKey& key) {
  const ByteView statement = without_signature(signed_statement);
  const auto signature = Reader(signed_statement.subspan(statement.size())).get<Signature>();
  return key.verify(signing_input(Statement::kKind, chain, statement), signature);
}

template <class Statement>
std::optional<Statement> verify(ByteView signed_statement, const Roster& roster) {
  std::optional<Statement> statement = peek<Statement>(signed_statement);
  const RosterRelay* relay = statement ? roster.find(statement->relay) : nullptr;
  const auto signs = [&](const PublicKey& key) {
    return signed_by<Statement>(signed_statement, roster.chain, key);
  };
  if (relay == nullptr || std::ranges::none_of(relay->keys.all(), signs)) statement.reset();
  return statement;
}

std::optional<Receipt> peek_answer(ByteView signed_receipt) {
  if (const auto rejection = peek<Rejection>(signed_receipt))
    return Receipt{rejection->relay, rejection->offered.header.hash(), rejection->nonce};
  if (const auto withholding = peek<Withholding>(signed_receipt))
    return Receipt{withholding->relay, withholding->block, withholding->nonce};
  return peek<Receipt>(signed_receipt);
}

template Bytes sign(const Life&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Life> peek(ByteView);
template bool signed_by<Life>(ByteView, const ledger::ChainParams&, const PublicKey&);
template Bytes sign(const Finding&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Finding> peek(ByteView);
template std::optional<Finding> verify(ByteView, const Roster&);
template Bytes sign(const Withholding&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Withholding> peek(ByteView);
template std::optional<Withholding> verify(ByteView, const Roster&);
template Bytes sign(const BodySizes&, const ledger::ChainParams&, const SecretKey&);
template std::optional<BodySizes> peek(ByteView);
template std::optional<BodySizes> verify(ByteView, const Roster&);
template Bytes sign(const Extent&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Extent> peek(ByteView);
template std::optional<Extent> verify(ByteView, const Roster&);
template Bytes sign(const Manifest&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Manifest> peek(ByteView);
template std::optional<Manifest> verify(ByteView, const Roster&);
template Bytes sign(const Validation&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Validation> verify(ByteView, const Roster&);
template Bytes sign(const Pagination&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Pagination> verify(ByteView, const Roster&);
template Bytes sign(const Catalogue&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Catalogue> peek(ByteView);
template std::optional<Catalogue> verify(ByteView, const Roster&);
template Bytes sign(const Checkpoint&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Checkpoint> verify(ByteView, const Roster&);
template Bytes sign(const Announcement&, const ledger::ChainParams&, const SecretKey&);
template Bytes sign(const Attestation&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Attestation> peek(ByteView);
template std::optional<Attestation> verify(ByteView, const Roster&);
template Bytes sign(const Receipt&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Announcement> peek(ByteView);
template Bytes sign(const Rejection&, const ledger::ChainParams&, const SecretKey&);
template std::optional<Rejection> peek(ByteView);
template std::optional<Rejection> verify(ByteView, const Roster&);
template std::optional<Receipt> peek(ByteView);
template bool signed_by<Announcement>(ByteView, const ledger::ChainParams&, const PublicKey&);
template std::optional<Announcement> verify(ByteView, const Roster&);
template std::optional<Receipt> verify(ByteView, const Roster&);

}  // namespace tessera::wire
