#include "slowpath/clients/fronts.h"

#include "fastpath/joins.h"
#include "fastpath/load.h"

namespace tessera::slowpath {
namespace {

using feed::Rank;

// More than a front has addresses, with those from before a move.
constexpr uint16_t kLocalsPerFront = 16;
// A job of 1.6 ms.
constexpr size_t kJoinsPerJob = 32;
// Of a front's message.
constexpr size_t kLargestFrame = 2 * wire::kMaxDatagram;
// Over a feed with a longer one, announcements are overdue before the next comes. It shows as the
// gap between a front's Vitals, since each waits for the last one's answer.
constexpr Duration kTimelyRoundTrip = wire::kRefreshDue - wire::kRefreshPeriod;
static_assert(feed::kVitalsPeriod < kTimelyRoundTrip);
// No machine has run for so long, and no sum of a few such times overflows.
constexpr Instant kLatestStamp{24h * 365 * 50};
// What can wait runs no further ahead of a port that it shares, so all clients go first.
constexpr Duration kIdlePortLead = 1ms;

feed::Push push_of(const transfer::Parcel& parcel) {
  return {parcel.signed_manifest, parcel.objects.head ? parcel.objects.head->bytes() : ByteView()};
}

template <class Block>
void keep_last(std::deque<Block>& blocks, const Block& block) {
  if (blocks.size() == feed::kBlocksAtHand) blocks.pop_front();
  blocks.push_back(block);
}

}  // namespace

Instant Fronts::Front::our_time(Instant its) const {
  return heard + (std::clamp(its, kLongAgo, kLatestStamp) - vitals.stamp);
}

Fronts::Fronts(const Identity& identity, const fastpath::Keyring& keyring,
               const fastpath::State& fast, transfer::Pacer& port, Run run)
    : keyring_(keyring), fast_(fast), port_(port), run_(std::move(run)) {
  reload(identity, {});
}

template <class Message>
void Fronts::put(Front& front, const Message& message) {
  if (front.takes()) front.out.put(message);
}

template <class Message>
void Fronts::put_all(const Message& message, const Front* but) {
  for (Front& front : fronts_) {
    if (&front != but) put(front, message);
  }
}

template <class Message>
void Fronts::put_in_step(const Message& message) {
  for (Front& front : fronts_) {
    if (front.in_step) put(front, message);
  }
}

void Fronts::reload(const Identity& identity, Others others) {
  others_ = std::move(others);
  keys_ = std::make_shared<std::vector<wire::SecretKey>>(identity.keys);
  for (Front& front : fronts_) send_keys(front);
}

void Fronts::send_keys(Front& front) const {
  if (!front.name.empty()) put(front, feed::Keys{others_.client_keys});
}

void Fronts::attach(const std::string& name, feed::LinePtr line) {
  const auto known = std::ranges::find(fronts_, name, &Front::name);
  feed::Outflow out(line, name.empty() ? feed::Outflow::kLocalWindow : feed::Outflow::kWindow);
  if (known == fronts_.end()) return fronts_.push_back({name, std::move(line), std::move(out)});
  known->line->closed = true;
  *known = {name, std::move(line), std::move(out), known->was_fed};
}

void Fronts::bring_in_step(Front& front) {
  front.in_step = true;
  if (tip_) publish_at(front, *tip_, true);
  send_bulletin(front);
}

void Fronts::begin_feed(Front& front, Instant now) {
  front.fed = true;
  if (!std::exchange(front.was_fed, true)) complete_since_ = now;
  send_keys(front);
  front.owed = blocks_;
  bring_in_step(front);
}

void Fronts::on_received(Front& front, const feed::Received& received) {
  front.out.on_received(received);
  if (front.in_step || !front.out.has_room()) return;
  bring_in_step(front);
  if (bulletin_.size > 0) put(front, feed::Tell{bulletin_.announcement(), bulletin_.silence.floor});
}

// Returns whether there was more that can wait.
bool Fronts::queue_next(Front& front) const {
  if (!front.owed.empty()) {
    const auto& [info, block] = front.owed.back();
    front.out.put_later(feed::OldBlock{{info, block->bytes(), block->index()}});
    front.owed.pop_back();
  } else if (const auto next = pages_.lower_bound(front.next_page);
             next != pages_.end() && next->first < outlook_.current.end) {
    const auto& [page, seal] = next->second;
    front.out.put_later(feed::Page{next->first, seal, page->bytes(), page->index()});
    front.next_page = next->first + 1;
  } else if (std::exchange(front.outlook, outlook_) != outlook_) {
    put(front, outlook_);
  }
  return front.out.has_pieces();
}

Instant Fronts::advance(Instant now) {
  Instant next = kNever;
  for (Front& front : fronts_) {
    while (front.takes() && front.out.has_room() && (front.out.has_pieces() || queue_next(front))) {
      const Instant ready = port_.free_at() - kIdlePortLead;
      if (front.line->shares_port && ready > now) {
        next = ready;
        break;
      }
      const size_t bytes = front.out.put_piece();
      if (front.line->shares_port) port_.charge(bytes, now);
    }
  }
  return next;
}

void Fronts::on_vitals(Front& front, const feed::Vitals& vitals, Instant now) {
  const Instant expected = front.its_time(now);
  const Instant last_stamp = front.vitals.stamp;
  front.vitals = vitals;
  if (vitals.crowded) front.crowded_at = now;
  front.vitals.stamp = std::clamp(vitals.stamp, kLongAgo, kLatestStamp);
  front.heard = now;
  // The last Vitals had waited, which made the bulletin look as much older.
  if (front.vitals.stamp > expected + feed::kVitalsPeriod) send_bulletin(front);
  const bool late = front.fed && front.vitals.stamp > last_stamp + kTimelyRoundTrip;
  if (!front.fed) begin_feed(front, now);
  const auto serves = [&](const Front& other) {
    return &other != &front && other.leased(now) && !other.vitals.draining;
  };
  const auto serves_timely = [&](const Front& other) {
    return serves(other) && now <= other.heard + kTimelyRoundTrip;
  };
  // If its feed is still late, the short lease has ended when it comes.
  const Duration life =
      late && std::ranges::any_of(fronts_, serves_timely) ? kTimelyRoundTrip : feed::kLeaseLife;
  put(front, feed::Lease{front.vitals.stamp + life, peers_heard_,
                         std::ranges::any_of(fronts_, serves), fast_.drains});
}

void Fronts::agree(Front& front, std::vector<feed::Agreed> joins) {
  if (joins.empty()) return;
  front.joining += joins.size();
  front.line->closed |= front.joining > 2 * feed::kWindows[static_cast<size_t>(Rank::joins)];
  const auto job = std::make_shared<std::vector<feed::Agreed>>(std::move(joins));
  run_(
      job->size(),
      [job, keys = keys_] {
        for (feed::Agreed& each : *job)
          each.session = fastpath::agree_join(*keys, each.asked.join).value_or(wire::Session{});
      },
      [this, job, &front, line = front.line](Instant now) {
        if (front.line != line) return;
        front.joining -= job->size();
        for (feed::Agreed& each : *job) {
          each.admitted = fast_.admission_time(now);
          put(front, each);
        }
      });
}

void Fronts::receive(const std::function<void(const feed::Datagram&)>& on_datagram,
                     const std::function<void(const wire::Usage&)>& on_usage, Instant now) {
  received_at_ = now;
  for (uint16_t first_local = 0; Front & front : fronts_) {
    feed::Line& line = *front.line;
    std::vector<feed::Agreed> joins;
    const auto pass_on = [&](const feed::Datagram& passed) {
      line.closed |= passed.rank >= Rank::joins || passed.path.local >= kLocalsPerFront;
      if (line.closed) return;
      const auto rank = static_cast<size_t>(passed.rank);
      if (++front.taken[rank] >= feed::kWindows[rank] / 4)
        put(front, feed::Taken{passed.rank, std::exchange(front.taken[rank], 0)});
      feed::Datagram ours = passed;
      ours.path.local += first_local;
      ours.arrived = std::clamp(front.our_time(passed.arrived), now - 1h, now);
      ours.proven_until =
          ours.arrived + (front.our_time(passed.proven_until) - front.our_time(passed.arrived));
      on_datagram(ours);
    };
    while (const auto frame = line.closed ? std::nullopt : line.in.take_frame()) {
      const bool sound =
          frame->payload.size() <= kLargestFrame &&
          (front.fed || frame->kind == feed::Kind::vitals) &&
          frame->dispatch(
              pass_on, [&](const feed::Vitals& vitals) { on_vitals(front, vitals, now); },
              [&](const feed::Received& received) { on_received(front, received); },
              [&](const feed::AskJoin& ask) { joins.push_back({ask}); },
              [&](const feed::Moved& moved) { put_all(moved, &front); },
              [&](const feed::Usage& usage) {
                put_all(usage, &front);
                on_usage(usage.usage);
              });
      line.closed |= !sound;
      if (joins.size() == kJoinsPerJob) agree(front, std::exchange(joins, {}));
    }
    line.closed |= line.in.size() > 2 * kLargestFrame;
    agree(front, std::move(joins));
    first_local += kLocalsPerFront;
  }
}

std::optional<fastpath::Sender> Fronts::open(const wire::Sealed& sealed,
                                             const wire::Delivery& delivery,
                                             const feed::Datagram& passed) const {
  std::optional<fastpath::Sender> sender =
      keyring_.open_delivered(sealed, delivery, passed.arrived);
  if (!sender || sender->kind == fastpath::SenderKind::peer) return std::nullopt;
  sender->proven_until = passed.proven_until;
  sender->proven = sender->vouched && passed.arrived < passed.proven_until;
  return sender;
}

bool Fronts::has(const wire::Path& path) const {
  return path.local / kLocalsPerFront < std::ssize(fronts_);
}

void Fronts::send_train(const wire::Path& path, ByteView train, size_t stride) {
  feed::Send message{path, static_cast<uint32_t>(stride), train};
  message.path.local %= kLocalsPerFront;
  put(fronts_.at(path.local / kLocalsPerFront), message);
}

Fronts::Outlet Fronts::outlet(size_t front) const {
  const Front& its = fronts_.at(front);
  return {front, its.out, its.vitals, its.name.empty() || its.line->shares_port};
}

Fronts::Outlet Fronts::outlet(const wire::Path& path) const {
  return outlet(path.local / kLocalsPerFront);
}

void Fronts::hand(Front& front, const wire::BlockInfo& info, const ledger::Block& block) {
  if (!front.takes() || std::ranges::count(front.at_hand, info) > 0) return;
  front.in_step &= !front.out.jammed();
  if (!front.in_step) return;
  if (front.at_hand.size() == feed::kBlocksAtHand) front.at_hand.pop_back();
  front.at_hand.push_front(info);
  const Bytes index = block.index();
  put(front, feed::Block{info, block.bytes(), index});
  // This machine's own clients must leave it room.
  if (front.line->shares_port) port_.charge(block.bytes().size() + index.size(), received_at_);
}

void Fronts::stage(const transfer::PreparedBlock& block) {
  for (Front& front : fronts_) hand(front, block.info(), *block.block());
}

void Fronts::publish_at(Front& front, const Published& block, bool is_tip) {
  hand(front, block.info, *block.block);
  std::erase_if(front.owed, [&](const Published& owed) { return owed.info == block.info; });
  front.in_step ? put(front, feed::Publish{block.info, is_tip}) : keep_last(front.owed, block);
}

void Fronts::publish(const store::ValidBlock& valid, const transfer::PreparedBlock& block,
                     bool is_tip) {
  assert(valid->hash() == block.hash());
  keep_last(blocks_, {block.info(), block.block()});
  if (is_tip) tip_ = blocks_.back();
  for (Front& front : fronts_) publish_at(front, blocks_.back(), is_tip);
}

void Fronts::send_bulletin(Front& front) const {
  if (!front.in_step && bulletin_.size > 0) return;
  feed::Bulletin message{front.its_time(bulletin_.refreshed), bulletin_.edition, bulletin_.silence};
  if (bulletin_.behind) message.behind = {*bulletin_.behind};
  message.announcement = bulletin_.announcement();
  put(front, message);
}

void Fronts::announce(ByteView signed_announcement, uint64_t edition, const ledger::Work& work,
                      const ledger::Hash& tip, Instant now, std::optional<wire::Behind> behind) {
  bulletin_ = fastpath::Bulletin::of(signed_announcement, edition, {work, tip}, now, behind);
  for (Front& front : fronts_) send_bulletin(front);
}

void Fronts::fall_silent(const wire::Silence& silence) {
  announce({}, 0, silence.floor, silence.tip, {}, std::nullopt);
}

void Fronts::tell(ByteView signed_announcement, const ledger::Work& work,
                  const std::optional<Arrival>& tip) {
  feed::Tell message{signed_announcement, work};
  Bytes novel;
  if (tip) {
    stage(*tip->prepared);
    message.block = {tip->prepared->info()};
    if (tip->rival_at) message.rival_at = {*tip->rival_at};
    for (const wire::Range& range : tip->novel.ranges()) append_plain(novel, range);
    message.novel = novel;
    message.is_public = tip->is_public;
    if (tip->parcel) message.parcel = push_of(*tip->parcel);
  }
  put_in_step(message);
  for (Front& front : fronts_) front.vitals.pushing = true;
}

void Fronts::push(const Arrival& arrival) {
  stage(*arrival.prepared);
  put_in_step(push_of(*arrival.parcel));
}

void Fronts::add_page(uint32_t number, ledger::BlockPtr page, const wire::PageSeal& seal) {
  pages_[number] = {std::move(page), seal};
}

void Fronts::set_outlook(const feed::Outlook& outlook) {
  outlook_ = outlook;
  pages_.erase(pages_.begin(), pages_.lower_bound(outlook.oldest));
}

void Fronts::on_peer_usage(const wire::Usage& usage) { put_all(feed::Usage{usage}); }

feed::Vitals Fronts::total(Instant now) const {
  feed::Vitals sum{.drained = true};
  for (const Front& front : fronts_) {
    if (!front.leased(now)) continue;
    const feed::Vitals& its = front.vitals;
    sum.nodes += its.nodes;
    sum.pools += its.pools;
    sum.carried_nodes += its.carried_nodes;
    sum.carried_pools += its.carried_pools;
    sum.followers = std::max(sum.followers, its.followers);
    sum.seniors += its.seniors;
    sum.port_mbit += its.port_mbit;
    sum.sent_bytes += its.sent_bytes;
    sum.polls += its.polls;
    sum.joins += its.joins;
    sum.recipes += its.recipes;
    sum.pushing |= its.pushing;
    sum.strained |= its.strained;
    sum.crowded |= its.crowded;
    sum.draining |= its.draining;
    sum.drained &= its.drained;
  }
  return sum;
}

size_t Fronts::most_nodes(Instant now) const {
  size_t most = 0;
  for (const Front& front : fronts_) {
    if (front.leased(now)) most = std::max<size_t>(most, front.vitals.nodes);
  }
  return most;
}

std::vector<Report::Front> Fronts::report(Instant now) const {
  std::vector<Report::Front> all(1);
  for (const std::string& name : others_.names) all.push_back({name});
  for (Report::Front& each : all) {
    const auto front = std::ranges::find(fronts_, each.name, &Front::name);
    if (front == fronts_.end() || !front->leased(now)) continue;
    each = {each.name, true, front->vitals};
    each.vitals.crowded = now < front->crowded_at + fastpath::Load::kShownFor;
  }
  return all;
}

}  // namespace tessera::slowpath
