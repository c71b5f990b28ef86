#include "slowpath/clients/lifelines.h"

#include "transfer/coding/packer.h"
#include "transfer/fetch/source.h"
#include "wire/neighbour_messages.h"

namespace tessera::slowpath {
namespace {

// In a smaller AS, a push would reach hardly anyone but its receiver.
constexpr size_t kLeastNetworks = 4;
constexpr size_t kMostAses = 4096;
constexpr Duration kLongestConsent = 6h;
// The longest round trip. By then the clients that can be heard have been served, too.
constexpr Duration kAnswerWait = 450ms;
// What one block's pushes may take of the port: 78 full blocks at 10 Gbit/s.
constexpr Duration kPortTime = 100ms;
constexpr size_t kMostPushes = 128;
constexpr size_t kMostWaves = 4;
// Nothing tells the relay what arrives, so it sends gently and expects a poor line.
constexpr uint32_t kMostMbit = 50;
constexpr double kExpectedLoss = 0.01;

}  // namespace

bool Lifelines::Pick::consents(Instant now) const {
  return now <
         heard + std::clamp<Duration>(heard - server.listed, wire::kListingLife, kLongestConsent);
}

void Lifelines::on_heard(const Server& server, uint64_t as, size_t networks, Instant now) {
  if (!ases_.contains(as) && (networks < kLeastNetworks || ases_.size() == kMostAses)) return;
  As& its = ases_[as];
  its.networks = std::max(its.networks, networks);
  // Each relay draws other picks, and no server can arrange to be one.
  const auto lot = [&](const Pick& pick) {
    const bool quiet = now > pick.heard + wire::kListingLife / 2;
    return std::pair(quiet, wire::siphash(secret_, bytes_of(network_of(pick.server.port))));
  };
  const Pick heard{server, now};
  const auto same = std::ranges::find(its.picks, network_of(server.port), [](const Pick& pick) {
    return network_of(pick.server.port);
  });
  if (same != its.picks.end()) {
    if (same->server.port == server.port || lot(*same).first) *same = heard;
  } else if (its.picks.size() < its.picks.capacity()) {
    its.picks.push_back(heard);
  } else if (Pick& worst = *std::ranges::max_element(its.picks, {}, lot); lot(heard) < lot(worst)) {
    worst = heard;
  }
}

void Lifelines::start_wave(ByteView announcement, Instant now) {
  std::erase_if(ases_, [&](const auto& as) {
    return std::ranges::none_of(as.second.picks,
                                [&](const Pick& pick) { return pick.consents(now); });
  });
  Wave wave{std::exchange(tip_, nullptr), {announcement.begin(), announcement.end()}, now};
  if (ases_.empty() || waves_.size() == kMostWaves) return;
  for (const auto& [key, as] : ases_) wave.ases.push_back(key);
  std::ranges::stable_sort(wave.ases, std::greater(),
                           [&](uint64_t key) { return ases_[key].networks; });
  const auto affordable = static_cast<size_t>(context_.port.rate() * to_seconds(kPortTime) /
                                              wave.block->info().body_bytes);
  const size_t pushes = std::clamp<size_t>(affordable, 2, kMostPushes);
  wave.ases.resize(std::min(wave.ases.size(), pushes / 2));
  for (const uint64_t key : wave.ases) {
    for (const Pick& pick : ases_[key].picks) {
      if (pick.consents(now)) challenge_(pick.server, now);
    }
  }
  waves_.push_back(std::move(wave));
}

void Lifelines::push(const Wave& wave, Instant now) {
  std::shared_ptr<transfer::SendPlan> plan;
  for (const uint64_t key : wave.ases) {
    const auto as = ases_.find(key);
    if (as == ases_.end()) continue;
    for (Pick& pick : as->second.picks) {
      if (pick.heard >= wave.challenged || !pick.consents(now) ||
          pushes_.size() >= kMostWaves * kMostPushes) {
        continue;
      }
      if (!plan) {
        plan = std::make_shared<transfer::SendPlan>(wave.block);
        plan->add_protected(wire::Part::body, {{0, wave.block->info().body_bytes}}, kExpectedLoss);
      }
      wire::Channel& channel = pick.server.channel;
      const double rate =
          transfer::mbit_to_bytes_per_s(std::clamp(pick.server.mbit, 1U, kMostMbit));
      pushes_.emplace_back(context_.port, transfer::SendQueue::Terms{rate / context_.port.rate()})
          .push({channel, plan, transfer::push_token(channel.session, wave.block->hash()),
                 [announcement = wave.announcement](wire::Channel& opened) {
                   opened.send_twice(
                       wire::Notice{.data_follows = true, .announcement = announcement});
                 }});
      context_.count("lifeline_pushes");
    }
  }
}

Instant Lifelines::advance(Instant now) {
  if (tip_) {
    const fastpath::Bulletin bulletin = context_.cache.bulletin();
    if (bulletin.advertising(now) && bulletin.silence.tip == tip_->hash()) {
      start_wave(bulletin.announcement(), now);
    }
  }
  for (; !waves_.empty() && now >= waves_.front().challenged + kAnswerWait; waves_.pop_front()) {
    push(waves_.front(), now);
  }
  Instant next = waves_.empty() ? kNever : waves_.front().challenged + kAnswerWait;
  for (transfer::SendQueue& each : pushes_) next = std::min(next, each.advance(now));
  pushes_.remove_if([](const transfer::SendQueue& each) { return each.idle(); });
  return next;
}

}  // namespace tessera::slowpath
