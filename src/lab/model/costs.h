// The processor time that a run in virtual time charges. They are the same on every host, so that a
// seed gives the same figures everywhere.
//
// They are what bench/costs measured on an idle 2.6 GHz AMD EPYC. Those with a star are estimates,
// which journal/virtual-against-real.md compares with real runs.
#pragma once

#include "base/time.h"

namespace tessera::model::cost {

struct PerByte {
  int64_t picoseconds = 0;
  constexpr Duration of(size_t bytes) const {
    return Duration(picoseconds * static_cast<int64_t>(bytes) / 1000);
  }
};

// Any thread, from the event that it sleeps on until it runs.
inline constexpr Duration kWakeUp = 50us;  // *

// A relay's kernel: the IP layer for a packet, and the gate for each datagram in it.
inline constexpr Duration kKernelPacket = 1500ns;  // *
inline constexpr Duration kGateDatagram = 500ns;   // *
inline constexpr PerByte kGateByte{500};           // *

// Any thread of a relay: a call to read a socket, a datagram that it gives, a send, and its bytes.
inline constexpr Duration kRelayRead = 600ns;
inline constexpr Duration kRelayReceive = 750ns;
inline constexpr Duration kRelaySend = 3900ns;
inline constexpr PerByte kRelaySendByte{250};  // *

// The front's loop, for a send that it hands to another thread, and its bytes.
inline constexpr Duration kHandOver = 300ns;  // *
inline constexpr PerByte kHandOverByte{130};

// The fast path, without reading and sending: a datagram, and a turn at serving.
inline constexpr Duration kFastDatagram = 1us;  // *
inline constexpr Duration kFastServe = 1us;     // *

// The front's loop, likewise: a call of advance(); reading a block, and making it ready.
inline constexpr Duration kFrontTurn = 1us;  // *
inline constexpr PerByte kFedByte{1200};     // *

// Either end of a feed between machines.
inline constexpr PerByte kCipherByte{800};  // *

// The slow path's loop, likewise: a call of advance(), and a datagram with its bytes.
inline constexpr Duration kSlowTurn = 5us;         // *
inline constexpr Duration kSlowDatagram = 3us;     // *
inline constexpr PerByte kSlowReceivedByte{1500};  // *
// Rebuilding, checking and describing a block that it is given; caching one that it holds.
inline constexpr PerByte kSlowGivenByte{1690};
inline constexpr PerByte kSlowHeldByte{700};  // *

// Its workers: any job, a transaction's signatures on one thread, and a block's other rules.
inline constexpr Duration kJob = 20us;  // *
inline constexpr Duration kSignatures = 92us;
inline constexpr PerByte kStoredByte{4120};
inline constexpr PerByte kLoadedByte{1810};
inline constexpr PerByte kCodedByte{1820};
inline constexpr Duration kSync = 1ms;  // *

inline constexpr Duration kJoin = 35us;

// From a relay's launch until its sockets are open, and from a child's launch until it runs.
inline constexpr Duration kRelayStart = 300ms;  // *
inline constexpr Duration kChildStart = 20ms;   // *

// A client: a call of advance(), a datagram that it reads, a send, and its bytes.
inline constexpr Duration kClientTurn = 10us;  // *
inline constexpr Duration kClientDatagram = 750ns;
inline constexpr Duration kClientSend = 3900ns;
inline constexpr PerByte kClientSendByte{250};  // *
inline constexpr Duration kClientSignature = 56us;
// Restoring a piece from a repair symbol.
inline constexpr Duration kClientRepairSymbol = 12us;
// By the bytes of the body: transfer::Assembler's steps. finish() hashes only what was not known.
inline constexpr PerByte kClientFill{480};
inline constexpr PerByte kClientFollow{70};
inline constexpr PerByte kClientDigest{630};
inline constexpr PerByte kClientFinishKnown{790};
inline constexpr PerByte kClientFinishNew{1710};
inline constexpr PerByte kClientPrepare{420};
// Collecting or coding a stripe and checking it, by its bytes; restoring an object from parity.
inline constexpr PerByte kClientStripe{840};
inline constexpr PerByte kClientRestore{100};

}  // namespace tessera::model::cost
