#include "client_cli/status_report.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "wire/by_stream.h"

namespace tessera::client_cli {
namespace {

using Json = nlohmann::ordered_json;

// To a microsecond.
Json in_ms(std::optional<Duration> time) {
  return time ? Json(static_cast<double>(*time / 1us) / 1000) : Json();
}

// Null if it is not measured.
Json round_trip_ms(Duration rtt) { return rtt > 0s ? in_ms(rtt) : Json(); }

Json mean_ms(Duration sum, uint64_t count) {
  return count > 0 ? in_ms(sum / static_cast<int64_t>(count)) : Json();
}

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json to_json(const client::PathView& path) {
  return {{"local", wire::to_string(path.local)},
          {"remote", wire::to_string(path.remote)},
          {"in_use", path.in_use},
          {"answered_ms_ago", path.answered_ago ? Json(*path.answered_ago / 1ms) : Json()},
          {"rtt_ms", round_trip_ms(path.rtt)},
          {"unanswered_polls", path.unanswered},
          {"carrier", path.carrier ? Json(wire::to_string(*path.carrier)) : Json()}};
}

Json to_json(const client::RelayView& relay) {
  Json json{{"id", relay.id},
            {"reachable", relay.reachable && !relay.one_way},
            {"as_pool", relay.as_pool},
            {"height", or_null(relay.height)},
            {"paths", Json::array()}};
  if (relay.trouble != client::Reason::none) {
    json["reason"] = to_string(relay.trouble);
    json["detail"] = explain(relay.trouble);
  }
  if (relay.peers_height) json["peers_height"] = *relay.peers_height;
  for (const client::PathView& path : relay.paths) json["paths"].push_back(to_json(path));
  return json;
}

Json to_json(const client::NeighbourView& neighbour) {
  return {{"address", wire::to_string(neighbour.address)},
          {"answers", neighbour.answers},
          {"rtt_ms", round_trip_ms(neighbour.rtt)},
          {"named", neighbour.named},
          {"near", neighbour.near},
          {"watched", neighbour.watched},
          {"guide", neighbour.guide},
          {"lied", neighbour.lied}};
}

Json to_json(const tcp::TunnelView& tunnel, std::span<const client::NeighbourView> neighbours) {
  const auto known = std::ranges::find_if(
      neighbours, [&](const auto& each) { return each.address == tunnel.stand_in; });
  Json json = to_json(known != neighbours.end() ? *known : client::NeighbourView{});
  json["address"] = tunnel.server.url();
  json["named"] = !tunnel.listed;
  json["connected"] = tunnel.stand_in.has_value();
  if (!tunnel.failure.empty()) json["failure"] = tunnel.failure;
  return json;
}

Json to_json(const bridge::Arrivals::Block& block) {
  const auto first = [&] { return *block.bridge_first ? "bridge" : "other_peer"; };
  return {{"hash", block.hash.hex()},
          {"height", block.height},
          {"came_ms", block.came.time_since_epoch() / 1ms},
          {"way", to_string(block.way)},
          {"first", block.bridge_first ? Json(first()) : Json()},
          {"lead_ms", in_ms(block.lead)}};
}

Json to_json(const bridge::OwnBlocks::Block& block) {
  return {{"hash", block.hash.hex()},
          {"height", or_null(block.height)},
          {"came_ms", block.came.time_since_epoch() / 1ms},
          {"saved_after_ms", in_ms(block.saved_after)},
          {"outcome", to_string(block.outcome)}};
}

class Page {
 public:
  void section(std::string_view name, const Json& value) {
    text_ += fmt::format("{}{}: {}\n", text_.empty() ? "" : "\n", name, plain(value));
  }
  // Nothing for null.
  void field(std::string_view name, const Json& value, std::string_view unit = "", int depth = 1) {
    if (value.is_null()) return;
    text_ += fmt::format("{:{}}{}: {}{}\n", "", 2 * depth, name, plain(value), unit);
  }
  void trouble(const Json& of) {
    if (!of.contains("reason")) return;
    field("reason", fmt::format("{} ({})", plain(of.at("reason")), plain(of.at("detail"))));
  }
  const std::string& text() const { return text_; }

  static std::string plain(const Json& value) {
    if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
    return value.is_string() ? value.get<std::string>() : value.dump();
  }

 private:
  std::string text_;
};

void add_path(Page& page, const Json& path) {
  page.field("path", fmt::format("{} from {}{}", Page::plain(path.at("remote")),
                                 Page::plain(path.at("local")),
                                 path.at("in_use") == true ? " (in use)" : ""));
  page.field("reached only through", path.value("carrier", Json()), "", 2);
  const Json& ago = path.at("answered_ms_ago");
  page.field("latest answer",
             ago.is_null() ? "never" : fmt::format("{:.1f} s ago", ago.get<double>() / 1000), "",
             2);
  page.field("round trip", path.at("rtt_ms"), " ms", 2);
  // One may be on its way.
  if (const Json& lost = path.at("unanswered_polls"); lost > 1)
    page.field("unanswered polls", lost, "", 2);
}

void add_relay(Page& page, const Json& relay) {
  page.section("relay", relay.at("id"));
  page.trouble(relay);
  if (relay.at("reachable") == true)
    page.field("served as", relay.at("as_pool") == true ? "pool" : "node");
  page.field("height", relay.at("height"));
  page.field("its peers' height", relay.value("peers_height", Json()));
  if (relay.at("paths").empty()) page.field("path", "none: it has no address of a bound family");
  for (const Json& path : relay.at("paths")) add_path(page, path);
}

void add_neighbour(Page& page, const Json& neighbour) {
  const auto is = [&](const char* flag) { return neighbour.at(flag) == true; };
  page.section("neighbour", neighbour.at("address"));
  page.field("known from", is("named")                       ? "--neighbour"
                           : neighbour.contains("connected") ? "the roster file"
                           : is("near") ? "a relay's list, in this client's network"
                                        : "a relay's list");
  page.field("use", is("lied")      ? "none: it has sent wrong bytes"
                    : is("guide")   ? "the way to a relay"
                    : is("watched") ? "tells of new blocks"
                                    : "in reserve");
  page.field("failure", neighbour.value("failure", Json()));
  page.field("answers", neighbour.at("answers"));
  page.field("round trip", neighbour.at("rtt_ms"), " ms");
}

// A client of an earlier release has none.
void add_risk(Page& page, const Json& report) {
  if (!report.contains("safe_height")) return;
  page.field("safe height", report.at("safe_height"));
  page.field("deposits held for", report.at("hold"));
  const Json& dark = report.at("dark_mining_percent");
  page.field("dark mining power", dark.is_null() ? "unknown" : dark.dump() + "%");
  if (const Json& rival = report.at("rival"); !rival.is_null()) {
    page.field("rival branch",
               fmt::format("{} blocks above height {}, {} behind", rival.at("length").dump(),
                           rival.at("fork_height").dump(), rival.at("behind").dump()));
  }
}

// "height 7: 12:00:01.250 UTC", and whatever is added.
void add_block(Page& page, const Json& block, std::string_view more) {
  const int64_t came_ms = block.at("came_ms");
  page.field(
      fmt::format("height {}", block.at("height").is_null() ? "?" : block.at("height").dump()),
      fmt::format("{:%T}.{:03} UTC{}", fmt::gmtime(came_ms / 1000), came_ms % 1000, more));
}

void add_blocks(Page& page, const Json& blocks) {
  page.section("blocks since the start", blocks.at("count"));
  for (const auto& [way, count] : blocks.at("by_way").items()) page.field("by " + way, count);
  page.field("to the node first from the bridge", blocks.at("bridge_first"));
  page.field("first from another peer", blocks.at("other_peer_first"));
  page.field("not known which was first", blocks.value("unknown_first", Json()));
  page.field("mean lead", blocks.at("mean_lead_ms"),
             fmt::format(" ms, of {} block(s)", blocks.at("leads").dump()));
  for (const Json& block : blocks.at("recent")) {
    std::string more = " by " + Page::plain(block.at("way"));
    if (!block.at("first").is_null()) more += ", first: " + Page::plain(block.at("first"));
    if (!block.at("lead_ms").is_null()) more += ", lead " + block.at("lead_ms").dump() + " ms";
    add_block(page, block, more);
  }
}

void add_own_blocks(Page& page, const Json& own) {
  if (own.at("recent").empty()) return;
  page.section("the pool's blocks won", own.at("won"));
  page.field("lost", own.at("lost"));
  for (const Json& block : own.at("recent")) {
    const Json& saved = block.at("saved_after_ms");
    add_block(page, block,
              fmt::format(", {}, {}",
                          saved.is_null() ? "not confirmed" : "saved after " + saved.dump() + " ms",
                          Page::plain(block.at("outcome"))));
  }
}

}  // namespace

Json to_json(const client::Risk& risk) {
  Json rival;
  if (risk.rival) {
    rival = {{"fork_height", risk.rival->fork_height},
             {"length", risk.rival->length},
             {"behind", risk.rival->behind}};
  }
  return {{"safe_height", risk.safe_height},
          {"dark_mining_percent", or_null(risk.dark_mining_percent)},
          {"rival", rival},
          {"hold", risk.hold != client::Risk::Hold::none ? Json(to_string(risk.hold)) : Json()}};
}

Json to_json(const runner::Trouble& trouble) {
  return {{"kind", to_string(trouble.kind)}, {"detail", trouble.detail}};
}

Json to_json(const client::Diagnosis& diagnosis) {
  Json json{{"state", to_string(diagnosis.status)}};
  if (diagnosis.reason == client::Reason::none) return json;
  json["reason"] = to_string(diagnosis.reason);
  json["detail"] = diagnosis.detail;
  return json;
}

Json status_report(const runner::Snapshot& snapshot) {
  Json report = snapshot.diagnosis ? to_json(*snapshot.diagnosis) : Json{{"state", "starting"}};
  report["route"] = snapshot.route ? Json(to_string(*snapshot.route)) : Json();
  report["troubles"] = Json::array();
  for (const auto& each : snapshot.troubles) report["troubles"].push_back(to_json(each));
  report["tip"] = {{"hash", snapshot.tip.hex()}, {"height", snapshot.height}};
  report.update(to_json(snapshot.risk.value_or(client::Risk{})));
  report["roster_serial"] = snapshot.roster_serial;
  report["hops"] = or_null(snapshot.hops);
  report["received_bytes"] = snapshot.traffic.received_bytes;
  report["sent_bytes"] = snapshot.traffic.sent_bytes;
  if (const auto& serving = snapshot.serving) {
    report["serving"] = {{"listed_at", serving->listed_at},
                         {"watchers", serving->watchers},
                         {"sent_bytes", serving->sent_bytes},
                         {"carried_blocks", serving->carried_blocks},
                         {"sent_bytes_today", serving->sent_bytes_today},
                         {"budget_bytes", serving->budget_bytes},
                         {"turned_away_percent", serving->turned_away_percent},
                         {"dependents", Json::array()}};
    for (const wire::Endpoint& address : serving->dependents)
      report["serving"]["dependents"].push_back(wire::to_string(address));
  }
  for (const runner::Snapshot::Hidden& hidden : snapshot.hidden) {
    report["hidden"].push_back({{"address", wire::to_string(hidden.address)},
                                {"route", hidden.route ? Json(to_string(*hidden.route)) : Json()},
                                {"neighbours", hidden.neighbours},
                                {"blocks_sent", hidden.blocks_sent}});
  }
  report["relays"] = report["neighbours"] = Json::array();
  for (const auto& relay : snapshot.relays) report["relays"].push_back(to_json(relay));
  for (const auto& each : snapshot.neighbours) {
    if (!is_stand_in(each.address)) report["neighbours"].push_back(to_json(each));
  }
  for (const auto& each : snapshot.tunnels)
    report["neighbours"].push_back(to_json(each, snapshot.neighbours));
  if (snapshot.tcp_clients) report["serving"]["tcp_clients"] = *snapshot.tcp_clients;
  if (snapshot.proxy) report["proxy"] = snapshot.proxy->text();
  if (!snapshot.hint.empty()) report["hint"] = snapshot.hint;
  return report;
}

Json status_report(const runner::Snapshot& snapshot, const bridge::Summary& bridge) {
  const bridge::Arrivals::Totals& totals = bridge.arrivals;
  Json blocks{{"count", 0},
              {"by_way", Json::object()},
              {"bridge_first", totals.bridge_first},
              {"other_peer_first", totals.other_peer_first},
              {"unknown_first", totals.unknown_first},
              {"leads", totals.leads},
              {"mean_lead_ms", mean_ms(totals.lead_sum, totals.leads)},
              {"recent", Json::array()}};
  for (const auto& [way, count] : totals.by_way) {
    blocks["by_way"][std::string(to_string(way))] = count;
    blocks["count"] = blocks["count"].get<uint64_t>() + count;
  }
  for (const auto& block : bridge.recent) blocks["recent"].push_back(to_json(block));
  Json own{{"won", bridge.won}, {"lost", bridge.lost}, {"recent", Json::array()}};
  for (const auto& block : bridge.recent_own) own["recent"].push_back(to_json(block));
  Json report = status_report(snapshot);
  report["nodes"] = bridge.nodes;
  report["blocks"] = std::move(blocks);
  report["own_blocks"] = std::move(own);
  return report;
}

std::string as_text(const Json& report) {
  Page page;
  page.section("client", report.at("state"));
  page.trouble(report);
  page.field("hint", report.value("hint", Json()));
  page.field("route", report.at("route"));
  page.field("proxy", report.value("proxy", Json()));
  for (const Json& each : report.at("troubles")) page.field("trouble", each.at("detail"));
  page.field("nodes", report.value("nodes", Json()));
  page.field("tip", report.at("tip").at("hash"));
  page.field("height", report.at("tip").at("height"));
  add_risk(page, report);
  if (const Json& serial = report.at("roster_serial"); serial > 0)
    page.field("roster serial", serial);
  if (const Json& hops = report.at("hops"); hops > 0)
    page.field("neighbours on the way to a relay", hops);
  page.field("received", report.at("received_bytes"), " bytes");
  page.field("sent", report.at("sent_bytes"), " bytes");
  if (const auto serving = report.find("serving"); serving != report.end()) {
    page.field("serving", serving->at("watchers"), " client(s)");
    page.field("listed at", serving->at("listed_at"), " relay(s)", 2);
    page.field("sent", serving->at("sent_bytes"), " bytes", 2);
    page.field("carried", serving->at("carried_blocks"), " block(s) toward the relays", 2);
    page.field("sent today", serving->at("sent_bytes_today"), " bytes", 2);
    page.field("daily budget", serving->at("budget_bytes"), " bytes", 2);
    if (const Json away = serving->value("turned_away_percent", Json(0)); away != 0)
      page.field("so that it lasts, turns away", away, "% of the clients that have a relay", 2);
    const Json& dependents = serving->at("dependents");
    page.field("the way to the relays for", dependents.size(), " client(s)", 2);
    for (const Json& address : dependents) page.field("client", address, "", 4);
  }
  if (report.contains("blocks")) {
    add_blocks(page, report.at("blocks"));
    add_own_blocks(page, report.at("own_blocks"));
  }
  for (const Json& hidden : report.value("hidden", Json::array())) {
    page.section("hidden address", hidden.at("address"));
    page.field("route", hidden.at("route"));
    page.field("neighbours", hidden.at("neighbours"));
    if (hidden.at("blocks_sent") > 0)
      page.field("may be exposed by", hidden.at("blocks_sent"), " block(s)");
  }
  for (const Json& relay : report.at("relays")) add_relay(page, relay);
  for (const Json& neighbour : report.at("neighbours")) add_neighbour(page, neighbour);
  return page.text();
}

}  // namespace tessera::client_cli
