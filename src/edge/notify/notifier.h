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
  std::string on_risk;
};

// The tip on which a bridge's nodes give work to pool software.
struct NodesTip {
  ledger::Entry entry;  // Without its header. The work is zero unless it is known.
  ledger::BlockPtr block;
  bool is_unreadable = false;  // The node has not given the block.
  bool is_rejected = false;    // by the relays, or an ancestor is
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
  void on_risk(const client::Risk& risk) override;
  void on_route(client::Route route) override;
  void on_trouble(const runner::Trouble& trouble);
  void on_resumed(const ledger::Work& work) override;
  // An earlier run's tip, to be repeated until there is news, unless that run told of a later one.
  void set_stored_tip(const ledger::Entry& entry);
  // Whether on_tip_announced() would tell of it. A rival of the last block that was told of is news
  // until one of them is the tip, since that block may never come.
  bool is_news(const ledger::Entry& entry) const;

  // on_nodes_tip() will be called. Until then, nothing is told of that is below a node's tip which
  // an earlier run told of. The state directory must be this process's own.
  void follow_nodes();
  // These two may be called from any thread.
  //
  // Pool software is to ask for work again. The next on_nodes_tip() sends the notices.
  void owe_notices(bool hooks_too);
  // While this tip is as good as the relays', it is the one that is told of. Otherwise what is owed
  // repeats the relays' last, so a node that lags never brings a lower one. Returns whether a
  // notice needs the tip's block.
  bool on_nodes_tip(std::optional<NodesTip> tip);

 private:
  // A topic or a hook. It tells of no block twice in a row, unless that is owed.
  struct Outlet {
    const bool is_used;
    ledger::Hash last;
    bool is_owed = false;

    bool lacks(const ledger::Hash& block) const { return is_used && (is_owed || last != block); }
    bool takes(const ledger::Hash& block);
  };

  bool is_relays_news(const ledger::Entry& entry) const;
  bool is_outdone(const ledger::Entry& entry) const;
  const ledger::Entry* last_told() const;
  const ledger::Entry* nodes_best() const;
  bool nodes_lead() const;
  void repeat_last();
  void publish_bodies_up_to(const ledger::Entry& tip);
  void publish_hash(const ledger::Hash& block);
  void publish_header(const ledger::Entry& entry);
  void publish_body(const ledger::BlockPtr& block);
  void run_header_hook(const ledger::Entry& entry);
  void run_tip_hooks(const ledger::Entry& entry);
  Hook::Variables tip_variables(const std::optional<ledger::Entry>& tip) const;

  const std::filesystem::path blocks_;
  const std::filesystem::path state_;
  const wire::RosterPtr roster_;
  Hook on_header_;
  Hook on_tip_;
  Hook on_newest_tip_;
  Hook on_stale_;
  Hook on_route_;
  Hook on_trouble_;
  Hook on_risk_;
  // As the hook was last told. Nothing if that may have been by an earlier run.
  std::optional<client::Risk::Hold> hold_;
  client::Reason reason_ = client::Reason::none;

  mutable std::recursive_mutex publishing_;  // for the rest
  std::unique_ptr<Publisher> publisher_;
  Outlet hashes_;
  Outlet headers_;
  Outlet bodies_;
  Outlet header_hook_;
  Outlet tip_hooks_;
  ledger::BlockPtr last_body_;
  std::optional<NodesTip> nodes_;
  std::optional<LastNotice> nodes_record_;
  std::optional<ledger::Entry> nodes_earlier_;
  // The rest is of the relays' blocks. Entries are copies, since a new header tree may lack them.
  std::optional<ledger::Entry> tip_;     // Only the client's thread writes it.
  std::optional<ledger::Entry> newest_;  // that has been announced
  ledger::Work tip_work_;                // of earlier runs too
  std::optional<ledger::Entry> stored_tip_;
  std::optional<LastNotice> record_;
  std::optional<ledger::Entry> earlier_;  // the best that earlier runs told of
  std::optional<ledger::Entry> newest_whole_;
  // Whole blocks above the tip. Each is published once a stored tip is or builds on it.
  std::multimap<ledger::Work, ledger::BlockPtr> ahead_;
};

}  // namespace tessera::notify
