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

}  // namespace

HeaderLog::HeaderLog(std::filesystem::path path, const ledger::ChainParams& chain,
                     const ledger::Anchor& root)
    : path_(std::move(path)) {
  if (!std::filesystem::exists(path_)) create(chain, root);
  load(chain);
  if (content_.tip->work < root.work) {
    create(chain, root);
    load(chain);
  }
  const std::string doing = "cannot write " + path_.string();
  file_ = Descriptor(checked(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), doing));
  checked(ftruncate(file_.get(), static_cast<off_t>(kPreambleBytes + flushed_ * sizeof(Record))),
          doing);
  // The last run may have been killed between a write and its flush.
  checked(fdatasync(file_.get()), doing);
}

void HeaderLog::create(const ledger::ChainParams& chain, const ledger::Anchor& root) {
  Bytes preamble;
  append_plain(preamble, FormatTag{});
  append_plain(preamble, chain.genesis.hash());
  append_plain(preamble, root);
  append_plain(preamble, checksum(preamble));
  write_file(path_, preamble);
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
      const auto verdict = tree->add(record.header, WallTime::max());
      if (verdict != ledger::HeaderVerdict::ok && verdict != ledger::HeaderVerdict::known) {
        throw InputError(other_chain);
      }
      if (record.kind == Kind::tip) content_.tip = tree->find(record.header.hash());
      ++flushed_;
    }
  }
}

void HeaderLog::append(Kind kind, const ledger::Header& header) {
  Record record{header, kind, flushed_};
  record.sum = checksum(bytes_of(record).first(sizeof record - sizeof(Checksum)));
  append_plain(unwritten_, record);
}

void HeaderLog::flush() {
  if (unwritten_.empty()) return;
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

}  // namespace tessera::runner
