#include "check/checker.h"

namespace tessera::check {
namespace {

using scenario::kClientDeadline;
using scenario::kMeshDeadline;

// The mesh has 2 s to make a second copy, and the rest is for receipts that are lost. A submitter
// has as long to find out that the only relay with its block has died.
constexpr Duration kSaveDeadline = 5s;

// The ways that a submitter is held to, each with those before it.
enum class By : uint8_t { path, chain, hidden_address };

class DeliveryRules {
 public:
  DeliveryRules(const Duties& duties, Findings& findings)
      : duties_(duties),
        conditions_(duties.conditions),
        facts_(duties.facts),
        findings_(findings) {}

  void judge(size_t index) {
    for (const Submission& submission : facts_.blocks[index].submissions) {
      check_submission(index, submission);
      check_saving(index, submission);
    }
    for (uint32_t relay = 0; relay < duties_.relays(); ++relay) check_mesh(index, relay);
    check_clients(index);
  }

 private:
  void note_wait(Duration& longest, Duration since, Duration done) const {
    longest = std::max(longest, std::min(done, conditions_.run.end) - since);
  }

  std::string name(size_t block) const { return facts_.name(facts_.blocks[block].hash); }
  std::string name(const Submission& submission) const {
    return client_name(conditions_, submission.client);
  }

  bool hides(const Submission& submission) const {
    return !conditions_.clients[submission.client].hidden.empty();
  }

  // What the uplink must carry from `moment` on to deliver a block: that one, and the submitter's
  // earlier ones that are still to reach a relay. Later blocks earn it no time.
  Duration uplink_time(const Submission& last, Duration moment) const {
    size_t bytes = last.submit->amount;
    for (const BlockFacts& block : facts_.blocks) {
      const bool refused = block.first_given == kForever && !block.valid;
      if (block.first_given <= moment || refused) continue;
      for (const Submission& each : block.submissions) {
        if (each.client == last.client && each.submit < last.submit && each.withdrawn > moment)
          bytes += each.submit->amount;
      }
    }
    return from_seconds(static_cast<double>(bytes) *
                        conditions_.clients[last.client].uplink_seconds_per_byte);
  }

  // When the submitter has such a way to a relay at a moment that `by_relay` has for
  // it, and may use that.
  Spans chances(size_t index, const Submission& submission, std::vector<Spans> by_relay,
                By way) const {
    const uint32_t client = submission.client;
    const scenario::RelaySet only = submission.submit->relays;
    for (uint32_t relay = 0; only != 0 && relay < by_relay.size(); ++relay) {
      if (!scenario::has(only, relay)) by_relay[relay] = {};
    }
    Spans ways;
    const bool hidden = way == By::hidden_address;
    if (way == By::path || only != 0) {
      ways = duties_.by_path(client, by_relay, hidden);
    } else if (!conditions_.sees_inside) {
      ways = hidden || !hides(submission)
                 ? duties_.ways_of(client).through(by_relay)
                 : duties_.by_links(conditions_.links, by_relay, false)[client];
    } else {
      // A server takes a block only if it can check the work.
      const auto knows_parent = [&](uint32_t server) {
        return Span{facts_.clients[server].knew_header(facts_.blocks[index].parent)};
      };
      ways = duties_.by_links(conditions_.links.restricted(knows_parent), by_relay, hidden)[client];
    }
    return ways & Span{submission.submit->at, submission.withdrawn} & duties_.blocks[index].wanted &
           ~conditions_.clients[client].garbles;
  }

  void check_submission(size_t index, const Submission& submission) {
    const BlockFacts& block = facts_.blocks[index];
    Spans given;
    Spans somewhere;
    for (uint32_t relay = 0; relay < duties_.relays(); ++relay) {
      somewhere |= duties_.blocks[index].given[relay] | duties_.blocks[index].on_disk[relay];
      // It may have been on the disk from the start.
      const auto& times = (block.given[relay].empty() ? block.held : block.given)[relay];
      const Spans counts = conditions_.leeway.any_first_relay ? kAlways : duties_.live[relay];
      if (!times.empty()) given |= Span{times.front()} & counts;
    }
    const Duration done = first_from(given, -kForever);
    const Spans long_lost = (~somewhere).settled(kSaveDeadline) & Span{done, submission.saved};
    std::vector<Spans> able = duties_.live;
    for (uint32_t relay = 0; block.parent && relay < able.size(); ++relay) {
      const BlockDuties& parent = duties_.blocks[*block.parent];
      able[relay] = parent.owed[relay] | parent.source[relay];
    }
    for (const By way : {By::path, By::chain, By::hidden_address}) {
      Duration extra = way == By::path ? 0s : conditions_.leeway.submit_by_chain;
      if (way == By::hidden_address) extra += scenario::kHiddenWait;
      // Chains include these.
      if (way == By::path && conditions_.leeway.submit_by_chain == 0s) continue;
      if (way == By::hidden_address && !hides(submission)) continue;
      for (const Span& chance : chances(index, submission, able, way)) {
        const Duration allowed =
            scenario::kSubmitDeadline + extra + uplink_time(submission, chance.begin);
        for (const Span& due : duties_.deadlines(chance, allowed)) {
          findings_.tested[1] = true;
          if (done > due.end) {
            findings_.missed(1, fmt::format("{} was late at the first relay", name(index)), due.end,
                             done, "{}: {}", name(submission), lateness(due, done));
          }
          for (const Span& lost : long_lost& Span{due.end, chance.end} & conditions_.run) {
            findings_.missed(1, fmt::format("{} was lost, and not sent again", name(index)),
                             lost.begin, kForever, "{}: {}", name(submission), when(lost.begin));
          }
        }
      }
    }
  }

  // When the words of two honest relays of those can reach the pool. An announcement speaks only
  // for its own relay.
  Spans hears_two(size_t index, const Submission& submission,
                  const std::vector<Spans>& by_relay) const {
    Spans one;
    Spans two;
    for (uint32_t relay = 0; relay < by_relay.size(); ++relay) {
      std::vector<Spans> alone(by_relay.size());
      alone[relay] = by_relay[relay];
      if (const auto liar = conditions_.liars.find(relay); liar != conditions_.liars.end())
        alone[relay] = alone[relay] & Span{-kForever, liar->second};
      const Spans heard = chances(index, submission, std::move(alone), By::hidden_address);
      two |= one & heard;
      one |= heard;
    }
    return two;
  }

  // The pool had no tip yet, and its first lay above the block. An old block that it submits again
  // looks the same, and the relays may lack that one.
  bool is_below_first_tip(size_t index, const Submission& submission) const {
    const Duration at = submission.submit->at;
    if (conditions_.clients[submission.client].following.contains(at)) return false;
    const auto& tips = facts_.clients[submission.client].tips;
    const auto first = std::ranges::find_if(tips, [&](const Record* tip) { return tip->at > at; });
    return first != tips.end() && (*first)->work > facts_.blocks[index].work;
  }

  // Otherwise a pool that never said saved would pass.
  void check_saving(size_t index, const Submission& submission) {
    const std::vector<Spans>& owed = duties_.blocks[index].owed;
    std::vector<Spans> has_partner(owed.size());
    for (uint32_t relay = 0; relay < owed.size(); ++relay) {
      for (uint32_t peer = 0; peer < owed.size(); ++peer) {
        if (peer == relay) continue;
        has_partner[relay] |= owed[relay] & (duties_.liveness.connected(relay, peer) |
                                             (duties_.liveness.link(relay, peer) & owed[peer]));
      }
    }
    const auto require = [&](const Spans& ways, Duration allowed, Duration told,
                             std::string_view remark) {
      for (const Span& due : duties_.deadlines(ways, allowed)) {
        findings_.tested[3] = true;
        if (told <= due.end) continue;
        findings_.missed(
            3, fmt::format("{} was not saved, though two relays were live{}", name(index), remark),
            due.end, submission.saved, "{}: {}", name(submission), lateness(due, submission.saved));
      }
    };
    require(chances(index, submission, has_partner, By::chain), kSaveDeadline, submission.saved,
            "");
    if (!hides(submission)) return;
    const auto left = facts_.left_hidden.find(facts_.blocks[index].hash);
    const bool used_all =
        left != facts_.left_hidden.end() &&
        left->second.size() == conditions_.clients[submission.client].hidden_addresses;
    const Duration allowed = kSaveDeadline + scenario::kHiddenWait;
    Spans ways = chances(index, submission, has_partner, By::hidden_address);
    // Where only receipts could tell, which would expose the address, the pool must say so.
    if (!used_all && conditions_.leeway.unknowable_saves) {
      require(ways, allowed, std::min(submission.saved, submission.unconfirmed),
              " and the pool was told nothing");
      if (is_below_first_tip(index, submission)) return;
      ways = hears_two(index, submission, has_partner);
    }
    require(ways, allowed, submission.saved, used_all ? "" : " and a hidden address was unused");
  }

  void check_mesh(size_t index, uint32_t relay) {
    const BlockFacts& block = facts_.blocks[index];
    const Spans& on_disk = duties_.blocks[index].on_disk[relay];
    for (const Span& due : duties_.deadlines(duties_.blocks[index].owed[relay], kMeshDeadline)) {
      const Duration done = first_from(on_disk, due.begin);
      note_wait(findings_.relay_wait, due.begin, done);
      findings_.tested[1] = true;
      if (done <= due.end) continue;
      findings_.missed(1, fmt::format("{} was late at a relay", name(index)), due.end, done,
                       "relay {}: {}", relay, lateness(due, done));
      if (block.saved < due.begin) {
        findings_.missed(3, fmt::format("saved {} was not copied on in time", name(index)), due.end,
                         done, "relay {}: {}", relay, lateness(due, done));
      }
    }
    const Duration end = conditions_.run.end;
    if (scenario::has(facts_.inspected & ~block.stored, relay) && on_disk.contains(end)) {
      findings_.broke(3, fmt::format("{} vanished from a disk that was not lost", name(index)), end,
                      "relay {} held it {}", relay, when(on_disk.around(end)->begin));
    }
  }

  // Any chain owes a client the block's work. It owes the block itself only if that was new to
  // every server on it.
  void check_clients(size_t index) {
    const BlockFacts& block = facts_.blocks[index];
    const std::vector<Spans>& owed = duties_.blocks[index].owed;
    const auto has_followed = [&](uint32_t server) {
      Spans spans;
      for (const Span& span : conditions_.clients[server].following) {
        if (span.begin < block.released) spans |= span;
      }
      return spans;
    };
    const bool all_followed = std::ranges::all_of(
        conditions_.clients, [](const auto& client) { return client.following.covers(kAlways); });
    const std::vector<Spans> bytes_owed =
        all_followed ? std::vector<Spans>{}
                     : duties_.by_links(conditions_.links.restricted(has_followed), owed);
    for (const Cohort& cohort : duties_.cohorts) {
      const std::vector<Span> dues = duties_.deadlines(cohort.through(owed), kClientDeadline);
      for (const uint32_t client : cohort.clients) {
        const Duration tip = facts_.clients[client].reached(block.work);
        const Duration bytes = duties_.predates(block, client) ? -kForever : block.have[client];
        if (all_followed) {
          check_client(index, client, dues, tip, bytes);
          continue;
        }
        check_client(index, client, dues, tip, -kForever);
        check_client(index, client, duties_.deadlines(bytes_owed[client], kClientDeadline),
                     -kForever, bytes);
      }
    }
  }

  void check_client(size_t index, uint32_t client, const std::vector<Span>& dues, Duration tip,
                    Duration bytes) {
    const Duration done = std::max(bytes, tip);
    for (const Span& due : dues) {
      const bool under_attack = !(conditions_.attacked & due).empty();
      findings_.tested[2] = true;
      if (under_attack) findings_.tested[7] = true;
      note_wait(findings_.client_wait, due.begin, done);
      if (done <= due.end) continue;
      for (const int promise : under_attack ? std::vector{2, 7} : std::vector{2}) {
        findings_.missed(promise, fmt::format("{} was late at a client", name(index)), due.end,
                         done, "{}, {}: {}", client_name(conditions_, client),
                         bytes > due.end ? "bytes" : "tip", lateness(due, done));
      }
    }
  }

  const Duties& duties_;
  const Conditions& conditions_;
  const Facts& facts_;
  Findings& findings_;
};

}  // namespace

void judge_deliveries(const Duties& duties, Findings& findings) {
  DeliveryRules rules(duties, findings);
  for (size_t index = 0; index < duties.blocks.size(); ++index) {
    if (duties.facts.blocks[index].valid) rules.judge(index);
  }
}

}  // namespace tessera::check
