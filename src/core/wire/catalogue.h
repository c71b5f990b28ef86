// A relay's signed word on blocks that are no longer news, and how any signed word on a block is
// passed on.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// "I hold these blocks, validated, and these are their descriptions." It stands for their manifests
// without the stripes, which the relay could only give by reading and coding each block.
struct Catalogue {
  static constexpr uint8_t kKind = 0x7c;
  struct Entry {
    ledger::Hash block{};
    std::array<uint8_t, 10> digest{};  // truncated SHA-256 of its BlockInfo

    static Entry of(const BlockInfo& info) {
      return {info.header.hash(),
              Reader(ledger::sha256(bytes_of(info)).bytes).get<decltype(digest)>()};
    }
    bool operator==(const Entry&) const = default;
  };
  RelayId relay = 0;
  List<Entry, 16> entries;
  TESSERA_FIELDS(relay, entries)
};
static_assert(sizeof(Catalogue) + sizeof(Signature) <= kMaxStatementBytes);

// Sealed, from a serving client to a relay or a serving port. It is answered by Words.
struct AskCatalogue {
  static constexpr Type kType = Type::ask_catalogue;
  uint8_t hops = 0;  // serving clients that have passed any of these up
  List<ledger::Hash, decltype(Catalogue::entries)::static_capacity> blocks;
  TESSERA_FIELDS(hops, blocks)
};

// Sealed, to a client.
struct Word {
  static constexpr Type kType = Type::word;
  uint8_t kind = 0;  // that of a Catalogue, a Manifest or an Announcement
  ByteView statement;
  TESSERA_FIELDS(kind, statement)
};

// A client that has this for `admitted` in its credential at a serving port takes the next message.
inline constexpr uint32_t kTakesWords = 1;

// The answers to a Describe, as many as fit: a run of blocks would otherwise cost a serving port a
// datagram for each block and asker. A word goes with the first answer that it is about, so that
// neither is lost or overtaken alone.
struct Descriptions {
  static constexpr Type kType = Type::descriptions;
  decltype(Describe::blocks) denied;
  List<Description, 4> held;
  Word word;  // It may be empty.
  TESSERA_FIELDS(denied, held, word)
};

}  // namespace tessera::wire
