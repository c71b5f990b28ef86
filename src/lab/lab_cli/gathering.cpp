#include "lab_cli/gathering.h"

#include <set>

#include "base/error.h"
#include "base/log.h"
#include "lab_cli/output/console.h"
#include "lab_cli/relay_processes.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;
using check::Json;
using Kind = check::Record::Kind;

// Each host's times count from an instant that they agreed on before the run. This is half of what
// the checker allows between two hosts' records.
constexpr Duration kMostClockDrift = 25ms;
constexpr size_t kMostResultBytes = size_t{2} << 30;

Json describe_host(const Part& part, const scenario::Plan& plan, const PartResults& own) {
  const Json& details = own.measured.details;
  size_t clients = 0;
  for (uint32_t client = 0; client < plan.clients.size(); ++client)
    clients += part.runs(client) ? 1 : 0;
  double cpu_s = 0;
  for (const Json& program : details["cpu_s"]) cpu_s += program.get<double>();
  Json lags;
  for (const check::Record& record : own.history) {
    if (record.kind == Kind::lag) lags[record.reason] = check::to_ms(record.amount * 1us);
  }
  const auto& [trunk, gateways, clock_drift] = own.usage;
  return {{"address", part.hosts().addresses[part.number()].text()},
          {"relays", scenario::members(part.relays())},
          {"clients", clients},
          {"cores", details["host"]["cores"]},
          {"cpu_s", check::rounded(cpu_s)},
          {"cpu_s_by_program", details["cpu_s"]},
          {"peak_cores", details["peak_cores"]},
          {"resident_bytes", details["resident_bytes"]},
          {"trunk",
           {{"datagram_bytes", trunk.train_bytes},
            {"sent_bytes", trunk.sent_bytes},
            {"received_bytes", trunk.received_bytes},
            {"peak_mbit", check::rounded(trunk.peak_mbit)}}},
          {"lag_ms", lags},
          {"clock_doubt_ms", check::to_ms(trunk.clock_doubt)},
          {"clock_drift_ms", check::to_ms(clock_drift)}};
}

void judge_host(const Json& host, const std::string& name, std::vector<std::string>& void_because) {
  double worst_ms = 0;
  for (const auto& [what, lag_ms] : host["lag_ms"].items()) {
    if (lag_ms.get<double>() > check::to_ms(check::lag_limit(what)))
      worst_ms = std::max(worst_ms, lag_ms.get<double>());
  }
  if (worst_ms > 0) void_because.push_back(fmt::format("{} lagged by {:.0f} ms", name, worst_ms));
  if (const double drift = std::abs(host["clock_drift_ms"].get<double>());
      drift > check::to_ms(kMostClockDrift)) {
    void_because.push_back(
        fmt::format("the clock of {} drifted by {:.0f} ms from that of part 0", name, drift));
  }
}

Json pack(const Part& part, const scenario::Plan& plan, const fs::path& out,
          const fs::path& scratch, const PartResults& own) {
  check::write_history(scratch / "part.jsonl", own.history);
  Json packed{{"host", describe_host(part, plan, own)},
              {"history", Json::binary(read_file(scratch / "part.jsonl", kMostResultBytes))},
              {"details", own.measured.details},
              {"flood_share", own.measured.flood_share},
              {"flood_packets_per_s", own.measured.flood_packets_per_s},
              {"times", Json::array()},
              {"findings", Json::array()},
              {"logs", Json::array()}};
  for (const auto& [at, ticks] : own.measured.hosts.at(0))
    packed["times"].push_back({at / 1ns, ticks});
  for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay) {
    const std::optional<overview::Record>& record = own.operators.findings[relay];
    if (!record) continue;
    packed["findings"].push_back({{"relay", relay},
                                  {"made_ns", (record->now - own.operators.origin) / 1ns},
                                  {"bytes", Json::binary(to_bytes(*record))}});
  }
  for (uint32_t machine = 0; machine < plan.scenario.machines(); ++machine) {
    if (!scenario::has(part.relays(), plan.scenario.relay_of(machine))) continue;
    const fs::path log = out / "logs" / log_name(plan.scenario, machine);
    packed["logs"].push_back(
        {{"machine", machine}, {"bytes", Json::binary(read_file(log, kMostResultBytes))}});
  }
  return packed;
}

// Counts add up. Of a size or a lag the greatest stands, and so it does of the bad blocks, which
// every relay's host offers.
void merge_details(Json& into, const Json& from, bool greatest) {
  static const std::set<std::string> greatest_of{"blocks",
                                                 "fast_path_growth_bytes",
                                                 "fast_path_resident_bytes",
                                                 "host",
                                                 "lag_median_us",
                                                 "lag_p99_us",
                                                 "lag_worst_us",
                                                 "peak_cores",
                                                 "poison_blocks",
                                                 "resident_bytes",
                                                 "setup_ms"};
  if (into.is_null()) {
    into = from;
  } else if (from.is_object()) {
    for (const auto& [key, value] : from.items())
      merge_details(into[key], value, greatest || greatest_of.contains(key));
  } else if (from.is_array()) {
    for (size_t index = 0; index < from.size(); ++index)
      merge_details(into[index], from[index], greatest);
  } else if (greatest) {
    into = std::max(into, from);
  } else if (from.is_number_float()) {
    into = check::rounded(into.get<double>() + from.get<double>());
  } else if (from.is_number()) {
    into = into.get<int64_t>() + from.get<int64_t>();
  }
}

void unpack(const Json& packed, const scenario::Plan& plan, const fs::path& out,
            const fs::path& scratch, PartResults& all) {
  write_file(scratch / "part.jsonl", packed.at("history").get_binary());
  check::read_history(scratch / "part.jsonl", all.history);
  merge_details(all.measured.details, packed.at("details"), false);
  all.measured.flood_share = std::min<double>(all.measured.flood_share, packed.at("flood_share"));
  all.measured.flood_packets_per_s += packed.at("flood_packets_per_s").get<double>();
  check::HostTimes& times = all.measured.hosts.emplace_back();
  for (const Json& time : packed.at("times"))
    times.push_back({time.at(0).get<int64_t>() * 1ns, time.at(1)});
  for (const Json& finding : packed.at("findings")) {
    all.operators.findings.at(finding.at("relay")) =
        overview::parse_record(finding.at("bytes").get_binary(),
                               all.operators.origin + finding.at("made_ns").get<int64_t>() * 1ns);
  }
  for (const Json& log : packed.at("logs")) {
    write_file(out / "logs" / log_name(plan.scenario, log.at("machine")),
               log.at("bytes").get_binary());
  }
}

// Each host has recorded when its own clients first saw an announcement.
void keep_first_sightings(check::History& history) {
  std::ranges::stable_sort(history, {}, &check::Record::at);
  std::set<std::tuple<uint32_t, uint64_t, int64_t, ledger::Hash>> seen;
  std::erase_if(history, [&](const check::Record& record) {
    return record.kind == Kind::announce &&
           !seen.emplace(record.who, record.seq, record.time_ms, record.block).second;
  });
}

Json to_json(const std::vector<model::Exchange>& exchanges) {
  Json list = Json::array();
  for (const auto& [first, last, sent, what, peer, datagrams] : exchanges)
    list.push_back({first / 1ns, last / 1ns, sent, what, peer, datagrams});
  return list;
}

std::vector<model::Exchange> exchanges_in(const Json& list) {
  std::vector<model::Exchange> exchanges;
  for (const Json& each : list) {
    exchanges.push_back({each.at(0).get<int64_t>() * 1ns, each.at(1).get<int64_t>() * 1ns,
                         each.at(2), each.at(3), each.at(4), each.at(5)});
  }
  return exchanges;
}

int lead(Part& part, const scenario::Plan& plan, const fs::path& out, const fs::path& scratch,
         PartResults all) {
  trunk::Trunk& trunk = part.trunk();
  Json hosts = Json::array({describe_host(part, plan, all)});
  for (uint32_t other = 1; other < part.hosts().size(); ++other) {
    const Json packed = Json::from_cbor(trunk.await(other).value());
    hosts.push_back(packed.at("host"));
    unpack(packed, plan, out, scratch, all);
  }
  trunk.relax();
  for (uint32_t each = 0; each < hosts.size(); ++each)
    judge_host(hosts[each], part.hosts().name(each), all.measured.void_because);
  all.measured.details["hosts"] = std::move(hosts);
  keep_first_sightings(all.history);
  // Only the checker knows which clients were the slowest, so it asks their hosts as it goes.
  all.measured.exchanges = [&, own = all.measured.exchanges](uint32_t client) {
    if (part.runs(client)) return own(client);
    const uint32_t host = part.hosts().part_of_client(client);
    trunk.post(host, Json::to_cbor(client));
    const std::optional<Bytes> answer = trunk.await(host);
    return exchanges_in(answer ? Json::from_cbor(*answer) : Json());
  };
  const Outcome outcome =
      publish_results(out, plan, std::move(all.history), all.measured, &all.operators);
  for (uint32_t other = 1; other < part.hosts().size(); ++other)
    trunk.post(other, Json::to_cbor({outcome.exit_code, outcome.sentence}));
  // Each leaves once it has heard that.
  for (uint32_t other = 1; other < part.hosts().size(); ++other) trunk.await(other);
  return outcome.exit_code;
}

int follow(Part& part, const scenario::Plan& plan, const fs::path& out, const fs::path& scratch,
           const PartResults& own) {
  trunk::Trunk& trunk = part.trunk();
  const Bytes packed = Json::to_cbor(pack(part, plan, out, scratch, own));
  trunk.relax();
  trunk.post(0, packed);
  while (const std::optional<Bytes> message = trunk.await(0)) {
    const Json word = Json::from_cbor(*message);
    if (word.is_number()) {
      trunk.post(0, Json::to_cbor(to_json(own.measured.exchanges(word))));
      continue;
    }
    say(fmt::format("{} The results are at {}.", word.at(1).get<std::string>(),
                    part.hosts().name(0)));
    return word.at(0);
  }
  log_line("tessera-lab: The run is void: {} was lost before its verdict.", part.hosts().name(0));
  return kExitBadInput;
}

}  // namespace

int publish_together(Part& part, const scenario::Plan& plan, const fs::path& out,
                     const fs::path& scratch, PartResults own) {
  const Duration lag = std::max(own.usage.trunk.transit, own.usage.gateways.lag);
  own.history.push_back(lag_record(plan.run.end, "trunk", lag));
  merge_details(own.measured.details["swarm"]["socket_drops"], own.usage.gateways.drops, false);
  return part.leads() ? lead(part, plan, out, scratch, std::move(own))
                      : follow(part, plan, out, scratch, own);
}

}  // namespace tessera::lab
