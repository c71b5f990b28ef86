// The file that holds a client's headers and says which of them is its tip.
//
// It only grows, by records of a fixed size, so a new tip costs one flush. Each record has a
// checksum and says how many records had been flushed when it was written. That tells the torn end
// that a power cut leaves, which is cut off, from damage to flushed records, which is an error.
#pragma once

#include "base/files.h"
#include "ledger/header_tree.h"

namespace tessera::runner {

class HeaderLog {
 public:
  struct Content {
    std::shared_ptr<const ledger::HeaderTree> headers;
    const ledger::Entry* tip = nullptr;  // Never null: the root at first.
  };

  // Opens the file, or makes it with `root` as its first header. A file that has less work than
  // `root` is started again from there. Throws InputError, and changes nothing, if the file is
  // damaged, of another version or of another chain.
  HeaderLog(std::filesystem::path path, const ledger::ChainParams& chain,
            const ledger::Anchor& root);

  // As it was when opened.
  const Content& content() const { return content_; }

  // Parents first. Neither is safe from a power cut before flush().
  void add(const ledger::Header& header) { append(Kind::header, header); }
  void set_tip(const ledger::Header& header) { append(Kind::tip, header); }
  void flush();

 private:
  enum class Kind : uint32_t { header = 1, tip = 2 };
  struct Record;

  void create(const ledger::ChainParams& chain, const ledger::Anchor& root);
  void load(const ledger::ChainParams& chain);
  void append(Kind kind, const ledger::Header& header);

  std::filesystem::path path_;
  Content content_;
  Descriptor file_;
  uint32_t flushed_ = 0;  // records
  Bytes unwritten_;
};

}  // namespace tessera::runner
