// The slow path's end of the feeds: its only way to and from clients. feed/messages.h has the
// rules.
//
// 1. It keeps all that a front needs, which is the bulletin, the last blocks and the forecast's
//    pages. So a front may come at any time, and the rest of the slow path never knows of it.
// 2. Of that, only the tip and the bulletin go ahead of the first lease. The rest takes what the
//    feed has to spare, and so do all pages: see feed/outflow.h.
// 3. It waits for no front. One whose feed is jammed is left out of new blocks and of all word of
//    them, and starts again as a new one does. One that breaks a rule loses its line.
// 4. It works from the start of the process, so clients can join while the store opens.
//
// As an Outbox it takes the paths that receive() gives, whose `local` also names the front.
#pragma once

#include <deque>
#include <functional>

#include "feed/arrival.h"
#include "feed/outflow.h"
#include "slowpath/slow_path.h"

namespace tessera::slowpath {

using feed::Arrival;

class Fronts final : public wire::Outbox {
 public:
  // Runs the `work` of so many joins on any thread, and later `done` on the slow path's.
  using Run = std::function<void(size_t joins, std::function<void()> work,
                                 std::function<void(Instant)> done)>;

  // The keyring, the state and the port are this machine's, and must outlive it.
  Fronts(const Identity& identity, const fastpath::Keyring& keyring, const fastpath::State& fast,
         transfer::Pacer& port, Run run);

  // The fronts on other machines.
  struct Others {
    std::vector<std::string> names;
    Bytes client_keys;  // the Keyring's for this identity
  };
  void reload(const Identity& identity, Others others);
  // In place of that front's earlier line. The one on this machine has no name.
  void attach(const std::string& name, feed::LinePtr line);
  // In each turn, it takes all that the lines have brought. The datagrams' times are on this
  // machine's clock.
  void receive(const std::function<void(const feed::Datagram&)>& on_datagram,
               const std::function<void(const wire::Usage&)>& on_usage, Instant now);
  // Who sealed such a datagram. Its pass was for the front to judge.
  std::optional<fastpath::Sender> open(const wire::Sealed& sealed, const wire::Delivery& delivery,
                                       const feed::Datagram& passed) const;
  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // Whether the path's front is still listed.
  bool has(const wire::Path& path) const;
  // Sends what can wait, as far as there is room.
  Instant advance(Instant now);

  // How answers get to the front of a path.
  struct Outlet {
    size_t front = 0;
    const feed::Outflow& feed;
    const feed::Vitals& vitals;
    bool by_own_port = false;  // They leave by this machine's port, in the feed or after it.
  };
  Outlet outlet(size_t front) const;
  Outlet outlet(const wire::Path& path) const;

  // Its validation has begun.
  void stage(const transfer::PreparedBlock& block);
  void publish(const store::ValidBlock& valid, const transfer::PreparedBlock& block, bool is_tip);
  void announce(ByteView signed_announcement, uint64_t edition, const ledger::Work& work,
                const ledger::Hash& tip, Instant now, std::optional<wire::Behind> behind);
  void fall_silent(const wire::Silence& silence);
  // These two are as front::Subscribers'.
  void tell(ByteView signed_announcement, const ledger::Work& work,
            const std::optional<Arrival>& tip);
  void push(const Arrival& arrival);
  void add_page(uint32_t number, ledger::BlockPtr page, const wire::PageSeal& seal);
  void set_outlook(const feed::Outlook& outlook);
  void set_peers_heard(uint32_t count) { peers_heard_ = count; }
  void on_peer_usage(const wire::Usage& usage);

  const fastpath::Bulletin& bulletin() const { return bulletin_; }
  // Of those that have a lease: the sum of each count, and whether any has each flag. But of
  // followers the most that one has, and whether all are drained.
  feed::Vitals total(Instant now) const;
  bool relay_drains() const { return fast_.drains; }
  // The subscribers of the one that has most.
  size_t most_nodes(Instant now) const;
  // When the last front came that had not been there before.
  Instant complete_since() const { return complete_since_; }
  // Its own, and then the others.
  std::vector<Report::Front> report(Instant now) const;

 private:
  struct Published {
    wire::BlockInfo info;
    ledger::BlockPtr block;
  };
  struct Front {
    std::string name;
    feed::LinePtr line;
    feed::Outflow out;
    bool was_fed = false;
    bool fed = false;      // It has sent Vitals on this line.
    bool in_step = false;  // It has been sent the tip.
    feed::Vitals vitals;
    Instant heard = kLongAgo;
    Instant crowded_at = kLongAgo;
    std::deque<wire::BlockInfo> at_hand;  // the newest first
    std::deque<Published> owed;           // the oldest first
    uint32_t next_page = 0;
    feed::Outlook outlook;
    std::array<uint32_t, feed::kQueues.size()> taken{};
    uint32_t joining = 0;

    bool takes() const { return fed && !line->closed; }
    bool leased(Instant now) const { return takes() && now < heard + feed::kLeaseLife; }
    Instant its_time(Instant ours) const { return vitals.stamp + (ours - heard); }
    Instant our_time(Instant its) const;
  };

  template <class Message>
  static void put(Front& front, const Message& message);
  template <class Message>
  void put_all(const Message& message, const Front* but = nullptr);
  template <class Message>
  void put_in_step(const Message& message);
  void hand(Front& front, const wire::BlockInfo& info, const ledger::Block& block);
  void publish_at(Front& front, const Published& block, bool is_tip);
  void send_bulletin(Front& front) const;
  void send_keys(Front& front) const;
  void bring_in_step(Front& front);
  void on_received(Front& front, const feed::Received& received);
  bool queue_next(Front& front) const;
  void begin_feed(Front& front, Instant now);
  void on_vitals(Front& front, const feed::Vitals& vitals, Instant now);
  void agree(Front& front, std::vector<feed::Agreed> joins);

  const fastpath::Keyring& keyring_;
  const fastpath::State& fast_;
  transfer::Pacer& port_;
  Run run_;
  std::shared_ptr<const std::vector<wire::SecretKey>> keys_;
  Others others_;
  std::deque<Front> fronts_;  // None leaves, so paths and references stay true.
  Instant received_at_ = kLongAgo;
  Instant complete_since_ = kLongAgo;
  uint32_t peers_heard_ = 0;

  fastpath::Bulletin bulletin_{};
  std::deque<Published> blocks_;  // the oldest first
  std::optional<Published> tip_;
  std::map<uint32_t, std::pair<ledger::BlockPtr, wire::PageSeal>> pages_;
  feed::Outlook outlook_;
};

}  // namespace tessera::slowpath
