#include "client_cli/event_lines.h"

#include "client_cli/status_report.h"

namespace tessera::client_cli {

void EventLines::on_tip_announced(const ledger::Entry& entry) {
  if (!more_.headers) return;
  print({{"event", "header"},
         {"hash", entry.hash.hex()},
         {"height", entry.height},
         {"work", entry.work.hex()},
         {"parent", entry.header.parent.hex()},
         {"header", to_hex(bytes_of(entry.header))}});
}

void EventLines::on_block(const ledger::BlockPtr& /*block*/, const ledger::Entry& entry) {
  if (more_.blocks)
    print({{"event", "block"}, {"hash", entry.hash.hex()}, {"height", entry.height}});
}

void EventLines::on_tip(const ledger::Entry& entry) {
  tip_ = entry.hash;
  print({{"event", "tip"},
         {"hash", entry.hash.hex()},
         {"height", entry.height},
         {"work", entry.work.hex()}});
}

void EventLines::on_diagnosis(const client::Diagnosis& diagnosis) {
  Line line{{"event", "status"}};
  line.update(to_json(diagnosis));
  print(line);
}

EventLines::Line risk_line(const client::Risk& risk, const EventLines::Line& hash) {
  EventLines::Line line{{"event", "risk"}};
  line.update(to_json(risk));
  line["hash"] = hash;
  return line;
}

void EventLines::on_risk(const client::Risk& risk) {
  const Line fields = to_json(risk);
  if (std::exchange(risk_, fields) != fields) print(risk_line(risk, tip_hash()));
}

void EventLines::on_gap(ledger::Height first, ledger::Height last) {
  print({{"event", "gap"}, {"from_height", first}, {"to_height", last}});
}

void EventLines::on_roster(const wire::RosterPtr& roster) {
  print({{"event", "roster"}, {"serial", roster->serial()}});
}

void EventLines::on_route(client::Route route) {
  print({{"event", "route"}, {"via", to_string(route)}, {"hash", tip_hash()}});
}

void EventLines::on_trouble(const runner::Trouble& trouble) {
  Line line{{"event", "trouble"}};
  line.update(to_json(trouble));
  line["ended"] = trouble.ended;
  line["hash"] = tip_hash();
  print(line);
}

void EventLines::on_neighbours(const std::vector<wire::Endpoint>& known) {
  if (!more_.neighbours) return;
  std::vector<std::string> addresses(known.size());
  std::ranges::transform(known, addresses.begin(),
                         [](const auto& each) { return wire::to_string(each); });
  print({{"event", "neighbours"}, {"addresses", addresses}});
}

void EventLines::on_announcement(const wire::Announcement& announcement) {
  if (!more_.announcements) return;
  print({{"event", "announce"},
         {"relay", announcement.relay},
         {"hash", announcement.holdings.tip.header.hash().hex()},
         {"work", announcement.holdings.work.hex()},
         {"time_ms", announcement.time_ms},
         {"seq", announcement.seq}});
}

// Released readers may take it that each line but `status` has a hash.
EventLines::Line EventLines::tip_hash() const { return tip_ ? Line(tip_->hex()) : nullptr; }

}  // namespace tessera::client_cli
