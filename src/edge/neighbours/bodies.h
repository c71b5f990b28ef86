// Which bytes the relays have signed for. A neighbour's description of a block is nobody's word,
// and a hash does not cover witnesses.
//
// 1. A *word* is a relay's signed description of a block: a manifest, an entry of a catalogue, or
//    the tip of an announcement. A serving port sends the word with each description.
// 2. A neighbour is first asked for a block only as a word describes it. See Tracker for the rest.
// 3. A whole block is proven by its header, unless it is from before the chain's `witness_time`.
//    Such a hash has two bodies, with witnesses and bare, and only a relay can say which is valid.
// 4. A server that knows no words can bring a relay's signature of the size, which tells that too.
//
// It keeps the last kMostWords that each relay was the first to sign, so a liar can push out no
// other's.
#pragma once

#include <boost/circular_buffer.hpp>

#include "neighbours/setup.h"
#include "wire/body_sizes.h"
#include "wire/catalogue.h"

namespace tessera::neighbours {

class Bodies {
 public:
  // More than a server has blocks in stock. Any other client needs them only for its downloads.
  static constexpr size_t kMostWords = 512;
  static constexpr size_t kWordsOfALeaf = 128;
  // The payload of a wire::Word.
  using WordPtr = std::shared_ptr<const Bytes>;

  explicit Bodies(const Setup& setup) : setup_(setup) {}
  // From now on it keeps the statements themselves, to be passed on.
  void keep_statements() { keeps_ = true; }

  // Both are validly signed.
  void on_announcement(const wire::Announcement& announcement, ByteView signed_announcement);
  void on_manifest(const wire::Manifest& manifest, ByteView signed_manifest);
  // Checks it, if it is news. Returns the blocks that it is a valid word on.
  std::vector<ledger::Hash> on_word(transfer::HolderId from, const wire::Word& word, Instant now);

  bool is_signed(const wire::BlockInfo& info) const;
  // A word to pass on: on the block as described, or without `info` on any body. Null if there is
  // none. One that is not `current` was checked under an earlier edition of the roster.
  WordPtr word_on(const ledger::Hash& block, const std::optional<wire::BlockInfo>& info,
                  bool current) const;

  // A relay has signed its description, or has sent that itself.
  bool vouched(const transfer::Download& download) const;
  bool has_two_forms(const ledger::Block& block) const;
  // Rule 3, for a block that is at hand, and for one that a download has brought.
  bool proven(const ledger::Block& block) const;
  bool admit(const transfer::Download& download, const ledger::Block& block);
  // Rule 4: the question about the bodies that have been refused since the last call, and its
  // answer.
  wire::AskSizes take_doubts() {
    asked_ = !doubts_.blocks.empty();
    return std::exchange(doubts_, {});
  }
  // Returns the blocks that it is a valid word on.
  std::vector<ledger::Hash> on_sizes(ByteView signed_sizes);
  // The next question is about this block too, if it has room.
  void doubt(const ledger::Hash& block);

 private:
  using Entry = wire::Catalogue::Entry;
  struct Word {
    Entry entry;
    WordPtr statement;
    uint64_t serial = 0;  // of the roster under which it was checked
    wire::KeyPair keys;   // its relay's then. It counts while the roster has them all.
  };

  template <class Predicate>
  const Word* find(Predicate predicate) const;
  bool is_current(const Word& word) const { return word.serial == setup_.roster->serial(); }
  bool is_news(const Entry& entry) const;
  void add(const wire::Catalogue& said, const wire::Word& word);
  bool is_valid(const wire::Word& word) const;

  const Setup& setup_;
  bool keeps_ = false;
  std::map<wire::RelayId, boost::circular_buffer_space_optimized<Word>> words_;
  wire::AskSizes doubts_;
  bool asked_ = false;
  std::map<transfer::HolderId, Instant> fined_until_;
};

}  // namespace tessera::neighbours
