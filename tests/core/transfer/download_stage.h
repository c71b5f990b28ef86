// One Download among scripted relays and neighbours, in virtual time. The script loses, repeats and
// delays datagrams for as long as it lasts. Every step is held against the download's invariants.
#pragma once

#include <deque>

#include "support/script.h"
#include "transfer/coding/packer.h"
#include "transfer/fetch/download.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {

class DownloadStage {
 public:
  enum class Manner : uint8_t { honest, silent, busy, absent, promising, halting, tampering };
  struct Supplier {
    Manner manner = Manner::honest;
    Duration rtt = 40ms;
    Duration queue{};  // It tells of it, and keeps its word.
    SourcePtr source;
    bool claims = true;
  };
  // A request, however often it was sent.
  struct Asked {
    size_t supplier = 0;
    wire::Request request;
    Instant first_sent;
    bool withdrawn = false;
    bool ended = false;  // for all that the stage has found out

    uint32_t bytes() const {
      uint32_t sum = 0;
      for (const Range& range : request.ranges) sum += range.size();
      return sum;
    }
  };

  explicit DownloadStage(Script faults = Script({})) : script(faults) {}

  Supplier& add_relay(Manner manner, Duration rtt) {
    Supplier& relay = add(manner, rtt);
    suppliers.relays.push_back(relay.source);
    return relay;
  }
  Supplier& add_neighbour(Manner manner, Duration rtt) {
    Supplier& neighbour = add(manner, rtt);
    neighbour.source->neighbour = true;
    return neighbour;
  }
  // It knows all but each so manieth of the block's transactions.
  void know_all_but_each(size_t nth) {
    static const auto transactions = miner::loose_transactions(*sample_prepared()->block());
    for (size_t i = 0; i < transactions.size(); ++i) {
      if (i % nth != 0) mempool_.add(transactions[i]);
    }
  }

  Segments segments_in(const wire::Request& request) const {
    Segments segments = 0;
    if (request.part != wire::Part::body) return segments;
    for (const Range& range : request.ranges)
      segments |= segments_of(prepared.info().body_bytes, range);
    return segments;
  }

  // Every relay claims the block, and each neighbour that `claims`.
  void start() {
    download.emplace(prepared.info(), prepared.hash(), assembler_, counters, suppliers, now,
                     urgent);
    for (const Supplier& each : all)
      download->add_claim(each.source, {.segments = each.claims ? kAllSegments : Segments{}}, now);
  }
  // Returns whether it has the block by then.
  bool run_for(Duration span) {
    if (!download) start();
    const Instant end = now + span;
    for (int spins = 0; now < end && download->state() == Download::State::running;) {
      const Instant next = std::min(step(), end);
      if (download->block()) break;
      spins = next > now ? 0 : spins + 1;
      require(spins < 1000, "it lets time pass");
      now = std::max(now, next);
    }
    require(download->state() != Download::State::failed, "a true description never fails");
    return download->block() != nullptr;
  }

  Script script;
  const PreparedBlock& prepared = *sample_prepared();
  Suppliers suppliers;
  std::deque<Supplier> all;
  std::shared_ptr<Line> link = std::make_shared<Line>();
  bool urgent = true;
  FetchCounters counters;
  std::vector<Asked> asked;
  std::optional<uint32_t> lost_datagram;  // the number of a data datagram that is lost
  uint32_t most_in_flight = 0;
  uint32_t repair_requests = 0;
  Instant now{1s};

 private:
  using State = wire::RequestStatus::State;
  static constexpr uint16_t kSparesPatienceMs = 250;

  Supplier& add(Manner manner, Duration rtt) {
    const wire::Channel channel{.outbox = &requests_,
                                .path = {.local = static_cast<uint16_t>(all.size())},
                                .session = {.secret = {all.size(), script.below(256)}}};
    const Source source{channel, link, true, PathEstimator(rtt)};
    return all.emplace_back(Supplier{manner, rtt, {}, std::make_shared<Source>(source)});
  }

  // Returns when the next thing happens.
  Instant step() {
    for (; !replies_.empty() && replies_.begin()->first <= now; replies_.erase(replies_.begin())) {
      const Bytes& datagram = replies_.begin()->second;
      if (wire::type_of(datagram) == wire::Type::data) {
        const auto [header, chunks] = data_in(datagram);
        download->on_data(header, chunks, now);
      } else {
        download->on_status(message_in<wire::RequestStatus>(datagram), now);
      }
    }
    assemble();
    Download::FullLinks full;
    const bool running = download->state() == Download::State::running;
    const Instant wake = running ? download->advance(now, full) : kNever;
    if (!running) download->withdraw_all(now);
    for (const auto& [path, datagram] : requests_.take())
      on_request(path.local, message_in<wire::Request>(datagram));
    check(running);
    return std::min(wake, replies_.empty() ? kNever : replies_.begin()->first);
  }

  void assemble() {
    const auto lacking = [&] {
      return segments_of(prepared.info().body_bytes, download->missing());
    };
    const Segments before = lacking();
    download->assemble(now);
    // A wrong sketch spoils every segment, and is tried again as a whole.
    if (mempool_.empty() && !download->block()) failed_ |= lacking() & ~before;
  }

  void check(bool running) {
    download->check();
    const ByteView truth = prepared.bytes(wire::Part::body);
    uint32_t open = 0;
    for (const Asked& each : asked) open += each.ended ? 0 : each.bytes();
    require(link->in_flight() <= (running ? open : 0), "only what stands is in flight");
    most_in_flight = std::max(most_in_flight, link->in_flight());
    for (const Supplier& each : all)
      require(!each.source->lied || each.manner == Manner::tampering, "only a liar is named");
    if (const ledger::BlockPtr& block = download->block())
      require(std::ranges::equal(block->bytes(), truth), "the block is the header's");
  }

  void on_request(size_t supplier, const wire::Request& request) {
    const auto known = std::ranges::find(asked, request.token,
                                         [](const Asked& each) { return each.request.token; });
    if (request.patience_ms <= kSparesPatienceMs && !request.withdraws()) {
      const wire::Request& last = last_request_;
      require(last.patience_ms > kSparesPatienceMs, "a request has one spare at most");
      if (request.part == wire::Part::body_repair) {
        require(++repair_requests == 1, "repair data is asked for once");
        require(ranges_fit(request.range_span(), prepared.bytes(request.part).size()),
                "every holder has the repair data that is asked for");
      } else {
        require(count_datagrams(request.range_span()) <= wire::kTrainPieces &&
                    std::ranges::equal(request.ranges, last.ranges),
                "any other spare is a copy of a small request that has just been sent");
      }
    } else if (known == asked.end()) {
      require(ranges_fit(request.range_span(), prepared.bytes(request.part).size()),
              "a request fits its part");
      for (Asked& other : asked) require_apart(other, supplier, request);
      asked.push_back({supplier, request, now});
    } else {
      require(known->supplier == supplier, "a token is one supplier's");
      if (request.withdraws()) {
        known->withdrawn = known->ended = true;
        return;
      }
      require(!known->ended && std::ranges::equal(request.ranges, known->request.ranges),
              "a repeat is of a request that stands, unchanged");
    }
    last_request_ = request;
    if (!script.one_in(8)) answer(all[supplier], request);
  }

  // A download takes word of a request only while that stands.
  void require_apart(Asked& earlier, size_t supplier, const wire::Request& request) {
    if (earlier.ended || earlier.request.part != request.part) return;
    const auto require_ended = [&](const char* rule) {
      // The supplier has not really been heard.
      PathEstimator& path = all[earlier.supplier].source->path;
      const PathEstimator before = path;
      require(!download->on_status({earlier.request.token, State::queued}, now), rule);
      path = before;
      earlier.ended = true;
    };
    for (const Range& one : earlier.request.ranges) {
      for (const Range& other : request.ranges) {
        if (one.begin < other.end && other.begin < one.end)
          return require_ended("no byte is asked twice at once");
      }
    }
    if (earlier.supplier != supplier &&
        (segments_in(earlier.request) & segments_in(request) & failed_) != 0)
      require_ended("a segment that has failed has one supplier at a time");
  }

  void answer(const Supplier& supplier, const wire::Request& request) {
    Recorder out;
    wire::Channel channel{.outbox = &out, .to_client = true};
    const auto say = [&](State state, Duration wait) {
      channel.send(wire::RequestStatus{request.token, state, wire::to_wire_ms(wait)});
      carry(out.take().front().second, now + supplier.rtt);
    };
    if (supplier.manner == Manner::silent) return;
    if (supplier.manner == Manner::busy) return say(State::busy, 100ms);
    if (supplier.manner == Manner::absent) return say(State::absent, 0s);
    if (supplier.manner == Manner::promising) return say(State::queued, 100ms);
    if (supplier.queue > 0s) say(State::queued, supplier.queue);

    Bytes part(prepared.bytes(request.part).begin(), prepared.bytes(request.part).end());
    if (supplier.manner == Manner::tampering) part[request.ranges.back().end - 1] ^= 1;
    TrainBuffer buffer;
    Packer packer({request.part, 0, wire::to_wire_ms(supplier.queue), request.token}, part,
                  request.range_span());
    while (!packer.done()) packer.send_train(channel, buffer);
    if (supplier.manner == Manner::halting) out.sent.resize(1);
    const uint32_t one_lost_in = script.pick({0, 0, 20, 2});
    Instant arrives = now + supplier.rtt + supplier.queue + script.pick({0ms, 0ms, 30ms, 900ms});
    for (const auto& [path, datagram] : out.sent) {
      arrives += 100us;
      if (datagrams_++ != lost_datagram && (one_lost_in == 0 || !script.one_in(one_lost_in)))
        carry(datagram, arrives);
    }
  }

  void carry(const Bytes& datagram, Instant arrives) {
    const uint32_t fate = script.below(64);
    if (fate == 1) return;
    if (fate == 2) replies_.emplace(arrives + script.below(256) * 2ms, datagram);
    replies_.emplace(arrives + (fate == 3 ? script.below(50) * 1ms : 0ms), datagram);
  }

  Mempool mempool_;
  Assembler assembler_{&mempool_};
  Recorder requests_;
  std::multimap<Instant, Bytes> replies_;
  uint32_t datagrams_ = 0;
  Segments failed_ = 0;
  wire::Request last_request_;

 public:
  std::optional<Download> download;  // It refers to the rest, so it comes last.
};

// The script also casts the suppliers, of whom one relay is honest, and changes their manners.
class DownloadModel : DownloadStage {
 public:
  explicit DownloadModel(Script faults) : DownloadStage(faults) {}

  void run() {
    cast();
    for (int turn = 0; turn < 100 && !script.over() && !run_for(script.below(256) * 1ms + 1ms);
         ++turn)
      disturb();
    script = Script({});
    all.front().source->usable = true;
    for (const Instant end = now + 30s; !run_for(1s);) {
      require(now < end, "once the network is calm, one honest relay is enough");
      all.front().source->path.on_answer(all.front().rtt);  // as a poll or a heartbeat is
    }
    tally["failed checks"] += counters.failed_checks;
    tally["timeouts"] += counters.timeouts;
    tally["from neighbours"] += counters.neighbour_bytes > 0 ? 1 : 0;
    for (const Asked& each : asked) {
      tally["withdrawn"] += each.withdrawn ? 1 : 0;
      tally["losses reported"] += each.request.lost > 0 ? 1 : 0;
      tally["sketches"] += each.request.part == wire::Part::sketch ? 1 : 0;
    }
  }

  Tally tally;

 private:
  Manner any_manner() {
    return script.one_in(2) ? static_cast<Manner>(script.below(7)) : Manner::honest;
  }
  Duration any_rtt() { return script.pick({40ms, 5ms, 100ms, 250ms}); }

  void cast() {
    add_relay(Manner::honest, any_rtt());
    for (uint32_t left = script.below(4); left > 0; --left) {
      const Manner manner = any_manner();
      add_relay(manner, any_rtt());
    }
    for (uint32_t left = script.pick({0, 6, 20}); left > 0; --left) {
      const Manner manner = any_manner();
      add_neighbour(manner, any_rtt()).claims = left % 2 == 0;
    }
    for (Supplier& each : all) each.queue = script.pick({0ms, 0ms, 50ms, 700ms});
    suppliers.first_in_line = script.one_in(8);
    if (script.one_in(3)) know_all_but_each(script.pick({50, 2}));
  }

  void push(Range range) {
    const ByteView bytes = prepared.bytes(wire::Part::body).subspan(range.begin, range.size());
    download->take_checked(wire::Part::body, range.begin, bytes, now);
  }

  void disturb() {
    Supplier& supplier = all[script.below(all.size())];
    switch (script.below(8)) {
      case 1:
        supplier.source->usable = !supplier.source->usable;
        return;
      case 2:
        return push(segment_range(prepared.info().body_bytes, script.below(wire::kSegments)));
      case 3:
        return download->add_claim(supplier.source, {}, now);
      case 4:
        download->withdraw_all(now);
        return require(link->in_flight() == 0, "nothing is in flight once all is withdrawn");
      case 5:
        if (&supplier != &all.front() && supplier.manner != Manner::tampering)
          supplier.manner = any_manner();
        return;
      default:
        return;
    }
  }
};

}  // namespace tessera::transfer
