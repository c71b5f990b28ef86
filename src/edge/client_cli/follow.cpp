#include "client_cli/follow.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "bridge/client_metrics.h"
#include "client_cli/block_file.h"
#include "client_cli/ordered/ordered_stream.h"
#include "client_cli/output.h"
#include "client_cli/signals.h"
#include "client_cli/status.h"
#include "client_cli/status_report.h"

namespace tessera::client_cli {
namespace {

// A reader that takes longer has stalled.
constexpr Duration kReaderPatience = 250ms;

class Printer : public client::Listener {
 public:
  Printer(const FollowOptions& options, const runner::Options& client)
      : options_(options), notifier_(options.notify, client.blocks) {
    if (!options.ordered) return;
    ordered_.emplace(client.state, options.from,
                     [this](const std::string& line) { output_->print(line); });
  }

  std::optional<ledger::Height> needs_from() const {
    return ordered_ ? ordered_->next() : std::nullopt;
  }
  // It must exist while the runner runs.
  void print_to(Output& output) {
    output_ = &output;
    if (ordered_) ordered_->resume();
  }
  void on_written(std::string_view line) {
    if (ordered_) ordered_->on_written(line);
  }
  bool print_all() {
    flush_ordered();
    return output_->is_written(kReaderPatience);
  }

  void on_settled(const ledger::Entry& top, ledger::Height start,
                  const transfer::RangeSet& gaps) override {
    if (ordered_) ordered_->on_settled(top, start, gaps, top.work >= most_work_);
  }

  void on_root(const ledger::Entry& /*root*/, const ledger::Entry& /*tip*/) override {
    flush_ordered();
  }

  void on_tip_announced(const ledger::Entry& entry) override {
    most_work_ = std::max(most_work_, entry.work);
    notifier_.on_tip_announced(entry);
    if (!options_.headers) return;
    print({{"event", "header"},
           {"hash", entry.hash.hex()},
           {"height", entry.height},
           {"work", entry.work.hex()},
           {"parent", entry.header.parent.hex()},
           {"header", to_hex(bytes_of(entry.header))}});
  }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override {
    notifier_.on_block(block, entry);
    if (!options_.block_events) return;
    print({{"event", "block"}, {"hash", entry.hash.hex()}, {"height", entry.height}});
  }

  void on_tip(const ledger::Entry& entry) override {
    tip_ = entry.hash;
    most_work_ = std::max(most_work_, entry.work);
    print({{"event", "tip"},
           {"hash", entry.hash.hex()},
           {"height", entry.height},
           {"work", entry.work.hex()}});
    notifier_.on_tip(entry);
  }

  void on_gap(ledger::Height first, ledger::Height last) override {
    if (!ordered_) print({{"event", "gap"}, {"from_height", first}, {"to_height", last}});
    log_line("no relay has the blocks of heights {} to {}; they are skipped", first, last);
  }

  void on_resumed(const ledger::Work& work) override { notifier_.on_resumed(work); }

  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    if (diagnosis.status == client::Status::fresh) flush_ordered();
    nlohmann::ordered_json line{{"event", "status"}};
    line.update(to_json(diagnosis));
    print(line);
    notifier_.on_diagnosis(diagnosis);
  }

  void on_roster(const wire::RosterPtr& roster) override {
    print({{"event", "roster"}, {"serial", roster->serial()}});
  }

  void on_status(client::Status status) override { notifier_.on_status(status); }

  void on_route(client::Route route) override {
    print({{"event", "route"}, {"via", to_string(route)}, {"hash", tip_hash()}});
    notifier_.on_route(route);
  }

  void on_trouble(const runner::Trouble& trouble) {
    nlohmann::ordered_json line{{"event", "trouble"}};
    line.update(to_json(trouble));
    line["ended"] = trouble.ended;
    line["hash"] = tip_hash();
    print(line);
    log_line("tessera-client: {}{}", trouble.ended ? "" : "warning: ", to_string(trouble));
    notifier_.on_trouble(trouble);
  }

  void on_neighbours(const std::vector<wire::Endpoint>& known) override {
    if (!options_.neighbour_events) return;
    std::vector<std::string> addresses(known.size());
    std::ranges::transform(known, addresses.begin(),
                           [](const auto& each) { return wire::to_string(each); });
    print({{"event", "neighbours"}, {"addresses", addresses}});
  }

  void on_announcement(const wire::Announcement& announcement) override {
    if (!options_.announcements) return;
    print({{"event", "announce"},
           {"relay", announcement.relay},
           {"hash", announcement.holdings.tip.header.hash().hex()},
           {"work", announcement.holdings.work.hex()},
           {"time_ms", announcement.time_ms},
           {"seq", announcement.seq}});
  }

 private:
  // Released readers may take it that each line but `status` has a hash.
  nlohmann::ordered_json tip_hash() const {
    return tip_ ? nlohmann::ordered_json(tip_->hex()) : nullptr;
  }
  void print(const nlohmann::ordered_json& line) { output_->print(line.dump()); }
  void flush_ordered() {
    if (ordered_) ordered_->flush();
  }

  const FollowOptions& options_;
  notify::Notifier notifier_;
  Output* output_ = nullptr;
  std::optional<ledger::Hash> tip_;
  ledger::Work most_work_;  // that has been held or announced
  std::optional<OrderedStream> ordered_;
};

monitor::Response page(std::string_view target, const runner::Snapshot& client) {
  return bridge::client_page(target, client.diagnosis, [&](monitor::Metrics& metrics) {
    bridge::write_client_metrics(client, client.height, metrics);
  });
}

}  // namespace

void follow(runner::Options options, const FollowOptions& follow) {
  std::vector<ledger::TxPtr> transactions;
  if (!follow.mempool.empty()) {
    transactions = read_transactions(follow.mempool);
    options.mempool_bytes = SIZE_MAX;  // Nothing is added later.
  }
  options.kept_heights = client::kWeekOfHeights;
  Printer printer(follow, options);
  options.from = printer.needs_from();
  options.listener_is_done = [&] { return printer.print_all(); };
  options.on_trouble = std::bind_front(&Printer::on_trouble, &printer);
  const std::filesystem::path state = options.state;
  runner::Runner runner(std::move(options), printer);
  const StatusSocket status(state,
                            [&](const auto& give) { give(status_report(runner.snapshot())); });
  std::optional<monitor::Server> pages;
  if (follow.metrics) {
    pages.emplace(*follow.metrics,
                  [&](const monitor::Request& request, const monitor::Reply& reply) {
                    reply(page(request.target, runner.snapshot()));
                  });
    wire::Endpoint address = *follow.metrics;
    address.port = pages->port();
    log_line("serving metrics on {}", to_string(address));
  }
  Output output([&] { runner.stop(); }, STDOUT_FILENO,
                std::bind_front(&Printer::on_written, &printer));
  printer.print_to(output);
  runner.add_transactions(std::move(transactions));
  const Signals signals(runner);
  {
    const std::shared_ptr<void> print_the_rest(nullptr, [&](void*) { output.is_written(1s); });
    runner.run();
  }
  output.throw_if_failed();
}

}  // namespace tessera::client_cli
