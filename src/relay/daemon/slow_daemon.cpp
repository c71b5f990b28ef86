#include "daemon/slow_daemon.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "base/error.h"
#include "config/roster_file.h"
#include "config/roster_servers.h"
#include "daemon/change_log.h"
#include "daemon/drain.h"
#include "daemon/edition_search.h"
#include "daemon/feed_server.h"
#include "daemon/forget_verdicts.h"
#include "daemon/hop_watch.h"
#include "daemon/opening.h"
#include "daemon/overview_desk.h"
#include "daemon/pages.h"
#include "daemon/readers.h"
#include "daemon/scrub.h"
#include "daemon/signed_roster.h"
#include "daemon/snapshots.h"
#include "daemon/status.h"
#include "daemon/twin_search.h"
#include "monitor/logging.h"
#include "net/udp.h"
#include "overview/views/summary.h"
#include "slowpath/mesh/early_witnesses.h"
#include "validator/rpc_validator.h"

namespace tessera::daemon {
namespace {

using monitor::Reply;

// How often a change of state is looked for, to log it.
constexpr Duration kWatchPeriod = 100ms;
// For the answer to a reload to leave, before the process ends to take up new addresses.
constexpr Duration kLastWords = 100ms;
// A relay that hears every peer for so long has been shown each one's serial afresh: a peer that
// is cut off counts as heard for 2 s, and each asks for the next edition once a second.
constexpr Duration kTimeToLearnEditions = 3500ms;
constexpr Duration kKeepRosterRetry = 2s;
// How often the thread that listens while the store opens looks whether that is over.
constexpr Duration kOpeningTurn = 10ms;

Descriptor take_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  signal(SIGPIPE, SIG_IGN);
  return Descriptor(checked(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

store::Options chain_options(const settings::RelayConfig& config) {
  store::Options options{.threads = config.validation_threads,
                         .retain_blocks = config.retain_blocks};
  options.on_rebuild = [](std::string_view why) { spdlog::warn("{}; it is built again", why); };
  if (config.validator) {
    options.validator = std::make_shared<validator::RpcValidator>(
        *config.validator, config.roster->chain.witness_time,
        validator::RpcValidator::kDefaultTimeout, notes_of(config));
  }
  return options;
}

class SlowDaemon {
 public:
  explicit SlowDaemon(Descriptor signals) : signals_(std::move(signals)) {
    if (chain_.opened() == store::Opened::damaged) {
      spdlog::warn("{} is damaged; what is missing will come from peers",
                   config_.data_dir.string());
    }
    // A plain restart does not wait for these syncs.
    if (config_.awaits_key() || shows_roster(config_) || !keep_roster(config_)) keep_roster_again();
    pages_.answer_with(on_loop(&SlowDaemon::control), on_loop(&SlowDaemon::show));
  }
  ~SlowDaemon() {
    pages_.close();
    chain_.begin_closing();
    host_.stop_workers();
    if (!logic_) return;
    using Memo = slowpath::Host::Memo;
    if (config_.roster->serial() > 0)
      host_.write_last(Memo::clients, logic_->clients_record(monotonic_now()));
    host_.write_last(Memo::miners, logic_->overview().mining().record());
    host_.write_last(Memo::overview,
                     to_bytes(logic_->overview().record(overview::Overview::Part::all,
                                                        monotonic_now(), wall_now())));
  }

  // Returns the exit code.
  int run() {
    while (!exit_code_) {
      const Instant next = advance();
      mesh_.flush();
      watched_ = {{signals_.get(), POLLIN}, {mailbox_.descriptor(), POLLIN}};
      for (const int socket : mesh_sockets_) watched_.push_back({socket, POLLIN});
      feeds_.flush(watched_, monotonic_now());
      host_.keep_heaps_warm();
      wait_until(next, watched_);
      for (size_t local = 0; local < mesh_sockets_.size(); ++local) {
        if (watched_[kFirstMeshWatch + local].revents != 0) drain_mesh(local);
      }
      feeds_.read(watched_, monotonic_now());
      logic_ ? logic_->receive_from_fronts(monotonic_now()) : witnesses_.receive(monotonic_now());
      if (watched_[kMailWatch].revents != 0) mailbox_.deliver();
      if (watched_[kSignalWatch].revents != 0) take_signal();
    }
    return *exit_code_;
  }

 private:
  static constexpr size_t kSignalWatch = 0;
  static constexpr size_t kMailWatch = 1;
  static constexpr size_t kFirstMeshWatch = 2;

  void drain_mesh(uint16_t local) {
    const auto take = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
      if (TwinSearch::takes(datagram)) return twins_.receive(path, datagram, arrived);
      hops_.overhear(path, datagram, receiver_.hop_limit(), arrived);
      editions_.overhear(path, datagram, arrived);
      snapshots_.overhear(path, datagram, arrived);
      if (snapshots_.takes(datagram)) {
        snapshots_.receive(path, datagram, arrived);
      } else if (logic_) {
        logic_->receive_from_peer(path, datagram, arrived);
      } else {
        editions_.receive(path, datagram, arrived);
      }
    };
    for (size_t batch = 0; batch < kMeshBatches; ++batch) {
      if (receiver_.receive(mesh_sockets_[local], local, take) < receiver_.batch()) break;
    }
  }

  Instant advance() {
    Instant next = snapshots_.advance(monotonic_now());
    if (snapshots_.replaced_chain() || monotonic_now() >= move_at_) {
      exit_code_ = supervisor::kExitToRestart;
    }
    if (!logic_) {
      witnesses_.advance(monotonic_now());
      editions_.advance(monotonic_now());
      if (!snapshots_.starting() && !config_.awaits_key()) start_logic();
    }
    const Instant now = monotonic_now();
    if (logic_) {
      const auto skew = std::chrono::floor<WallTime::duration>(config_.lab.clock_skew);
      next = std::min(next, logic_->advance(now, wall_now() + skew));
    }
    if (now >= next_watch_) {
      watch();
      next_watch_ = now + kWatchPeriod;
    }
    return std::min(next, next_watch_);
  }

  settings::RelayConfig read_config() const {
    settings::RelayConfig config = settings::read_shared_config(resources_.config_file());
    std::vector<wire::Endpoint> bound;
    for (const int socket : resources_.mesh_sockets()) bound.push_back(net::local_address(socket));
    config.mesh_sources = settings::mesh_sources(config, bound);
    return config;
  }

  slowpath::Identity identity() const {
    return {config_.roster, config_.id, config_.keys, config_.mesh_sources, about(*config_.roster)};
  }

  store::Chain open_chain() {
    monitor::start_logging(fmt::format("relay {}", config_.id));
    const std::jthread listener([this](const std::stop_token& stop) { hear_witnesses(stop); });
    return opening_.open(config_.roster->chain, chain_options(config_));
  }

  // It runs on the servers' threads, perhaps until after the loop has begun.
  monitor::Handler while_opening() const {
    return [this, config = config_](const monitor::Request& request, const Reply& reply) {
      const std::string doing = opening_.doing();
      if (request.target == "/reload" || request.target == "/snapshot" ||
          request.target == "/roster" || request.target == "/drain" ||
          OverviewDesk::has_page(request.target))
        return reply({400, "the relay cannot do that yet: " + doing});
      const Status status = make_status(config, {.silent_because = doing}, shared_, nullptr, 0, {},
                                        disk_of(config.data_dir));
      reply(page(request.target, status, {}));
    };
  }

  void hear_witnesses(const std::stop_token& stop) {
    ChangeLog changes;
    while (!stop.stop_requested()) {
      changes.log({.silent_because = opening_.doing()}, monotonic_now());
      witnesses_.advance(monotonic_now());
      std::vector<pollfd> watched;
      feeds_.flush(watched, monotonic_now());
      wait_until(monotonic_now() + kOpeningTurn, watched);
      feeds_.read(watched, monotonic_now());
      witnesses_.receive(monotonic_now());
    }
  }

  void start_logic() {
    std::random_device random;
    logic_.emplace(
        slowpath::Setup{identity(), chain_, feeds_.fronts, resources_.keyring(), shared_.fast,
                        resources_.order(), shared_.port, mesh_, host_,
                        uint64_t{random()} << 32 | random(), config_.validator.has_value(),
                        witnesses_.witnessed(), host_.stored_certificate(), shared_.limits,
                        config_.validator && config_.validator->trust_only_holder},
        monotonic_now());
    logic_->overview().set_pool_percent(config_.pool_percent);
    load_as_map();
  }

  // It takes a second, for which no block should wait.
  void load_as_map() {
    const auto map = std::make_shared<std::shared_ptr<directory::AsMap>>();
    const auto read = [map, files = config_.prefix_to_as] {
      try {
        *map = std::make_shared<directory::AsMap>(directory::AsMap::read(files));
      } catch (const std::exception& error) {
        spdlog::error("{}; the directory goes on with the AS map that it has, if any",
                      error.what());
      }
    };
    host_.run(Host::Worker::precheck, read, [this, map](Instant) {
      if (logic_ && *map) logic_->set_as_map(*map);
    });
  }

  slowpath::Report report() const {
    if (config_.awaits_key()) return {.silent_because = config_.awaits_key_because};
    std::string snapshot = snapshots_.progress();
    if (!logic_) return {.silent_because = std::move(snapshot)};
    slowpath::Report report = logic_->report(monotonic_now());
    if (!snapshot.empty()) report.held_back_because = std::move(snapshot);
    if (const auto hung = hung_child(shared_, monotonic_now());
        report.advertising && !hung.empty()) {
      report.advertising = false;
      report.silent_because = hung;
    }
    return report;
  }

  void watch() {
    const slowpath::Report now = report();
    changes_.log(now, monotonic_now());
    twins_.advance(monotonic_now());
    host_.watch_floor_dir();
    snapshots_.observe(now, monotonic_now());
    host_.block_lines().advance(monotonic_now());
    if (logic_) desk_.watch(logic_->overview());
    answer_refused_reloads();
    note_dismissals(now, monotonic_now());
    if (monotonic_now() >= keep_roster_at_) keep_roster_again();
  }

  void note_dismissals(const slowpath::Report& report, Instant now) {
    const bool hears_all =
        logic_ && std::ranges::all_of(report.peers, &slowpath::Report::Peer::heard);
    up_to_date_at_ = hears_all ? std::min(up_to_date_at_, now + kTimeToLearnEditions) : kNever;
    if (config_.with_dismissals && now >= up_to_date_at_ && editions_.knows_of_no_newer()) {
      host_.propose(std::exchange(config_.with_dismissals, nullptr));
    }
  }

  // Until it is on disk, a restart could bring back an edition that it has replaced.
  void on_roster_kept(bool kept, Instant now) {
    keep_roster_at_ = kept ? kNever : now + kKeepRosterRetry;
  }

  void keep_roster_again() {
    keep_roster_at_ = kNever;
    const auto kept = std::make_shared<bool>();
    const auto newer = std::make_shared<wire::RosterPtr>();
    const auto keep = [this, kept, newer] {
      const settings::RelayConfig config = read_config();
      *kept = keep_roster(config);
      if (!*kept || config.awaits_key()) *newer = newer_copy(config, *config.roster);
    };
    host_.run(Host::Worker::archive, keep, [this, kept, newer](Instant now) {
      *newer ? host_.propose(*newer) : on_roster_kept(*kept, now);
    });
  }

  void take_signal() {
    signalfd_siginfo signal{};
    checked(read(signals_.get(), &signal, sizeof signal), "cannot read a signal");
    if (signal.ssi_signo != SIGHUP) {
      exit_code_ = EXIT_SUCCESS;
      return;
    }
    const auto fresh = std::make_shared<settings::RelayConfig>();
    const auto kept = std::make_shared<bool>();
    const auto others = std::make_shared<slowpath::Fronts::Others>();
    const uint64_t applied = shared_.reloads.applied.through;
    host_.run(
        Host::Worker::archive,
        [this, fresh, kept, others] {
          *fresh = read_config();
          *others = FeedServer::others_of(*fresh);
          *kept = keep_roster(*fresh);
        },
        [this, fresh, kept, others, applied](Instant now) {
          if (resources_.has_old_sockets()) move_at_ = now + kLastWords;
          config_ = std::move(*fresh);
          on_roster_kept(*kept, now);
          editions_.reload();
          feeds_.reload(config_, identity(), std::move(*others));
          up_to_date_at_ = kNever;
          if (logic_) logic_->reload(identity(), now);
          if (logic_) logic_->overview().set_pool_percent(config_.pool_percent);
          load_as_map();
          answer_refused_reloads();
          answer_reloads(applied, {.body = shared_.reloads.applied.text.data()});
        });
  }

  void answer_refused_reloads() {
    const uint64_t refused = shared_.reloads.refused.through;
    answer_reloads(refused, {400, shared_.reloads.refused.text.data()});
  }

  void answer_reloads(uint64_t through, const monitor::Response& response) {
    while (!awaiting_reload_.empty() && awaiting_reload_.begin()->first <= through) {
      awaiting_reload_.extract(awaiting_reload_.begin()).mapped()(response);
    }
  }

  // The disk is looked at on the server's thread, so that blocks never wait for it.
  monitor::Handler on_loop(void (SlowDaemon::*handle)(const monitor::Request&, const Reply&)) {
    return [this, handle, data_dir = config_.data_dir](const monitor::Request& request,
                                                       const Reply& reply) {
      const bool shows_disk = request.target == "/status" || request.target == "/metrics";
      mailbox_.post([=, this, disk = shows_disk ? disk_of(data_dir) : Status()](Instant) {
        disk_use_ = disk;
        (this->*handle)(request, reply);
      });
    };
  }

  void show(const monitor::Request& request, const Reply& reply) {
    Status status =
        make_status(config_, report(), shared_, &chain_,
                    mesh_.failures() + shared_.front_send_failures, host_.stage_times(), disk_use_);
    status["addresses"] = addresses();
    status["mesh_ways"] = hops_.status(monotonic_now());
    const std::optional<wire::RelayId> peer = draining_peer();
    status["draining_peer"] = peer ? Status(*peer) : Status();
    if (logic_ && status["draining"]) {
      const std::string why =
          needed_because(logic_->overview().witnesses(), config_.id, monotonic_now());
      status["needed_because"] = why;
      if (!why.empty()) status["drained"] = false;
    }
    if (logic_ && (request.target == "/status" || request.target == "/metrics"))
      add_summary(status, summary_of(logic_->overview(), monotonic_now()));
    reply(page(request.target, status, host_.stage_times()));
  }

  std::optional<wire::RelayId> draining_peer() const {
    if (!logic_) return std::nullopt;
    return logic_->overview().witnesses().draining_peer(config_.id, monotonic_now());
  }

  // All that the relay is bound to.
  std::set<std::string> addresses() const {
    std::set<std::string> bound;
    for (const wire::Endpoint& address : resources_.client_addresses())
      bound.insert(to_string(address));
    for (const int socket : mesh_sockets_) bound.insert(to_string(net::local_address(socket)));
    if (config_.monitor) bound.insert(to_string(*config_.monitor));
    if (config_.feed.listen) bound.insert(to_string(*config_.feed.listen));
    return bound;
  }

  void control(const monitor::Request& request, const Reply& reply) {
    if (request.target == "/reload") return reload(reply);
    if (request.target == "/drain") {
      const bool drains = request.body == "true";
      if (const auto peer = draining_peer(); peer && drains && !shared_.fast.drains)
        return reply({400, second_drain_refusal(*peer)});
      shared_.fast.drains = drains;
      return show({.target = "/status"}, reply);
    }
    if (request.target == "/roster") return export_roster(reply);
    if (request.target == "/snapshot") return make_snapshot(request.body, reply);
    if (!OverviewDesk::has_page(request.target)) return show(request, reply);
    if (!logic_) return reply({400, "the relay cannot do that yet: " + report().silent_because});
    reply(OverviewDesk::page(request.target, logic_->overview()));
  }

  void export_roster(const Reply& reply) const {
    if (config_.awaits_key()) return reply({400, config_.awaits_key_because});
    const auto own =
        config::Table::parse(config_.sources.at(config_.roster_file), config_.roster_file);
    reply({.body = config::to_text(*config_.roster, config::read_servers(own))});
  }

  // The supervisor decides.
  void reload(const Reply& reply) {
    awaiting_reload_.emplace(++shared_.reloads.asked, reply);
    kill(getppid(), SIGHUP);
  }

  void make_snapshot(const std::string& order, const Reply& reply) {
    if (!logic_) return reply({400, report().silent_because});
    const auto work = [&chain = chain_, order, reply] {
      refuse_on_error(reply, [&] {
        const Status asked = Status::parse(order);
        const store::Snapshot made = write_snapshot(
            chain, ledger::Hash::from_hex(asked.value("block", "")), asked.at("depth"));
        reply({.body = Status{{"anchor", made.anchor.to_text()},
                              {"digest", made.digest.hex()},
                              {"bytes", made.size}}
                           .dump()});
      });
    };
    snapshots_.in_background(work);
  }

  static void refuse_on_error(const Reply& reply, const std::function<void()>& action) {
    try {
      action();
    } catch (const std::exception& error) {
      reply({400, error.what()});
    }
  }

  Descriptor signals_;
  supervisor::ChildResources resources_{supervisor::ChildResources::Part::slow};
  supervisor::SharedState& shared_ = resources_.shared();
  settings::RelayConfig config_ = read_config();
  std::unique_ptr<store::Disk> disk_ = store::open_directory(config_.data_dir);
  FeedServer feeds_{config_, identity(), resources_};
  slowpath::EarlyWitnesses witnesses_{identity(), feeds_.fronts, monotonic_now()};
  Opening opening_{*disk_};
  Pages pages_{config_, while_opening()};
  store::Chain chain_ = open_chain();

  std::vector<pollfd> watched_;
  const std::vector<int> mesh_sockets_ = resources_.mesh_sockets();
  net::Receiver receiver_;
  net::UdpOutbox mesh_{mesh_sockets_};

  Mailbox mailbox_;
  Host host_{config_, chain_, mailbox_, resources_.editions_file(), opening_};
  PeerChannels peers_{config_, resources_.keyring(), mesh_};
  TwinSearch twins_{config_, peers_, mesh_, shared_.started};
  HopWatch hops_{config_, peers_, mesh_sockets_};
  EditionSearch editions_{config_, peers_, host_};
  Snapshots snapshots_{{config_, chain_, peers_, shared_.port, host_, mailbox_, logic_}};
  Scrub scrub_{chain_};
  std::optional<slowpath::SlowPath> logic_;

  OverviewDesk desk_{config_.on_incident};
  ChangeLog changes_;
  Status disk_use_;  // for the request at hand
  Instant next_watch_ = kLongAgo;
  Instant move_at_ = kNever;
  Instant up_to_date_at_ = kNever;
  Instant keep_roster_at_ = kNever;
  std::map<uint64_t, Reply> awaiting_reload_;  // by their numbers in supervisor::Reloads
  std::optional<int> exit_code_;
};

}  // namespace

int run_slow_path() {
  std::optional<SlowDaemon> daemon;
  try {
    daemon.emplace(take_signals());
  } catch (const store::DiskError& error) {
    spdlog::error("{}", error.what());
    return EXIT_FAILURE;  // Unless it was told to end, the supervisor starts it again.
  }
  try {
    return daemon->run();
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& failure) {
    spdlog::critical("the slow path failed: {}", failure.what());
    return EXIT_FAILURE;
  }
}

}  // namespace tessera::daemon
