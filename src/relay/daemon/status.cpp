#include "daemon/status.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include "config/roster_file.h"
#include "daemon/drain.h"
#include "daemon/forget_verdicts.h"
#include "daemon/metrics_page.h"
#include "wire/roster_edition.h"

namespace tessera::daemon {
namespace {

using fastpath::Verdict;

// As in the alert TesseraMiningCutOff.
constexpr int kPoolSilentSeconds = 45;

Status counts_of(const std::map<std::string_view, uint64_t>& counts) {
  Status object = Status::object();
  for (const auto& [name, count] : counts) object[std::string(name)] = count;
  return object;
}

Status store_status(const store::Chain* chain) {
  const store::ScrubProgress scrub = chain ? chain->scrub_progress() : store::ScrubProgress{};
  const ledger::Anchor base = chain ? chain->base() : ledger::Anchor{};
  return {{"lowest_block", base.height + 1},
          {"lowest_block_time", base.header.time},
          {"damaged_blocks", chain ? chain->damaged().size() : 0},
          {"scrub",
           {{"passes", scrub.passes},
            {"blocks_checked", scrub.blocks_checked},
            {"blocks_in_pass", scrub.blocks_in_pass},
            {"bytes_read", scrub.bytes_read},
            {"faults_found", scrub.faults_found}}}};
}

Status peer_of(const slowpath::Report::Peer& peer) {
  Status shown{{"relay", peer.id},      {"heard", peer.heard && !peer.lapsed},
               {"lapsed", peer.lapsed}, {"rtt_s", to_seconds(peer.rtt)},
               {"height", peer.height}, {"version", nullptr},
               {"roster", nullptr}};
  if (!peer.about) return shown;
  std::string version(peer.about->version.begin(), peer.about->version.end());
  std::ranges::replace_if(version, [](uint8_t c) { return std::isgraph(c) == 0; }, '?');
  shown["version"] = version;
  shown["roster"] = to_hex(peer.about->roster);
  return shown;
}

Status pool_of(const slowpath::Report::Pool& pool) {
  return {{"name", pool.name},
          {"ever_heard", pool.ever_heard},
          {"silent_s", to_seconds(pool.silent_for)},
          {"cut_off_s", to_seconds(pool.cut_off_for)},
          {"rtt_s", pool.rtt ? Status(to_seconds(*pool.rtt)) : Status()},
          {"blocks", pool.blocks},
          {"unknown_blocks", pool.unknown_blocks}};
}

Status fronts_of(const slowpath::Report& report) {
  Status fronts = Status::array();
  for (const slowpath::Report::Front& front : report.fronts) {
    fronts.push_back({{"name", front.name}, {"heard", front.heard}});
    fronts.back().update(status_of(front.vitals));
  }
  return fronts;
}

std::string describe_listed_front(const Status& front) {
  const std::string name =
      front["name"].get<std::string>().empty() ? "its own" : front["name"].dump();
  if (!front["heard"]) return name + ": not heard";
  return fmt::format("{}: nodes {}, pools {}{}{}", name, front["nodes"].dump(),
                     front["pools"].dump(), front["crowded"] ? "; crowded" : "",
                     front["drained"]    ? "; drained"
                     : front["draining"] ? "; draining"
                                         : "");
}

Status census_of(const slowpath::Report::Census& census) {
  Status counts = Status::object();
  for (const auto& [serial, count] : census.by_serial) counts[std::to_string(serial)] = count;
  if (census.other > 0) counts["other"] = census.other;
  return counts;
}

Status last_block_of(const StageTimes& times) {
  Status seconds = Status::object();
  for (const StageTimes::Stage& stage : times.stages) {
    if (times.last) seconds[stage.name] = to_seconds((*times.last).*stage.member);
  }
  return seconds;
}

std::string describe_state(const Status& status) {
  const std::string behind = status["behind_because"];
  const std::string held_back = status["held_back_because"];
  std::string state = !status["advertising"]
                          ? "silent: " + status["silent_because"].get<std::string>()
                      : behind.empty() ? "advertising"
                                       : "behind its peers: " + behind;
  const auto heard =
      std::ranges::count_if(status["peers"], [](auto& peer) { return peer["heard"] == true; });
  if (status["advertising"] && 2 * (heard + 1) < status["roster"]["relays"]) {
    state += "; isolated: it hears less than half of the roster";
  }
  if (const std::string why = status.value("incomplete_because", "");
      status["advertising"] && !why.empty())
    state += "; not ready: " + why;
  if (const size_t unjudged = status.value("unjudged_blocks", size_t{0}); unjudged > 0)
    state += fmt::format("; {} side block(s) not judged, so neither saved nor served", unjudged);
  if (status.value("draining", false)) state += status["drained"] ? "; drained" : "; draining";
  if (held_back.empty() || state.ends_with(held_back)) return state;
  return state + "; holding blocks back: " + held_back;
}

std::string describe_drops(const Status& drops) {
  std::vector<std::string> lines;
  for (const auto& [part, reasons] : drops.items()) {
    for (const auto& [reason, count] : reasons.items()) {
      if (count != 0) lines.push_back(fmt::format("{} {} ({})", count.dump(), reason, part));
    }
  }
  return lines.empty() ? "none" : fmt::format("{}", fmt::join(lines, "\n          "));
}

std::string describe_roster(const Status& roster) {
  std::vector<std::string> counts;
  for (const auto& [serial, count] : roster["clients"].items()) {
    counts.push_back(fmt::format("{} on {}", count.dump(),
                                 serial == "0"       ? "none or not known yet"
                                 : serial == "other" ? "another roster"
                                                     : serial));
  }
  if (!roster["all_counted"]) counts.emplace_back("more than it can count");
  if (counts.empty()) counts.emplace_back("none");
  return fmt::format("serial {}{}; clients: {}", roster["serial"].dump(),
                     roster["as_signed"] ? "" : ", with unsigned changes", fmt::join(counts, ", "));
}

std::string describe_peer(const Status& peer, const Status& own_roster) {
  if (peer.value("lapsed", false))
    return "counts as not heard: no headers link the tip that it claims";
  if (!peer["heard"]) return "not heard";
  std::string text = fmt::format("height {}, {:.1f} ms away", peer["height"].dump(),
                                 1e3 * peer["rtt_s"].get<double>());
  if (peer["version"].is_null()) return text;
  return fmt::format("{}, version {}{}", text, peer["version"].get<std::string>(),
                     peer["roster"] == own_roster ? "" : ", with another roster");
}

std::string describe_pool(const Status& pool) {
  const std::string name = pool["name"].dump();
  const double silent = pool["silent_s"];
  if (!pool["ever_heard"]) return fmt::format("{}: not heard in {:.0f} s", name, silent);
  const Status& rtt = pool["rtt_s"];
  const uint64_t unknown = pool.value("unknown_blocks", uint64_t{0});
  const bool carried = pool.value("cut_off_s", silent) > silent + kPoolSilentSeconds;
  return fmt::format("{}: heard {:.0f} s ago{}{}; blocks: {}{}", name, silent,
                     carried ? ", only through its neighbours" : "",
                     rtt.is_null() ? "" : fmt::format(", {:.1f} ms away", 1e3 * rtt.get<double>()),
                     pool["blocks"].dump(),
                     unknown > 0 ? fmt::format(", and {} of unknown miners", unknown) : "");
}

std::string describe_site(const Status& site) {
  return fmt::format("{:?} in {}: heard {:.0f} s ago; route: {}", site["name"].get<std::string>(),
                     site["prefix"].get<std::string>(), site["silent_s"].get<double>(),
                     site["route"].get<std::string>());
}

std::string describe_network(const Status& network) {
  const Status& dark = network["dark_mining_percent"];
  std::string text = fmt::format("incidents {}; dark mining power {}", network["incidents"].dump(),
                                 dark.is_null() ? "unknown" : dark.dump() + "%");
  if (const Status& unlisted = network["unlisted_mining_percent"]; unlisted > 0)
    text += fmt::format("; unlisted {}%", unlisted.dump());
  for (const Status& lost : network["lost_prefixes"]) {
    text += fmt::format("; {} of relay {} is lost", lost["prefix"].get<std::string>(),
                        lost["relay"].dump());
  }
  return text;
}

std::string describe_stages(const Status& seconds) {
  std::vector<std::string> parts;
  for (const auto& [stage, time] : seconds.items()) {
    parts.push_back(fmt::format("{} {:.1f} ms", stage, 1e3 * time.get<double>()));
  }
  return parts.empty() ? "none yet" : fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

Status drops_of(const fastpath::VerdictCounters& verdicts) {
  Status drops;
  for (size_t i = 0; i < fastpath::kVerdicts; ++i) {
    const auto verdict = static_cast<Verdict>(i);
    if (verdict != Verdict::accepted) drops[fastpath::kVerdictNames[i]] = verdicts[verdict];
  }
  return drops;
}

Status events_of(const fastpath::State& fast) {
  Status events;
  for (size_t i = 0; i < fastpath::kEventNames.size(); ++i) {
    events[std::string(fastpath::kEventNames[i])] = fast.events[static_cast<fastpath::Event>(i)];
  }
  return events;
}

Status limits_of(std::span<const fastpath::Load::Limit> limits) {
  Status all = Status::object();
  for (const fastpath::Load::Limit& limit : limits)
    all[limit.name] = {{"used", limit.used}, {"most", limit.most}, {"reached", limit.reached()}};
  return all;
}

Status status_of(const feed::Vitals& front) {
  return {{"draining", front.draining},     {"drained", front.drained},
          {"crowded", front.crowded},       {"nodes", front.nodes},
          {"pools", front.pools},           {"polls", front.polls},
          {"joins", front.joins},           {"port_mbit", front.port_mbit},
          {"sent_bytes", front.sent_bytes}, {"left", status_of(front.left)}};
}

std::string_view hung_child(const supervisor::SharedState& shared, Instant now) {
  // Its clients are stale soon after.
  constexpr Duration kHangs = 6 * supervisor::kFastPulse;
  if (now > shared.fast_pulse.load() + kHangs)
    return "tessera-fast answers no polls; if it runs, kill it to have it restarted";
  if (now > shared.front_pulse.load() + kHangs)
    return "tessera-front does not read its feed; if it runs, kill it to have it restarted";
  return {};
}

Status disk_of(const std::filesystem::path& data_dir) {
  std::error_code error;
  uintmax_t bytes = 0;
  for (std::filesystem::recursive_directory_iterator file(data_dir, error), end; file != end;
       file.increment(error)) {
    if (const uintmax_t size = file->file_size(error); !error) bytes += size;
  }
  const std::filesystem::space_info space = std::filesystem::space(data_dir, error);
  return {{"data_bytes", bytes},
          {"free_bytes", error ? 0 : space.available},
          {"size_bytes", error ? 0 : space.capacity}};
}

wire::About about(const wire::Roster& roster) {
  constexpr std::string_view kVersion = TESSERA_VERSION;
  // Relays need not have the same snapshot.
  std::string text = config::to_text(wire::Roster{roster.chain, roster.relays, roster.pools});
  // A link stands for the signers and all earlier editions.
  if (!roster.editions.empty() && wire::Edition::last_of(roster).has_link()) {
    text += std::to_string(wire::Edition::last_of(roster).id());
  }
  const ledger::Hash digest = ledger::sha256(bytes_of_text(text));
  return {Reader(digest.bytes).get<decltype(wire::About::roster)>(),
          {kVersion.begin(), kVersion.end()}};
}

Status make_status(const settings::RelayConfig& config, const slowpath::Report& report,
                   const supervisor::SharedState& shared, const store::Chain* chain,
                   uint64_t send_failures, const StageTimes& times, const Status& disk) {
  Status peers = Status::array();
  for (const slowpath::Report::Peer& peer : report.peers) peers.push_back(peer_of(peer));
  Status pools = Status::array();
  for (const slowpath::Report::Pool& pool : report.pools) pools.push_back(pool_of(pool));
  const bool draining = shared.fast.drains;
  // One that is not heard may be back with its clients, or they may be on their way to another.
  const auto is_drained = [](const slowpath::Report::Front& front) {
    return front.heard && front.vitals.drained;
  };
  // Until then it is ready, or the router would cut off the clients that the site keeps.
  // While the store opens, nothing is known of any front.
  const bool drained =
      draining && !report.fronts.empty() && std::ranges::all_of(report.fronts, is_drained);
  return {{"relay", config.id},
          {"version", TESSERA_VERSION},
          {"slow_pid", getpid()},
          {"ready", report.advertising && report.behind_because.empty() &&
                        report.incomplete_because.empty() && !drained},
          {"advertising", report.advertising},
          {"silent_because", report.silent_because},
          {"behind_because", report.behind_because},
          {"incomplete_because", report.incomplete_because},
          {"held_back_because", report.held_back_because},
          {"tip",
           {{"hash", report.tip.hex()},
            {"height", report.height},
            {"work", report.work.hex()},
            {"age_s", to_seconds(report.tip_age)}}},
          {"last_block_s", last_block_of(times)},
          {"disk", disk},
          {"block_interval_s", config.roster->chain.block_interval_s},
          {"roster",
           {{"relays", config.roster->relays.size()},
            {"pools", config.roster->pools.size()},
            {"serial", config.roster->serial()},
            {"as_signed", wire::is_as_signed(*config.roster)},
            {"clients", census_of(report.census)},
            {"all_counted", report.census.complete},
            {"digest", to_hex(about(*config.roster).roster)}}},
          {"key", to_hex(config.roster->find(config.id)->keys.current.bytes)},
          {"peers", peers},
          {"pools", pools},
          {"clients", {{"node", report.node_subscribers}, {"pool", report.pool_subscribers}}},
          {"carried_clients", {{"node", report.carried_nodes}, {"pool", report.carried_pools}}},
          {"seniors", report.seniors},
          {"crowded", report.crowded},
          {"limits", limits_of(report.limits)},
          {"fronts", fronts_of(report)},
          {"draining", draining},
          {"drained", drained},
          {"mempool_transactions", report.mempool_transactions},
          {"listed_servers", report.listed_servers},
          {"volunteers_turn_away_percent", report.turned_away_percent},
          {"quarantined_blocks", report.quarantined_blocks},
          {"unjudged_blocks", report.unjudged_blocks},
          {"validated_notes", config.validator ? Status(notes_of(config).string()) : Status()},
          {"store", store_status(chain)},
          {"gate_loaded", shared.gate_loaded.load()},
          {"restarts",
           {{"fast", shared.fast_restarts.load()},
            {"front", shared.front_restarts.load()},
            {"slow", shared.slow_restarts.load()}}},
          {"failed_reloads", shared.failed_reloads.load()},
          {"send_failures", send_failures},
          {"fast_send_failures", shared.fast_send_failures.load()},
          {"drops",
           {{"gate", drops_of(shared.gate)},
            {"fast", drops_of(shared.fast.verdicts)},
            {"slow", counts_of(report.drops)}}},
          {"events", {{"fast", events_of(shared.fast)}, {"slow", counts_of(report.events)}}}};
}

void add_summary(Status& status, Status summary) {
  std::map<std::string, Status*> pools;
  for (Status& pool : status["pools"]) pools[pool["name"]] = &(pool["sites"] = Status::array());
  for (Status& site : summary["sites"]) {
    const auto pool = pools.find(site["pool"]);
    site.erase("pool");
    if (pool != pools.end()) pool->second->push_back(std::move(site));
  }
  summary.erase("sites");
  status["network"] = std::move(summary);
}

monitor::Response page(std::string_view target, const Status& status, const StageTimes& times) {
  return target == "/metrics" ? metrics_page(status, times)
                              : plain_page(target, status, describe_state(status));
}

monitor::Response plain_page(std::string_view target, const Status& status,
                             const std::string& state) {
  if (target == "/status") {
    return {.body = status.dump(2, ' ', false, Status::error_handler_t::replace) + "\n",
            .content_type = "application/json"};
  }
  if (target == "/healthz") return {.body = "ok\n"};
  if (target == "/readyz") {
    return {status["ready"] ? 200U : 503U, state + "\n"};
  }
  return {404, "The pages are /metrics, /status, /healthz and /readyz.\n"};
}

std::string row(std::string_view name, const std::string& value) {
  return fmt::format("{:<9} {}\n", name, value);
}

std::string describe_load(const Status& status) {
  std::string text;
  if (status.value("crowded", false))
    text += row("load", "crowded: its port or its polls are at their limit");
  const Status limits = status.value("limits", Status::object());
  for (const auto& [name, limit] : limits.items()) {
    if (limit["reached"] == true)
      text += row("limit", fmt::format("{} reached {} of {}", name, limit["used"].dump(),
                                       limit["most"].dump()));
  }
  return text;
}

std::string describe_gate(const Status& status) {
  return row("gate", status["gate_loaded"] ? "loaded" : "not loaded, so a flood is not filtered") +
         row("drops", describe_drops(status["drops"]));
}

std::string describe(const Status& status) {
  std::string text;
  const auto row = [&](std::string_view name, const std::string& value) {
    text += daemon::row(name, value);
  };
  const Status& tip = status["tip"];
  row("relay " + status["relay"].dump(), describe_state(status));
  row("tip", fmt::format("{} at height {}, for {:.0f} s", tip["hash"].get<std::string>(),
                         tip["height"].dump(), tip["age_s"].get<double>()));
  row("last", describe_stages(status["last_block_s"]));
  row("disk", fmt::format("{:.2f} GB from height {}; {:.2f} GB free",
                          status["disk"]["data_bytes"].get<double>() / 1e9,
                          status["store"]["lowest_block"].dump(),
                          status["disk"]["free_bytes"].get<double>() / 1e9));
  if (const Status notes = status.value("validated_notes", Status()); notes.is_string())
    row("notes", "the side blocks in " + notes.get<std::string>() + " count as validated");
  if (status.contains("network")) row("network", describe_network(status["network"]));
  row("key", status["key"]);
  if (status["roster"]["serial"] != 0) row("roster", describe_roster(status["roster"]));
  for (const Status& peer : status["peers"]) {
    row("peer " + peer["relay"].dump(), describe_peer(peer, status["roster"]["digest"]));
  }
  if (const Status fronts = status.value("fronts", Status::array()); fronts.size() > 1) {
    for (const Status& front : fronts) row("front", describe_listed_front(front));
  }
  // A pool may be several clients.
  const auto pools_heard = std::ranges::count_if(status["pools"], [](auto& pool) {
    return pool["ever_heard"] == true && pool["silent_s"] < kPoolSilentSeconds;
  });
  row("clients", fmt::format("nodes {}, pools {} of {}", status["clients"]["node"].dump(),
                             pools_heard, status["roster"]["pools"].dump()));
  if (const Status carried = status.value("carried_clients", Status::object());
      std::ranges::any_of(carried, [](const Status& count) { return count != 0; })) {
    row("carried", fmt::format("nodes {}, pools {}: they reach this relay only through neighbours",
                               carried["node"].dump(), carried["pool"].dump()));
  }
  if (const double away = status.value("volunteers_turn_away_percent", 0.0); away >= 1) {
    row("servers",
        fmt::format("{} listed, whose daily budgets are short: they turn away {:.0f}% of "
                    "the clients that have a relay",
                    status["listed_servers"].dump(), away));
  }
  for (const Status& pool : status["pools"]) {
    row("pool", describe_pool(pool));
    const Status sites = pool.value("sites", Status::array());
    for (const Status& site : sites) {
      if (sites.size() > 1 || !site["name"].get<std::string>().empty())
        row("  site", describe_site(site));
    }
  }
  text += describe_load(status);
  const Status& scrub = status["store"]["scrub"];
  row("scrub", fmt::format("{} of {} blocks read, passes {}, faults {}, blocks still damaged {}",
                           scrub["blocks_checked"].dump(), scrub["blocks_in_pass"].dump(),
                           scrub["passes"].dump(), scrub["faults_found"].dump(),
                           status["store"]["damaged_blocks"].dump()));
  text += describe_gate(status);
  return text;
}

}  // namespace tessera::daemon
