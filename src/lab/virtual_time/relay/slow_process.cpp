#include "virtual_time/relay/slow_process.h"

#include "daemon/feed_server.h"
#include "daemon/readers.h"
#include "daemon/signed_roster.h"
#include "daemon/status.h"
#include "overview/views/summary.h"
#include "virtual_time/simulation.h"

namespace tessera::virtual_time {
namespace {

constexpr Duration kOpeningTurn = 10ms;

}  // namespace

SlowProcess::SlowProcess(Supervisor& supervisor, Instant start)
    : threads(supervisor.hardware.part, supervisor.hardware.busy, start),
      supervisor_(supervisor),
      machine_(supervisor.hardware.part),
      loop_(threads.add("slow loop", [this](Thread&, Instant now) { return take_turn(now); })),
      mesh_(supervisor.mesh_outbox()),
      host_(supervisor, threads, loop_),
      fronts_(identity(), supervisor.keyring, supervisor.shared.fast, supervisor.shared.port,
              std::bind_front(&SlowHost::run_joins, &host_)) {
  threads.add("slow opening", [this](Thread&, Instant now) { return open(now); });
  supervisor.mesh_queue().readers = {&loop_};
  supervisor.slow_loop = &loop_;
  fronts_.reload(identity(), daemon::FeedServer::others_of(supervisor.config));
}

SlowProcess::~SlowProcess() {
  supervisor_.mesh_queue().readers.clear();
  supervisor_.slow_loop = nullptr;
}

slowpath::Identity SlowProcess::identity() const {
  const settings::RelayConfig& config = supervisor_.config;
  return {config.roster, config.id, config.keys, {}, daemon::about(*config.roster)};
}

Instant SlowProcess::open(Instant /*now*/) {
  chain_ = &host_.open_chain();
  opened_at_ = machine_.now();
  loop_.wake(opened_at_);
  return kNever;
}

Instant SlowProcess::listen_while_opening(Instant now) {
  witnesses_->advance(now);
  for (const auto& [name, feed] : feeds_) feed->read(now);
  witnesses_->receive(now);
  host_.deliver_mail(now);
  return std::min({now + kOpeningTurn, opened_at_, host_.next_mail()});
}

Instant SlowProcess::take_turn(Instant now) {
  for (auto& [name, end] : std::exchange(supervisor_.door, {})) {
    end->reader = &loop_;
    fronts_.attach(name, end->line);
    feeds_[name] = std::move(end);
  }
  const Instant next = step(now);
  for (const auto& [name, feed] : feeds_) feed->write();
  return std::min(next, next_arrival());
}

Instant SlowProcess::next_arrival() const {
  Instant next = kNever;
  for (const auto& [name, feed] : feeds_) next = std::min(next, feed->next_arrival());
  return next;
}

// Reading and advancing are turns of their own, so that advance() is told the time after reading.
Instant SlowProcess::step(Instant now) {
  host_.begin_turn(now);
  if (!witnesses_) witnesses_.emplace(identity(), fronts_, now);
  if (now < opened_at_) return listen_while_opening(now);
  if (!has_read_ && has_input(now)) {
    read(now);
    has_read_ = true;
    return now;
  }
  has_read_ = false;
  const Instant next = advance(now);
  return has_input(now) ? now : std::min(next, host_.next_mail());
}

bool SlowProcess::has_input(Instant now) {
  return !supervisor_.mesh_queue().empty() || host_.next_mail() <= now || next_arrival() <= now;
}

void SlowProcess::read(Instant now) {
  const auto charge = [&](size_t bytes) {
    machine_.charge(model::cost::kSlowDatagram + model::cost::kSlowReceivedByte.of(bytes));
  };
  const auto take = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
    charge(datagram.size());
    logic_->receive_from_peer(path, datagram, arrived);
  };
  for (size_t batch = 0; batch < daemon::kMeshBatches; ++batch) supervisor_.mesh_queue().read(take);
  for (const auto& [name, end] : feeds_) {
    end->read(now);
    feed::Stream copy;
    copy.append(end->line->in.bytes());
    while (const std::optional<feed::Frame> frame = copy.take_frame())
      charge(frame->payload.size());
  }
  logic_->receive_from_fronts(now);
  host_.deliver_mail(now);
}

Instant SlowProcess::advance(Instant now) {
  if (std::exchange(reloads_taken_, supervisor_.reloads) != supervisor_.reloads) {
    const settings::RelayConfig& config = supervisor_.config;
    if (!daemon::keep_roster(config)) throw std::runtime_error("the roster is not kept");
    clock_skew_ = config.lab.clock_skew;
    fronts_.reload(identity(), daemon::FeedServer::others_of(config));
    if (logic_) {
      logic_->reload(identity(), now);
    } else {
      witnesses_->advance(now);
      logic_.emplace(slowpath::Setup{.identity = identity(),
                                     .chain = *chain_,
                                     .fronts = fronts_,
                                     .keyring = supervisor_.keyring,
                                     .fast = supervisor_.shared.fast,
                                     .order = supervisor_.order,
                                     .port = supervisor_.shared.port,
                                     .mesh = mesh_,
                                     .host = host_,
                                     .seed = supervisor_.hardware.dice.roll(),
                                     .witnessed = witnesses_->witnessed(),
                                     .certificate = host_.stored_certificate(),
                                     .limits = supervisor_.shared.limits},
                     now);
    }
    logic_->overview().set_pool_percent(config.pool_percent);
    logic_->set_as_map(
        std::make_shared<directory::AsMap>(directory::AsMap::read(config.prefix_to_as)));
  }
  machine_.charge(model::cost::kSlowTurn);
  return logic_->advance(now, Simulation::wall_at(now + clock_skew_));
}

std::string SlowProcess::metrics(Instant now) const {
  if (!logic_) return {};
  const settings::RelayConfig& config = supervisor_.config;
  daemon::Status status =
      daemon::make_status(config, logic_->report(now), supervisor_.shared, chain_,
                          supervisor_.shared.front_send_failures + mesh_.buffer().failures,
                          host_.stage_times(), daemon::disk_of(config.data_dir));
  daemon::add_summary(status, summary_of(logic_->overview(), now));
  return daemon::page("/metrics", status, host_.stage_times()).body;
}

Bytes SlowProcess::findings(Instant now) const {
  if (!logic_) return {};
  return to_bytes(
      logic_->overview().record(overview::Overview::Part::findings, now, Simulation::wall_at(now)));
}

}  // namespace tessera::virtual_time
