// Datagrams in a stream of bytes: one end of it, with no I/O.
//
// Each end sends kOpening, and then frames. A frame is a length of two bytes and a datagram; or 0
// and four bytes that confirm so many more bytes of the other end's datagrams; or 0xffff and
// padding.
//
// 1. *Bulk* is the data and the headers of blocks. All else overtakes it, and the rest of it
//    overtakes what is sent as *history*. Each of the three keeps its order.
// 2. No more bulk is unconfirmed than was confirmed in the last busy second, and kLeastWindow.
//    Proxies and kernels would buffer megabytes, in which nothing can overtake. So a proof of
//    freshness waits behind a download for a second, and the time of kLeastWindow, at most.
//    History has only the greater of the two, since a new block waits behind it in each round trip.
// 3. What finds its queue full is lost, as any datagram may be.
// 4. A stream is dead once nothing of what it sent has been confirmed for kPatience, or nothing has
//    come for kLongestSilence.
// 5. A proxy with Nagle's rule holds a small write until the last has had its round trip. So what a
//    client sends there in answer to news, or during a download, is padded to a full segment.
//
// journal/tcp.md has what each gains.
#pragma once

#include <deque>
#include <functional>

#include "base/bytes.h"
#include "base/time.h"

namespace tessera::tcp {

bool is_bulk(ByteView datagram);

class Stream {
 public:
  static constexpr std::string_view kOpening = "tessera\1";
  // A block's sketch and a few hundred transactions need no second round trip, and the slowest line
  // that a client may have, of 1 Mbit/s, needs 0.8 s for it.
  static constexpr size_t kLeastWindow = 96 << 10;
  // The largest block with its repair data, which may be pushed at once.
  static constexpr size_t kMostBulkBytes = 6 << 20;
  static constexpr size_t kMostOtherBytes = 64 << 10;
  // Twice the life of a proof. Its user has long turned to another way by then.
  static constexpr Duration kPatience = 10s;
  // A client greets each neighbour within the 120 s that a secret lasts.
  static constexpr Duration kLongestSilence = 150s;

  using Take = std::function<void(ByteView datagram)>;

  explicit Stream(Instant now, bool by_proxy = false);

  void send_train(ByteView train, size_t stride, bool history = false);
  // What is to be written next. It is empty if nothing may be. Ask at least once a second.
  ByteView output(Instant now);
  void on_written(size_t bytes) { written_ += bytes; }

  // False if the other end does not speak this protocol. `take` may send.
  bool receive(ByteView bytes, Instant now, const Take& take);
  bool is_alive(Instant now) const;

  // The other end's opening has come.
  bool is_open() const { return open_; }
  bool is_within_frame() const { return !input_.empty(); }
  // Since when it has owed a confirmation, and sent nothing. kNever if it owes none.
  Instant silent_since() const { return unconfirmed_ > 0 ? std::max(progress_, heard_) : kNever; }
  size_t bulk_bytes() const { return bulk_.bytes + history_.bytes; }
  // How long its bulk would take at the present rate, in seconds.
  double backlog(Instant now) const { return static_cast<double>(bulk_bytes()) / window(now); }
  void drop_bulk() { bulk_ = history_ = {}; }

 private:
  struct Queue {
    std::deque<Bytes> datagrams;
    size_t bytes = 0;
  };

  bool is_busy() const { return unconfirmed_ >= kLeastWindow / 2; }
  double window(Instant now) const { return kLeastWindow + lately_confirmed(now); }
  double lately_confirmed(Instant now) const;
  void frame_next(Queue& queue, Instant now);
  void frame_up_to(double unconfirmed, Queue& queue, Instant now);
  bool on_confirmed(uint32_t bytes, Instant now);

  bool by_proxy_;
  bool provoked_ = false;  // A datagram has come since the last output was made.
  Instant bulk_came_ = kLongAgo;
  Queue history_;
  Queue bulk_;
  Queue others_;
  Bytes output_;
  size_t written_ = 0;  // of `output_`
  size_t unconfirmed_ = 0;
  Instant progress_;      // when the present wait for a confirmation began
  double confirmed_ = 0;  // While it is busy, this fades from `confirmed_at_` on.
  Instant confirmed_at_;

  Bytes input_;  // part of a frame
  bool open_ = false;
  Instant heard_;
  size_t to_confirm_ = 0;
  Instant confirm_at_ = kNever;
};

}  // namespace tessera::tcp
