// The one way out for questions about headers, checkpoints and blocks. retry.h says when one is
// repeated; this bounds what silence can cost.
//
// - A holder is *silent* once a question to it has timed out, until anything comes from it.
// - A question to any other holder leaves at once. Its answers clock the next ones.
// - All silent holders together get kProbesPerSecond datagrams, in turn. One question of each type
//   waits for its holder's turn, or for word from it. The others count as lost, but
//   those for whole blocks are joined.
//
// So when nothing answers, each holder is asked for one timeout, and then the rate is fixed,
// however many holders and open questions there are.
#pragma once

#include "transfer/serve/pacer.h"
#include "transfer/tracking/holder.h"

namespace tessera::transfer {

class Questions {
 public:
  // Eight silent relays are each tried every 2 s, and a few losses at once wait for nothing.
  static constexpr int kProbesPerSecond = 4;
  static constexpr int kProbeBurst = 4;

  class Owner {
   public:
    virtual ~Owner() = default;
    // How many questions the host has dropped so far, for want of a budget.
    virtual uint64_t questions_dropped() const = 0;
    // A datagram that asks about these blocks has really left.
    virtual void on_sent(HolderId id, std::span<const ledger::Hash> blocks) = 0;
  };

  Questions(const Holders& holders, Owner& owner) : holders_(holders), owner_(owner) {}

  // Nothing is sent if the holder has no usable path.
  template <class Message>
  void ask(HolderId id, const Message& message, Instant now, wire::Type type = Message::kType) {
    wire::DatagramBuffer buffer;
    Writer out(buffer);
    wire::encode(out, message);
    submit(id, type, out.written(), now);
  }
  // `whole`: for small blocks themselves.
  void describe(HolderId id, std::span<const ledger::Hash> blocks, Instant now, bool whole = false);

  void on_heard(HolderId id, Instant now);
  void on_removed(HolderId id) { unanswered_.erase(id); }
  Instant advance(Instant now);

  const Holders& holders() const { return holders_; }

 private:
  struct Waiting {
    wire::Type type{};
    Bytes payload;
    Instant asked;
  };
  // Of a holder that has been asked since it was last heard.
  struct Unanswered {
    Instant silent_from;
    Instant last_sent;
    std::vector<Waiting> waiting;  // the oldest first
  };

  void submit(HolderId id, wire::Type type, ByteView payload, Instant now);
  void send(HolderId id, Source& path, wire::Type type, ByteView payload) const;

  const Holders& holders_;
  Owner& owner_;
  std::map<HolderId, Unanswered> unanswered_;
  Pacer probes_{kProbesPerSecond};
};

}  // namespace tessera::transfer
