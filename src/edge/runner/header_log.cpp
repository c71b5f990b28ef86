#include "runner/header_log.h"

#include <fcntl.h>
#include <unistd.h>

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

}  // namespace

HeaderLog::Excerpt::Excerpt(const ledger::HeaderTree& tree, const ledger::Entry& its_tip)
    : source(&tree), tip(&its_tip != tree.root() ? &its_tip : nullptr) {
  using ledger::HeaderTree;
  const ledger::Height lowest = its_tip.height - std::min(its_tip.height, kKeptHeights);
  const ledger::Entry* base = HeaderTree::ancestor(&its_tip, std::max(lowest, tree.root()->height));
  root = tree.anchor_at(base);
  entries = tree.entries_from(base->height + 1);
  // Side branches matter while relays list them, and those that a liar added must not pile up.
  size_t sides = 0;
  boost::unordered_flat_set<const ledger::Entry*> kept{base};
  std::erase_if(entries, [&](const ledger::Entry* entry) {
    const bool side = HeaderTree::ancestor(&its_tip, entry->height) != entry &&
                      HeaderTree::ancestor(tree.best(), entry->height) != entry;
    const bool keep =
        kept.contains(entry->parent) &&
        (!side || (entry->height + kSideHeights > its_tip.height && ++sides < kKeptHeights / 2));
    if (keep) kept.insert(entry);
    if (!keep && kept.contains(entry->parent)) stumps.push_back(entry);
    return !keep;
  });
}

HeaderLog::HeaderLog(std::filesystem::path path, const ledger::ChainParams& chain,
                     const ledger::Anchor& root)
    : path_(std::move(path)), genesis_(chain.genesis.hash()) {
  if (!std::filesystem::exists(path_)) {
    begin_anew(root);
    flush();
  }
  load(chain);
  open_to_append();
}

void HeaderLog::shorten(const ledger::ChainParams& chain) {
  replace({*content_.headers, *content_.tip});
  awaits_tip_ = false;
  flush();
  load(chain);
}

void HeaderLog::open_to_append() {
  const std::string doing = "cannot write " + path_.string();
  file_ = Descriptor(checked(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), doing));
  checked(ftruncate(file_.get(), static_cast<off_t>(kPreambleBytes + flushed_ * sizeof(Record))),
          doing);
  // The last run may have been killed between a write and its flush.
  checked(fdatasync(file_.get()), doing);
}

void HeaderLog::begin_anew(const ledger::Anchor& root) {
  successor_.clear();
  append_plain(successor_, FormatTag{});
  append_plain(successor_, genesis_);
  append_plain(successor_, root);
  append_plain(successor_, checksum(successor_));
}

void HeaderLog::replace(const Excerpt& excerpt) {
  begin_anew(excerpt.root);
  awaits_tip_ = true;
  for (const ledger::Entry* entry : excerpt.entries) add(entry->header);
  if (excerpt.tip != nullptr) set_tip(excerpt.tip->header);
}

void HeaderLog::set_tip(const ledger::Header& header) {
  append(Kind::tip, header);
  awaits_tip_ = false;
}

void HeaderLog::load(const ledger::ChainParams& chain) {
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
      if (record.kind == Kind::tip && entry != nullptr) content_.tip = entry;
      if (record.kind == Kind::provisional) content_.provisional = true;
      if (record.kind == Kind::confirmed) content_.provisional = false;
      ++flushed_;
    }
  }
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
    const std::string doing = "cannot write " + path_.string();
    // A flush that failed may have left a part.
    checked(ftruncate(file_.get(), static_cast<off_t>(kPreambleBytes + flushed_ * sizeof(Record))),
            doing);
    for (ByteView rest = unwritten_; !rest.empty();) {
      rest = rest.subspan(checked(write(file_.get(), rest.data(), rest.size()), doing));
    }
    checked(fdatasync(file_.get()), doing);
    flushed_ += static_cast<uint32_t>(unwritten_.size() / sizeof(Record));
    unwritten_ = Bytes();
  }
  if (successor_.empty() || awaits_tip_) return;
  write_file(path_, successor_);
  flushed_ = records_in_successor();
  open_to_append();
  successor_ = Bytes();
}

}  // namespace tessera::runner
