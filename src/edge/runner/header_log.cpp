#include "runner/header_log.h"

#include "runner/stored.h"

namespace tessera::runner {

struct HeaderLog::Record {
  ledger::Header header;
  Kind kind{};
  uint32_t flushed = 0;
  Checksum sum = 0;
};

namespace {

constexpr size_t kPreambleBytes =
    sizeof(FormatTag) + sizeof(ledger::Hash) + sizeof(ledger::Anchor) + sizeof(Checksum);
constexpr ledger::Height kSideHeights = 1000;
constexpr size_t kMostSides = HeaderLog::kKeptHeights / 2;

}  // namespace

HeaderLog::Excerpt::Excerpt(const ledger::HeaderTree& tree, const ledger::Entry& its_tip)
    : source(&tree), tip(&its_tip != tree.root() ? &its_tip : nullptr) {
  using ledger::HeaderTree;
  const ledger::Height lowest = its_tip.height - std::min(its_tip.height, kKeptHeights);
  const ledger::Entry* base = HeaderTree::ancestor(&its_tip, std::max(lowest, tree.root()->height));
  root = tree.anchor_at(base);
  entries = tree.entries_from(base->height + 1);
  // A reader may name a block of any side branch, but those that a liar added must not pile up.
  const bool has_room = entries.size() < its_tip.height - base->height + kMostSides;
  size_t sides = 0;
  boost::unordered_flat_set<const ledger::Entry*> kept{base};
  std::erase_if(entries, [&](const ledger::Entry* entry) {
    const bool side = HeaderTree::ancestor(&its_tip, entry->height) != entry &&
                      HeaderTree::ancestor(tree.best(), entry->height) != entry;
    const bool is_recent = entry->height + kSideHeights > its_tip.height;
    const bool keep =
        kept.contains(entry->parent) && (!side || has_room || (is_recent && ++sides < kMostSides));
    if (keep) kept.insert(entry);
    if (!keep && kept.contains(entry->parent)) stumps.push_back(entry);
    return !keep;
  });
}

HeaderLog::HeaderLog(std::filesystem::path path, const ledger::ChainParams& chain,
                     const ledger::Anchor& root)
    : path_(std::move(path)),
      genesis_(chain.genesis.hash()),
      folder_(absolute(path_).parent_path()) {
  if (!std::filesystem::exists(path_)) {
    begin_anew(root);
    flush();
  }
  const Bytes last_flush = load(chain);
  strays_ = content_.strays;
  file_.emplace(folder_, path_.filename());
  file_->truncate(flushed_bytes());
  file_->write(flushed_bytes() - last_flush.size(), last_flush);
  file_->sync();
}

void HeaderLog::shorten(const ledger::ChainParams& chain) {
  replace({*content_.headers, *content_.tip});
  awaits_tip_ = false;
  flush();
  load(chain);
}

uint64_t HeaderLog::flushed_bytes() const { return kPreambleBytes + flushed_ * sizeof(Record); }

void HeaderLog::begin_anew(const ledger::Anchor& root) {
  successor_.clear();
  append_plain(successor_, FormatTag{});
  append_plain(successor_, genesis_);
  append_plain(successor_, root);
  append_plain(successor_, checksum(successor_));
}

void HeaderLog::replace(const Excerpt& excerpt) {
  begin_anew(excerpt.root);
  awaits_tip_ = lacks_strays_ = true;
  for (const ledger::Entry* entry : excerpt.entries) add(entry->header);
  if (excerpt.tip != nullptr) set_tip(excerpt.tip->header);
}

void HeaderLog::set_tip(const ledger::Header& header) {
  append(Kind::tip, header);
  awaits_tip_ = false;
}

// Returns the records that no later one shows to have been flushed.
Bytes HeaderLog::load(const ledger::ChainParams& chain) {
  // Some forty years of 30 s blocks.
  constexpr size_t kMostBytes = size_t{4} << 30;
  const Bytes bytes = read_file(path_, kMostBytes);
  Reader in(bytes);
  read_format_tag(in, path_);
  const auto genesis = in.get<ledger::Hash>();
  const auto root = in.get<ledger::Anchor>();
  in.get<Checksum>();
  if (!in.ok() || !intact(ByteView(bytes).first(kPreambleBytes))) throw damaged(path_);
  const InputError other_chain(
      "{} belongs to another chain than the roster's; name another state directory",
      path_.string());
  if (genesis != chain.genesis.hash()) throw InputError(other_chain);

  const auto tree = std::make_shared<ledger::HeaderTree>(chain, root);
  content_ = {tree, tree->root()};
  flushed_ = 0;
  bool torn = false;
  uint32_t proven = 0;
  while (in.rest().size() >= sizeof(Record)) {
    const auto record = in.get<Record>();
    if (!intact(bytes_of(record))) {
      torn = true;
    } else if (torn) {
      if (record.flushed > flushed_) throw damaged(path_);
    } else {
      // A header may branch off below the root, or off a side branch that was not kept.
      const ledger::Hash hash = record.header.hash();
      const auto verdict = tree->add(record.header, hash, WallTime::max());
      const ledger::Entry* entry = tree->find(hash);
      if (entry == nullptr && verdict != ledger::HeaderVerdict::parent_unknown) {
        throw InputError(other_chain);
      }
      if (entry == nullptr) content_.strays.push_back(record.header);
      if (record.kind == Kind::tip && entry != nullptr) content_.tip = entry;
      if (record.kind == Kind::provisional) content_.provisional = true;
      if (record.kind == Kind::confirmed) content_.provisional = false;
      proven = std::min(record.flushed, flushed_++);
    }
  }
  const ByteView rest =
      ByteView(bytes).first(flushed_bytes()).subspan(kPreambleBytes + proven * sizeof(Record));
  return {rest.begin(), rest.end()};
}

uint32_t HeaderLog::records_in_successor() const {
  return static_cast<uint32_t>((successor_.size() - kPreambleBytes) / sizeof(Record));
}

void HeaderLog::append(Kind kind, const ledger::Header& header) {
  // A new file is flushed before it counts, so damage within it is no torn end.
  Record record{header, kind, successor_.empty() ? flushed_ : records_in_successor()};
  record.sum = checksum(bytes_of(record).first(sizeof record - sizeof(Checksum)));
  append_plain(successor_.empty() ? unwritten_ : successor_, record);
}

void HeaderLog::flush() {
  if (!unwritten_.empty()) {
    file_->truncate(flushed_bytes());  // A flush that failed may have left a part.
    file_->write(flushed_bytes(), unwritten_);
    file_->sync();
    flushed_ += static_cast<uint32_t>(unwritten_.size() / sizeof(Record));
    unwritten_ = Bytes();
  }
  if (successor_.empty() || awaits_tip_) return;
  if (std::exchange(lacks_strays_, false)) {
    for (const ledger::Header& header : strays_) add(header);
  }
  folder_.replace(path_.filename(), successor_);
  file_.emplace(folder_, path_.filename());
  flushed_ = records_in_successor();
  successor_ = Bytes();
}

}  // namespace tessera::runner
