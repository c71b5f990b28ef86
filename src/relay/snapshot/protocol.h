// How a coin snapshot crosses the mesh. The receiver asks for one train of pieces at a time.
#pragma once

#include "wire/channel.h"

namespace tessera::snapshot {

// A piece's datagram is then exactly wire::kMaxDatagram.
inline constexpr size_t kPieceBytes = 1180;
inline constexpr size_t kPiecesPerTrain = wire::kMaxTrainBytes / wire::kMaxDatagram;
inline constexpr size_t kTrainBytes = kPiecesPerTrain * kPieceBytes;
static_assert(kPiecesPerTrain < 64, "a train's pieces are the bits of one word");

// Enough of the digest to tell snapshots apart. The whole of it is checked at the end.
inline uint64_t name_of(const ledger::Hash& digest) { return Reader(digest.bytes).get<uint64_t>(); }

struct Ask {
  static constexpr wire::Type kType = wire::Type::snapshot_request;
  uint64_t snapshot = 0;
  uint32_t train = 0;
  uint64_t wanted = 0;  // a bit for each piece of the train
  TESSERA_FIELDS(snapshot, train, wanted)
};

struct Piece {
  static constexpr wire::Type kType = wire::Type::snapshot_data;
  uint64_t snapshot = 0;
  uint64_t total_bytes = 0;  // 0: the sender does not have this snapshot
  uint32_t index = 0;
  ByteView bytes;
  TESSERA_FIELDS(snapshot, total_bytes, index, bytes)
};

// Sends the answer to `ask`. `train` is the snapshot from the start of the train that it names.
void answer(wire::Channel& channel, const Ask& ask, uint64_t total_bytes, ByteView train);

}  // namespace tessera::snapshot
