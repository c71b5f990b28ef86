#include "neighbours/bodies.h"

namespace tessera::neighbours {
namespace {

using wire::Announcement;
using wire::Catalogue;
using wire::Manifest;

// For a word that is forged, or is on no known block. Its sender so takes 0.3% of a core at most.
constexpr Duration kFine = 20ms;
// The words on side blocks come before their headers, and this allows for 50.
constexpr Duration kMostFines = 1s;

Catalogue said_by(const Announcement& announcement) {
  return {announcement.relay, {Catalogue::Entry::of(announcement.holdings.tip)}};
}
Catalogue said_by(const Manifest& manifest) {
  return {manifest.relay, {Catalogue::Entry::of(manifest.info)}};
}
Catalogue said_by(const Catalogue& catalogue) { return catalogue; }

// It stands in the place of a digest.
Catalogue::Entry size_entry(const ledger::Hash& block, uint32_t bytes) {
  Catalogue::Entry entry{block};
  copy_bytes(bytes_of(bytes), entry.digest);
  return entry;
}

template <class Statement>
Catalogue claim_in(ByteView signed_statement) {
  const auto statement = wire::peek<Statement>(signed_statement);
  return statement ? said_by(*statement) : Catalogue{};
}

// It has no entry if the word is malformed.
Catalogue claim_of(const wire::Word& word) {
  if (word.kind == Announcement::kKind) return claim_in<Announcement>(word.statement);
  if (word.kind == Manifest::kKind) return claim_in<Manifest>(word.statement);
  return word.kind == Catalogue::kKind ? claim_in<Catalogue>(word.statement) : Catalogue{};
}

}  // namespace

template <class Predicate>
const Bodies::Word* Bodies::find(Predicate predicate) const {
  for (const auto& [relay, words] : words_) {
    const wire::RosterRelay* signer = setup_.roster->find(relay);
    if (signer == nullptr) continue;
    const auto found = std::find_if(words.rbegin(), words.rend(), [&](const Word& word) {
      return predicate(word) && signer->keys.has(word.keys);
    });
    if (found != words.rend()) return &*found;
  }
  return nullptr;
}

// Under a new roster its key may be gone, so that those below could not check it.
bool Bodies::is_news(const Entry& entry) const {
  return find([&](const Word& word) { return word.entry == entry && is_current(word); }) == nullptr;
}

void Bodies::add(const Catalogue& said, const wire::Word& word) {
  const wire::RosterRelay* signer = setup_.roster->find(said.relay);
  if (signer == nullptr) return;
  std::shared_ptr<Bytes> statement;
  for (const Entry& entry : said.entries) {
    if (!is_news(entry)) continue;
    if (keeps_ && !statement && !word.statement.empty()) {
      statement = std::make_shared<Bytes>(1, word.kind);
      append(*statement, word.statement);
    }
    words_.try_emplace(said.relay, keeps_ ? kMostWords : kWordsOfALeaf)
        .first->second.push_back({entry, statement, setup_.roster->serial(), signer->keys});
  }
}

void Bodies::on_announcement(const Announcement& announcement, ByteView signed_announcement) {
  add(said_by(announcement), {Announcement::kKind, signed_announcement});
}

void Bodies::on_manifest(const Manifest& manifest, ByteView signed_manifest) {
  add(said_by(manifest), {Manifest::kKind, signed_manifest});
}

bool Bodies::is_valid(const wire::Word& word) const {
  const wire::Roster& roster = *setup_.roster;
  if (word.kind == Announcement::kKind)
    return setup_.assembler.verify_announcement(word.statement, roster).has_value();
  if (word.kind == Manifest::kKind)
    return setup_.assembler.verify_manifest(word.statement, roster).has_value();
  return wire::verify<Catalogue>(word.statement, roster).has_value();
}

std::vector<ledger::Hash> Bodies::on_word(transfer::HolderId from, const wire::Word& word,
                                          Instant now) {
  const Catalogue claim = claim_of(word);
  if (std::ranges::any_of(claim.entries, std::bind_front(&Bodies::is_news, this))) {
    Instant& fined = fined_until_.try_emplace(from, now).first->second;
    if (fined > now + kMostFines) return {};
    const auto is_of_use = [&](const Entry& entry) {
      return setup_.tree.find(entry.block) != nullptr &&
             find([&](const Word& other) { return other.entry.block == entry.block; }) == nullptr;
    };
    const bool valid = is_valid(word);
    if (!valid || std::ranges::none_of(claim.entries, is_of_use))
      fined = std::max(fined, now) + kFine;
    if (!valid) return {};
    add(claim, word);
  }
  std::vector<ledger::Hash> blocks(claim.entries.size());
  std::ranges::transform(claim.entries, blocks.begin(), &Entry::block);
  return blocks;
}

bool Bodies::is_signed(const wire::BlockInfo& info) const {
  const Entry entry = Entry::of(info);
  return find([&](const Word& word) { return word.entry == entry; }) != nullptr;
}

Bodies::WordPtr Bodies::word_on(const ledger::Hash& block,
                                const std::optional<wire::BlockInfo>& info, bool current) const {
  const Entry entry = info ? Entry::of(*info) : Entry{block};
  const Word* found = find([&](const Word& word) {
    return word.entry.block == block && (!info || word.entry == entry) && word.statement &&
           (!current || is_current(word));
  });
  return found != nullptr ? found->statement : nullptr;
}

bool Bodies::vouched(const transfer::Download& download) const {
  return download.described_by_relay() || is_signed(download.info());
}

bool Bodies::has_two_forms(const ledger::Block& block) const {
  return block.witnesses_in_doubt(setup_.roster->chain.witness_time);
}

bool Bodies::admit(const transfer::Download& download, const ledger::Block& block) {
  if (!has_two_forms(block) || vouched(download) ||
      !is_news(size_entry(block.hash(), download.info().body_bytes))) {
    return true;
  }
  doubt(block.hash());
  return false;
}

void Bodies::doubt(const ledger::Hash& block) {
  auto& doubted = doubts_.blocks;
  if (doubted.size() < doubted.capacity() && std::ranges::count(doubted, block) == 0)
    doubted.push_back(block);
}

std::vector<ledger::Hash> Bodies::on_sizes(ByteView signed_sizes) {
  const auto sizes =
      !asked_ ? std::nullopt : wire::verify<wire::BodySizes>(signed_sizes, *setup_.roster);
  std::vector<ledger::Hash> blocks;
  if (!sizes) return blocks;
  for (const auto& [block, bytes] : sizes->bodies) {
    add({sizes->relay, {size_entry(block, bytes)}}, {});
    blocks.push_back(block);
  }
  return blocks;
}

bool Bodies::proven(const ledger::Block& block) const {
  return !has_two_forms(block) ||
         is_signed(transfer::describe_bytes(block.bytes(), transfer::make_sketch(block).size()));
}

}  // namespace tessera::neighbours
