#include "client_cli/status_report.h"

#include <fmt/ranges.h>

namespace tessera::client_cli {
namespace {

using Json = nlohmann::ordered_json;

// To a microsecond; null if it is not measured.
Json round_trip_ms(Duration rtt) {
  return rtt > 0s ? Json(static_cast<double>(rtt / 1us) / 1000) : Json();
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
          {"unanswered_polls", path.unanswered}};
}

Json to_json(const client::RelayView& relay) {
  Json json{{"id", relay.id},
            {"reachable", relay.reachable},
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
  page.field("known from", is("named")  ? "--neighbour"
                           : is("near") ? "a relay's list, in this client's network"
                                        : "a relay's list");
  page.field("use", is("lied")      ? "none: it has sent wrong bytes"
                    : is("guide")   ? "the way to a relay"
                    : is("watched") ? "tells of new blocks"
                                    : "in reserve");
  page.field("answers", neighbour.at("answers"));
  page.field("round trip", neighbour.at("rtt_ms"), " ms");
}

}  // namespace

Json to_json(const client::Diagnosis& diagnosis) {
  Json json{{"state", to_string(diagnosis.status)}};
  if (diagnosis.reason == client::Reason::none) return json;
  json["reason"] = to_string(diagnosis.reason);
  json["detail"] = diagnosis.detail;
  return json;
}

Json status_report(const runner::Snapshot& snapshot) {
  Json report = snapshot.diagnosis ? to_json(*snapshot.diagnosis) : Json{{"state", "starting"}};
  report["tip"] = {{"hash", snapshot.tip.hex()}, {"height", snapshot.height}};
  report["roster_serial"] = snapshot.roster_serial;
  report["hops"] = or_null(snapshot.hops);
  report["received_bytes"] = snapshot.counters.data_bytes;
  if (const auto& serving = snapshot.serving) {
    report["serving"] = {{"listed_at", serving->listed_at},
                         {"watchers", serving->watchers},
                         {"sent_bytes", serving->sent_bytes},
                         {"carried_blocks", serving->carried_blocks}};
  }
  report["relays"] = report["neighbours"] = Json::array();
  for (const auto& relay : snapshot.relays) report["relays"].push_back(to_json(relay));
  for (const auto& each : snapshot.neighbours) report["neighbours"].push_back(to_json(each));
  return report;
}

std::string as_text(const Json& report) {
  Page page;
  page.section("client", report.at("state"));
  page.trouble(report);
  page.field("tip", report.at("tip").at("hash"));
  page.field("height", report.at("tip").at("height"));
  if (const Json& serial = report.at("roster_serial"); serial > 0)
    page.field("roster serial", serial);
  if (const Json& hops = report.at("hops"); hops > 0)
    page.field("neighbours on the way to a relay", hops);
  page.field("received", report.at("received_bytes"), " bytes of blocks");
  if (const auto serving = report.find("serving"); serving != report.end()) {
    page.field("serving", serving->at("watchers"), " client(s)");
    page.field("listed at", serving->at("listed_at"), " relay(s)", 2);
    page.field("sent", serving->at("sent_bytes"), " bytes", 2);
    page.field("carried", serving->at("carried_blocks"), " block(s) toward the relays", 2);
  }
  for (const Json& relay : report.at("relays")) add_relay(page, relay);
  for (const Json& neighbour : report.at("neighbours")) add_neighbour(page, neighbour);
  return page.text();
}

}  // namespace tessera::client_cli
