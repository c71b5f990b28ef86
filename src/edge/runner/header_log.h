// The file that holds a client's headers and says which of them is its tip.
//
// It grows by records of a fixed size, so a new tip costs one flush. Each record has a
// checksum and says how many records had been flushed when it was written. That tells the torn end
// that a power cut leaves, which is cut off, from damage to flushed records, which is an error.
// Opening writes the last flush's records again, since that flush may have failed.
//
// When the client's tree is replaced, and on opening a file that has grown long, it is written anew
// with the newest headers only, and takes the old file's place at one stroke. It then also has the
// strays (stray_headers.h), as records whose parents it lacks.
#pragma once

#include "base/durable.h"
#include "client/client.h"

namespace tessera::runner {

class HeaderLog {
 public:
  static constexpr ledger::Height kKeptHeights = client::kWeekOfHeights;

  struct Content {
    std::shared_ptr<const ledger::HeaderTree> headers;
    const ledger::Entry* tip = nullptr;  // Never null: the root at first.
    bool provisional = false;  // Release 0.2.0 left the root as one relay's unchecked claim.
    std::vector<ledger::Header> strays{};
  };
  // The newest part of a tree: the chains of its tip and of its best header, and side branches,
  // of too many only the recent ones. It refers to the tree's entries.
  struct Excerpt {
    Excerpt(const ledger::HeaderTree& tree, const ledger::Entry& tip);
    const ledger::HeaderTree* source;
    ledger::Anchor root;
    std::vector<const ledger::Entry*> entries;
    const ledger::Entry* tip;  // null if it has none
    // Those that were left out, whose parents are in.
    std::vector<const ledger::Entry*> stumps;
  };

  // Opens the file, or makes it with `root` as its first header. Throws InputError, and changes
  // nothing, if the file is damaged, of another version or of another chain.
  HeaderLog(std::filesystem::path path, const ledger::ChainParams& chain,
            const ledger::Anchor& root);

  // Provisional content is about to be replaced, and must not lose its mark before.
  bool overgrown() const {
    return !content_.provisional && content_.headers->size() > size_t{2} * kKeptHeights;
  }
  // Keeps only the newest of the content, in the file and in memory.
  void shorten(const ledger::ChainParams& chain);
  // As it was when opened.
  const Content& content() const { return content_; }

  // Parents first. None is safe from a power cut before flush().
  void add(const ledger::Header& header) { append(Kind::header, header); }
  void set_tip(const ledger::Header& header);
  // The old file stays until the new one has a tip, so that a restart never finds less work.
  void replace(const Excerpt& excerpt);
  // For each new file, from the one that is being made.
  void set_strays(std::vector<ledger::Header> strays) { strays_ = std::move(strays); }
  void flush();

 private:
  // Only 0.2.0 wrote the last two.
  enum class Kind : uint32_t { header = 1, tip = 2, provisional = 3, confirmed = 4 };
  struct Record;

  void begin_anew(const ledger::Anchor& root);
  uint64_t flushed_bytes() const;
  uint32_t records_in_successor() const;
  Bytes load(const ledger::ChainParams& chain);
  void append(Kind kind, const ledger::Header& header);

  std::filesystem::path path_;
  ledger::Hash genesis_;
  Content content_;
  Folder folder_;
  std::optional<DurableFile> file_;
  uint32_t flushed_ = 0;  // records
  Bytes unwritten_;
  Bytes successor_;  // a whole file, which takes all new records
  bool awaits_tip_ = false;
  std::vector<ledger::Header> strays_;
  bool lacks_strays_ = false;  // the successor
};

}  // namespace tessera::runner
