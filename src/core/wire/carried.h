// One-way paths: what a client sends to a relay by way of neighbours that it need not hear.
//
// The sealed datagram travels unchanged behind a CarriedHead, and the relay treats it as if it had
// come from the address in that head. It does so only with its own voucher that this session has
// proven that host before. An upload has no room for the head and draws no reply, so it travels
// behind a Way alone, and reaches the relay bare.
//
// A carrier cannot tell whether its next hop leads anywhere, since the answers do not come by it.
// The client can. So it may ask its first carrier for a *sidestep*: a number that stands for one of
// that carrier's neighbours, to be taken in place of the usual hop.
#pragma once

#include "wire/channel.h"

namespace tessera::wire {

// Enough for any chain that meets the deadlines. It also ends a loop.
inline constexpr uint8_t kMostCarriers = 8;
inline constexpr uint8_t kSidesteps = 127;

// These two are sealed, between a client and a relay.
struct AskVoucher {
  static constexpr Type kType = Type::ask_voucher;
  uint8_t path = 0;  // The reply echoes it.

  TESSERA_FIELDS(path)
};

// It lasts as long as the relay holds the key that it now signs with.
struct Voucher {
  static constexpr Type kType = Type::voucher;
  uint8_t path = 0;
  uint64_t voucher = 0;

  TESSERA_FIELDS(path, voucher)
};

// A relay's word, which neighbours can pass down: "this block is invalid", said after `nonce` was
// chosen. It travels in a SignedReceipt. It names all of the offer, since anyone can offer a valid
// header with a false body.
struct Rejection {
  static constexpr uint8_t kKind = 7;
  RelayId relay = 0;
  uint64_t nonce = 0;
  BlockInfo offered;
  ByteView reason;  // text

  TESSERA_FIELDS(relay, nonce, offered, reason)
};

// Likewise: "I have all of this block, and my validator judges it only if its branch overtakes".
struct Withholding {
  static constexpr uint8_t kKind = 8;
  // In place of a size: "I have all of it, and it waits for its parent, its time or my validator".
  static constexpr uint32_t kWaits = 0;
  RelayId relay = 0;
  ledger::Hash block{};
  uint64_t nonce = 0;
  uint32_t body_bytes = 0;

  TESSERA_FIELDS(relay, block, nonce, body_bytes)
};

// Whose word a SignedReceipt of any of the three kinds claims to be, and on which offer.
std::optional<Receipt> peek_answer(ByteView signed_receipt);

// A carried datagram taken apart. Nothing in it is checked.
struct Carried {
  CarriedHead head{};    // Of an upload, only the way.
  ByteView rest;         // A sealed datagram, or all but the version and the type of an upload.
  uint8_t sidestep = 0;  // 0 for none, as after the first carrier

  static std::optional<Carried> split(ByteView datagram);
  static Carried of(ByteView sealed, RelayId relay, uint64_t voucher);
  bool is_upload() const { return head.way.type == Type::carried_upload; }
  // As the next carrier takes it. Empty if it does not fit a datagram.
  ByteView for_carrier(DatagramBuffer& buffer) const;
  ByteView for_relay(DatagramBuffer& buffer) const;
};

// What has come to a relay's client port, and the way back to whoever sealed it.
struct Delivery {
  Path path;
  ByteView datagram;
  std::optional<uint64_t> voucher;  // if it was carried

  static Delivery unwrap(const Path& path, ByteView datagram);
};

}  // namespace tessera::wire
