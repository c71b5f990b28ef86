// Finds a port that is far slower than its relay believes, by what the peers receive of it.
//
// Askers cannot tell this: they say nothing of a reply that was lost whole, and they may lie.
//
// 1. Every datagram to a peer passes through here, and all but probes are counted. A tally goes
//    with a heartbeat once enough bytes are unaccounted for, and the peer answers with its own
//    count.
// 2. A peer's loss is the lesser of its last two samples, so a brief outage shows none. The mesh's
//    is what more than half of the peers have, and two at least, so a bad path or a few liars
//    show none either.
//    A port that counts packets drops the tallies too. So it also counts as a heavy loss that most
//    peers, whose own heartbeats still come, have missed the last two of this relay's: if the port
//    is not even full, or has needed a deep cut before, or they lack its tip meanwhile.
// 3. What is lost while the port is idle is the paths' own.
// 4. A heavy loss beyond that cuts the port to what came through, if its own rules cannot go so
//    low. Only what has left since then can cut it again. The loss may pass, so growth stays
//    quick up to half of the rate at which it began, and the cut lapses in an idle port.
// 5. Deep cuts that leave the loss as it was are undone, and it counts as the paths' own.
//
// journal/loss-feedback.md has the measurements.
#pragma once

#include <map>

#include "transfer/serve/port.h"
#include "wire/channel.h"
#include "wire/roster.h"
#include "wire/tally.h"

namespace tessera::slowpath {

class LossMeter final : public wire::Outbox {
 public:
  LossMeter(wire::Outbox& outbox, transfer::Port& port) : outbox_(outbox), port_(port) {}

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void on_received(wire::RelayId peer, ByteView datagram);
  // Whether a datagram that some path may be too narrow for has gone to the peer since
  // forget_data().
  bool has_sent_data(wire::RelayId peer) { return lines_[peer].sent_data; }
  void forget_data(wire::RelayId peer) { lines_[peer].sent_data = false; }
  // Call it with each heartbeat. Only what takes the channel's path is counted from then on.
  // `judged`: the path's first data must make a sample, so the count is asked for ahead of it.
  void tally(wire::RelayId peer, wire::Channel& channel, bool judged = false);
  void on_tally(wire::RelayId peer, wire::Channel& channel, const wire::Tally& tally);
  // Heartbeats go to all peers.
  void on_beat(Instant now);
  // The peer had heard nothing for so long, after the heartbeat that left at `echoed`. It
  // `starves` if it lacks this relay's tip.
  void on_echo(wire::RelayId peer, Instant echoed, Duration held, bool starves, size_t peers,
               Instant now);
  struct PathLoss {
    wire::Path path;
    double share = 0;
    uint32_t of_bytes = 0;
  };
  // `peers`: how many are heard. Returns the sample that the answer ends, if any.
  std::optional<PathLoss> on_answer(wire::RelayId peer, const wire::TallyAnswer& answer,
                                    size_t peers, Instant now);

 private:
  struct Sample {
    Instant began = kLongAgo;
    double loss = 0;
  };
  struct Level {
    double rate = 0;
    double sent = 0;  // of that rate
    double loss = 0;
  };
  struct Line {
    wire::Path path{};
    uint32_t sent_before = 0;  // that path was taken
    uint32_t sent = 0;
    uint32_t received = 0;
    bool sent_data = false;
    std::optional<wire::TallyAnswer> answer;  // the latest on that path
    Instant answered = kLongAgo;
    std::array<Sample, 2> samples;  // the earlier first
    Instant deaf_since = kLongAgo;  // to the two heartbeats that left next, unless it has heard one
  };

  std::optional<double> loss_since(Instant since, size_t peers) const;
  bool is_idle(Instant now) const;
  void review_port(double loss, Instant now);

  wire::Outbox& outbox_;
  transfer::Port& port_;
  std::map<wire::RelayId, Line> lines_;
  double paths_loss_ = 0;
  std::optional<Level> uncut_;  // before the cuts for a loss that still lasts
  Instant cut_at_ = kLongAgo;
  Instant beaten_ = kLongAgo;
  Instant steady_since_ = kLongAgo;  // No heartbeat has left late since then.
};

}  // namespace tessera::slowpath
