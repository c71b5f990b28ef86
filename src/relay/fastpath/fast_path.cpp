#include "fastpath/fast_path.h"

#include <mutex>

#include "fastpath/joins.h"
#include "fastpath/misses.h"
#include "fastpath/scheduler.h"
#include "fastpath/seniority.h"
#include "fastpath/stayers.h"
#include "wire/recent_seals.h"

namespace tessera::fastpath {
namespace {

using transfer::kFramingBytes;
using wire::Type;
using Status = wire::RequestStatus::State;

// A datagram being answered.
struct Visit {
  const wire::Path& path;
  Instant now;
  wire::Outbox& outbox;
};

// A part of the port, for replies that strangers can cause.
class Budget {
 public:
  Budget(const transfer::Pacer& port, double part) : pacer_(port.rate() * part) {}

  bool spend(size_t payload_bytes, Instant now) {
    if (pacer_.free_at() > now + kBurst) return false;
    pacer_.charge(payload_bytes + kFramingBytes, now);
    return true;
  }

 private:
  static constexpr Duration kBurst = 200ms;
  transfer::Pacer pacer_;
};
// 85,000 cookies a second for each Gbit/s.
constexpr double kCookiePart = 0.056;
constexpr double kJuniorPart = 0.08;
// A client asks again after a third of this, and a front knows more with its next lease.
constexpr uint16_t kComingMs = 150;
constexpr size_t kSealBytes = sizeof(wire::Envelope) + wire::kMacBytes;

wire::Channel channel_to(const wire::Session& session, const Visit& visit) {
  return {.outbox = &visit.outbox,
          .path = visit.path,
          .session = session,
          .to_client = true,
          .counter = static_cast<uint32_t>(visit.now.time_since_epoch().count())};
}

Purpose purpose_at(Duration age) {
  return age < kDeadline       ? Purpose::new_block
         : age < 3 * kDeadline ? Purpose::missed_block
                               : Purpose::late_block;
}

}  // namespace

class FastPath::Impl {
 public:
  Impl(const Setup& setup, Instant now, WallTime wall)
      : keyring_(setup.keyring),
        cache_(setup.cache),
        port_(setup.port),
        state_(setup.state),
        cookies_(setup.port, kCookiePart),
        juniors_(setup.port, kJuniorPart),
        seniority_(setup, now, wall),
        scheduler_(setup) {
    state_.waiting = 0;
  }

  Verdict receive(const wire::Delivery& delivery, const Visit& visit) {
    const Verdict verdict = dispatch(delivery, visit);
    state_.verdicts.add(verdict);
    seniority_.review(visit.now);
    return verdict;
  }

  Instant serve(Instant now, wire::Outbox& outbox, transfer::TrainBuffer& buffer) {
    std::unique_lock lock = lock_scheduler();
    const Scheduler::Turn turn = scheduler_.take(now);
    state_.waiting = scheduler_.waiting();
    lock.unlock();
    if (turn.job) send_data(turn, {turn.job->path, now, outbox}, buffer);
    return turn.next;
  }

  size_t waiting() const { return state_.waiting; }

 private:
  // It is held for microseconds, and a thread that sleeps on a busy host is gone for milliseconds.
  std::unique_lock<std::mutex> lock_scheduler() {
    constexpr int kTries = 20'000;
    for (int i = 0; i < kTries; ++i) {
      if (mutex_.try_lock()) return {mutex_, std::adopt_lock};
    }
    return std::unique_lock(mutex_);
  }

  // The port is charged, so that data makes room for it.
  void send(const Visit& visit, ByteView datagram) {
    port_.charge(transfer::wire_bytes(visit.path, datagram, datagram.size()), visit.now);
    visit.outbox.send(visit.path, datagram);
  }
  template <class Message>
  void send(const Visit& visit, const wire::Session& session, const Message& message,
            std::optional<uint32_t> counter = {}) {
    wire::Channel channel = channel_to(session, visit);
    channel.counter = counter.value_or(channel.counter);
    channel.pass = wire::to_wire_ms(scheduler_.expected_wait(session.credential));
    wire::DatagramBuffer buffer;
    send(visit, channel.seal(buffer, message));
  }

  Verdict dispatch(const wire::Delivery& delivery, const Visit& visit) {
    const ByteView datagram = delivery.datagram;
    if (!wire::type_of(datagram)) return Verdict::malformed;
    const auto type = static_cast<Type>(datagram[1]);
    if (delivery.voucher && type == Type::hello) return Verdict::misdirected;
    if ((type == Type::hello || type == Type::poll) && visit.now >= state_.answers_until.load())
      return Verdict::misdirected;
    if (type == Type::hello) return on_hello(wire::unsealed_payload(datagram), visit);
    if (type != Type::poll && type != Type::request) return Verdict::misdirected;

    const std::optional<wire::Sealed> sealed = wire::Sealed::split(datagram);
    if (!sealed) return Verdict::malformed;
    const std::optional<Sender> sender = keyring_.open_delivered(*sealed, delivery, visit.now);
    if (!sender) return Verdict::forged;
    if (sender->kind == Sender::Kind::peer) return Verdict::misdirected;
    if (!sender->vouched) return Verdict::unproven;
    // A carrier has sent a datagram for it already. A copy that names another of the client's
    // addresses must not shut the original out.
    if (delivery.voucher && type == Type::poll &&
        recent_.repeats(*sealed, visit.path, Order::socket_name(visit.path.remote)))
      return Verdict::repeated;
    if (type == Type::poll && state_.sends_away == State::SendsAway::to_other_fronts &&
        !stayers_.stays(Order::socket_name(visit.path.remote), visit.now))
      return Verdict::misdirected;
    if (sender->kind == Sender::Kind::node)
      seniority_.witness(sender->session.credential, visit.now);
    return type == Type::poll ? on_poll(*sealed, *sender, delivery.voucher.has_value(), visit)
                              : on_request(*sealed, *sender, visit);
  }

  Verdict on_hello(ByteView payload, const Visit& visit) {
    const auto hello = wire::parse<wire::Hello>(payload);
    if (!hello) return Verdict::malformed;
    if (!cookies_.spend(sizeof(wire::Cookie), visit.now)) return Verdict::over_budget;
    const wire::Cookie cookie{hello->nonce, keyring_.pass_for(visit.path.remote, 0, visit.now),
                              keyring_.signing_epoch()};
    wire::DatagramBuffer buffer;
    send(visit, wire::frame(buffer, cookie));
    state_.events.add(Event::cookies);
    return Verdict::accepted;
  }

  void pass_on(UpkeepQueue& queue, const wire::Sealed& poll, const Visit& visit) {
    const std::scoped_lock lock(upkeep_mutex_);
    queue.push(visit.path, poll.whole, visit.now);
  }

  // A drain's part in a poll. True if that is to get no reply.
  bool sends_away(wire::Need need, const wire::Draining& notice, const Sender& sender,
                  const Visit& visit) {
    const State::SendsAway where = state_.sends_away;
    if (where == State::SendsAway::nobody) return false;
    const uint64_t client = Order::socket_name(visit.path.remote);
    const auto note = [&](Holdouts::Reason reason) {
      state_.holdouts.on_poll(client, wire::network_of(visit.path.remote), reason, visit.now);
    };
    if (where == State::SendsAway::to_other_fronts) {
      if (sender.proven) note(Holdouts::Reason::only_front);
      return false;
    }
    const bool stays = need == wire::Need::only_relay || need == wire::Need::blocks;
    // Its reply brings a pass, if it hears this relay at all.
    if (stays && !sender.proven) return false;
    need == wire::Need::none ? state_.holdouts.on_gone(client)
                             : note(static_cast<Holdouts::Reason>(need));
    if (may_answer(sender.session.credential, sizeof notice, visit.now))
      send(visit, sender.session, notice);
    return !stays;
  }

  Verdict on_poll(const wire::Sealed& sealed, const Sender& sender, bool carried,
                  const Visit& visit) {
    using Reply = wire::PollReply;
    const auto upkeep = wire::parse<wire::Upkeep>(sealed.payload);
    if (!upkeep) return Verdict::malformed;
    const auto& [poll, riders] = *upkeep;
    const std::optional<wire::Riders> listed = wire::parse_riders(riders);
    if (!listed || (carried && !riders.empty())) return Verdict::malformed;
    const wire::Credential& credential = sender.session.credential;
    // A call needs no pass, so it gets only room that nobody else does.
    if (!sender.proven && listed->size() == 1 && listed->front().type == Type::call &&
        state_.upkeep[1].has_room())
      pass_on(state_.upkeep[1], sealed, visit);
    UpkeepQueue& queue = state_.upkeep[state_.cohorts.of(credential.admitted) == 0 ? 0 : 1];
    const bool has_riders = sender.proven && !riders.empty();
    Reply reply{poll.nonce, keyring_.pass_for(visit.path.remote, credential.id, visit.now)};
    if (sends_away(wire::need_of(poll), {reply.nonce, reply.pass}, sender, visit)) {
      // The client may yet stay, and its repeat will have none.
      if (has_riders) pass_on(queue, sealed, visit);
      return Verdict::misdirected;
    }
    if (!sender.proven) {
      if (!may_answer(credential, sizeof reply.nonce, visit.now)) return Verdict::over_budget;
      send(visit, sender.session, reply);
      state_.events.add(Event::unproven_polls);
      return Verdict::accepted;
    }

    const Bulletin bulletin = cache_.bulletin();
    const bool stalled = visit.now - bulletin.refreshed > wire::kRefreshDue;
    std::array<uint8_t, sizeof(wire::Behind)> buffer;
    Writer behind(buffer);
    if (bulletin.behind && !stalled) wire::encode(behind, *bulletin.behind);
    reply.overdue = bulletin.behind || stalled;
    if (!bulletin.advertising(visit.now) || poll.heard_work > bulletin.silence.floor) {
      reply.state = Reply::State::silent;
      reply.rest = bytes_of(bulletin.silence);
    } else if ((poll.edition | 1) == (bulletin.edition | 1)) {  // See wire::need_of().
      reply.state = Reply::State::unchanged;
      reply.rest = behind.written();
    } else {
      reply.state = Reply::State::changed;
      reply.rest = bulletin.announcement();
    }
    if (!may_answer(credential, sizeof reply.nonce + reply.rest.size(), visit.now)) {
      return Verdict::over_budget;
    }
    if (has_riders) pass_on(queue, sealed, visit);
    send(visit, sender.session, reply,
         queue.has_room() ? std::optional(wire::inviting_counter(poll.nonce)) : std::nullopt);
    state_.events.add(Event::polls);

    if (sender.kind == Sender::Kind::node && credential.epoch != keyring_.signing_epoch()) {
      send(visit, sender.session, outdate(keyring_, sender.session, visit.path.remote, visit.now));
      state_.events.add(Event::renewals);
    }
    return Verdict::accepted;
  }

  Verdict on_request(const wire::Sealed& sealed, const Sender& sender, const Visit& visit) {
    if (!sender.proven) return Verdict::unproven;
    if (recent_.repeats(sealed, visit.path)) return Verdict::repeated;
    Job job{.path = visit.path, .session = sender.session};
    Reader in(sealed.payload);
    wire::decode(in, job.request);
    if (!in.finished()) return Verdict::malformed;
    state_.events.add(Event::requests);
    if (!job.request.withdraws()) {
      const std::optional<Cache::Found> found = look_up(job, visit);
      if (!found) return Verdict::accepted;
      job.block = tag_of(job.request.block, found->body.size());
      job.due_from = found->due_from;
      if (!found->is_page)
        seniority_.on_asked(job.session.credential,
                            transfer::count_datagrams(job.request.range_span()));
      job.purpose = found->is_page ? Purpose::forecast
                                   : purpose_at(cache_.age_of(found->due_from, visit.now));
    }
    std::unique_lock lock = lock_scheduler();
    const auto replies = scheduler_.admit(job, visit.now);
    state_.waiting = scheduler_.waiting();
    lock.unlock();
    for (const StatusReply& reply : replies) tell(reply, visit.now, visit.outbox);
    return Verdict::accepted;
  }

  // The block, if the cache can answer the request. Otherwise the asker is told why not.
  std::optional<Cache::Found> look_up(const Job& job, const Visit& visit) {
    const std::optional<Cache::Found> found = cache_.find(job.request.block);
    const size_t part_bytes = found ? found->part(job.request.part).size() : 0;
    if (transfer::ranges_fit(job.request.range_span(), part_bytes)) return found;
    if (!found && misses_.may_be_coming(job.request.block, state_.up_to_date_at, visit.now)) {
      tell({job.path, job.session, {job.request.token, Status::busy, kComingMs}}, visit.now,
           visit.outbox);
      state_.events.add(Event::requests_busy);
      return std::nullopt;
    }
    // Only the slow path has repair data.
    const bool elsewhere = !found || job.request.part > wire::Part::sketch;
    decline(job, elsewhere ? Status::uncached : Status::absent, visit);
    return std::nullopt;
  }

  bool may_answer(const wire::Credential& asker, size_t payload_bytes, Instant now) {
    return state_.cohorts.of(asker.admitted) == 0 ||
           juniors_.spend(kSealBytes + payload_bytes, now);
  }

  void tell(const StatusReply& reply, Instant now, wire::Outbox& outbox) {
    if (!may_answer(reply.session.credential, sizeof reply.status, now)) return;
    send({reply.path, now, outbox}, reply.session, reply.status);
  }

  void decline(const Job& job, Status why, const Visit& visit) {
    tell({job.path, job.session, {job.request.token, why}}, visit.now, visit.outbox);
    state_.events.add(why == Status::absent ? Event::requests_absent : Event::requests_uncached);
  }

  void send_data(const Scheduler::Turn& turn, const Visit& visit, transfer::TrainBuffer& buffer) {
    const Job& job = *turn.job;
    const std::optional<Cache::Found> found = look_up(job, visit);
    if (!found) return;
    const wire::Request& request = job.request;
    wire::Channel channel = channel_to(job.session, visit);
    transfer::Packer packer({request.part, 0, wire::to_wire_ms(turn.wait), request.token},
                            found->part(request.part), request.range_span(), turn.more);
    size_t bytes = 0;
    while (!packer.done()) {
      const transfer::Packer::Train train = packer.pack_train(channel, buffer);
      if (!cache_.intact(*found)) return decline(job, Status::uncached, visit);
      visit.outbox.send_train(visit.path, train.bytes, train.stride);
      bytes += train.bytes.size();
    }
    if (turn.more == 0) state_.events.add(Event::requests_served);
    state_.events.add(Event::data_bytes, bytes);
  }

  const Keyring& keyring_;
  const Cache& cache_;
  transfer::Port& port_;
  State& state_;
  Budget cookies_;
  Budget juniors_;
  // 4 MB: a pass lasts 13 s at most, in which a herd of 14,000 makes half a million requests.
  wire::RecentSeals recent_{1 << 20, keyring_.pass_key()};
  Seniority seniority_;
  Misses misses_;
  Stayers stayers_;
  std::mutex upkeep_mutex_;
  // Guards the scheduler. Nothing is sent while it is held.
  std::mutex mutex_;
  Scheduler scheduler_;
};

FastPath::FastPath(const Setup& setup, Instant now, WallTime wall)
    : impl_(std::make_unique<Impl>(setup, now, wall)) {}

FastPath::~FastPath() = default;

Verdict FastPath::receive(const wire::Path& path, ByteView datagram, Instant now,
                          wire::Outbox& outbox) {
  const wire::Delivery delivery = wire::Delivery::unwrap(path, datagram);
  return impl_->receive(delivery, {delivery.path, now, outbox});
}

Instant FastPath::serve(Instant now, wire::Outbox& outbox, transfer::TrainBuffer& buffer) {
  return impl_->serve(now, outbox, buffer);
}

Instant FastPath::advance(Instant now, wire::Outbox& outbox) {
  transfer::TrainBuffer buffer;
  Instant next = now;
  while (next <= now) next = serve(now, outbox, buffer);
  return next;
}

size_t FastPath::waiting() const { return impl_->waiting(); }

}  // namespace tessera::fastpath
