#include "snapshot/protocol.h"

namespace tessera::snapshot {

void answer(wire::Channel& channel, const Ask& ask, uint64_t total_bytes, ByteView train) {
  if (train.empty()) return channel.send(Piece{ask.snapshot, total_bytes});
  std::array<uint8_t, wire::kMaxTrainBytes> buffer;
  size_t size = 0;
  for (size_t i = 0; i < kPiecesPerTrain && i * kPieceBytes < train.size(); ++i) {
    if ((ask.wanted >> i & 1) == 0) continue;
    const ByteView rest = train.subspan(i * kPieceBytes);
    Writer out(ByteSpan(buffer).subspan(size));
    channel.begin(out, Piece::kType);
    wire::encode(out, Piece{ask.snapshot, total_bytes,
                            static_cast<uint32_t>(ask.train * kPiecesPerTrain + i),
                            rest.first(std::min(rest.size(), kPieceBytes))});
    channel.end(out);
    size += out.written().size();
  }
  if (size > 0) channel.outbox->send_train(channel.path, {buffer.data(), size}, wire::kMaxDatagram);
}

}  // namespace tessera::snapshot
