// Turns what a client reports into the JSON lines that `follow` prints and `--api` sends.
#pragma once

#include <nlohmann/json.hpp>

#include "runner/runner.h"

namespace tessera::client_cli {

// The lines that are given only on request.
struct MoreLines {
  bool announcements = false;
  bool blocks = false;
  bool headers = false;
  bool neighbours = false;
};

class EventLines : public runner::Observer {
 public:
  using Line = nlohmann::ordered_json;

  explicit EventLines(const MoreLines& more) : more_(more) {}

  void on_tip_announced(const ledger::Entry& entry) override;
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_diagnosis(const client::Diagnosis& diagnosis) override;
  void on_risk(const client::Risk& risk) override;
  void on_gap(ledger::Height first, ledger::Height last) override;
  void on_roster(const wire::RosterPtr& roster) override;
  void on_route(client::Route route) override;
  void on_trouble(const runner::Trouble& trouble) override;
  void on_neighbours(const std::vector<wire::Endpoint>& known) override;
  void on_announcement(const wire::Announcement& announcement) override;

 protected:
  virtual void print(const Line& line) = 0;

 private:
  Line tip_hash() const;

  const MoreLines more_;
  std::optional<ledger::Hash> tip_;
  Line risk_;  // the last, without its hash
};

// `hash` is the last field.
EventLines::Line risk_line(const client::Risk& risk, const EventLines::Line& hash);

}  // namespace tessera::client_cli
