// Tells the user's other programs of the client's news, by hooks and by ZeroMQ. It never waits.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/hook.h"
#include "client/client.h"
#include "notify/last_notice.h"
#include "runner/runner.h"

namespace tessera::notify {

class Publisher;

// What is empty is off.
struct Options {
  std::string on_header;
  std::string on_tip;
  std::string on_newest_tip;
  std::string on_stale;
  std::string on_route;
  std::string on_trouble;
  std::string zmq;
};

class Notifier : public client::Listener {
 public:
  // Throws InputError if ZeroMQ cannot listen.
  Notifier(const Options& options, const runner::Options& client);
  // Waits, for 8 s at most, until the hooks have begun every run that is due.
  ~Notifier() override;

  void on_tip_announced(const ledger::Entry& entry) override;
  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override;
  void on_tip(const ledger::Entry& entry) override;
  void on_diagnosis(const client::Diagnosis& diagnosis) override { reason_ = diagnosis.reason; }
  void on_status(client::Status status) override;
  void on_route(client::Route route) override;
  void on_trouble(const runner::Trouble& trouble);
  void on_resumed(const ledger::Work& work) override;
  // An earlier run's tip, to be repeated until there is news, unless that run told of a later one.
  void set_stored_tip(const ledger::Entry& entry);
  // Whether on_tip_announced() would tell of it. A rival of the last block that was told of is news
  // until one of them is the tip, since that block may never come.
  bool is_news(const ledger::Entry& entry) const;

  // These two have pool software ask for a template, and may be called from any thread. They repeat
  // the last notice, since a node's tip may be lower. `first` is for a client that has had no tip.
  void repeat_hash(const ledger::Hash& first);
  void repeat_header_hook();

 private:
  const ledger::Entry* last_told() const;
  void publish_bodies_up_to(const ledger::Entry& tip);
  void publish_hash(const ledger::Hash& block);
  Hook::Variables tip_variables() const;

  const std::filesystem::path blocks_;
  const std::filesystem::path state_;
  const wire::RosterPtr roster_;
  Hook on_header_;
  Hook on_tip_;
  Hook on_newest_tip_;
  Hook on_stale_;
  Hook on_route_;
  Hook on_trouble_;
  std::optional<ledger::Entry> tip_;  // A copy, since a new header tree may lack it.
  client::Reason reason_ = client::Reason::none;

  mutable std::recursive_mutex publishing_;  // for the rest
  std::unique_ptr<Publisher> publisher_;
  std::optional<ledger::Entry> newest_;  // that has been told of
  ledger::Work tip_work_;                // of earlier runs too
  std::optional<ledger::Entry> stored_tip_;
  std::optional<LastNotice> record_;
  std::optional<ledger::Entry> earlier_;  // the best that earlier runs told of
  std::optional<ledger::Entry> newest_whole_;
  // Whole blocks above the tip. Each is published once a stored tip is or builds on it.
  std::multimap<ledger::Work, ledger::BlockPtr> ahead_;
};

}  // namespace tessera::notify
