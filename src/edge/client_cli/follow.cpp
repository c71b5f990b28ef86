#include "client_cli/follow.h"

#include "base/log.h"
#include "bridge/client_metrics.h"
#include "client_cli/api/api.h"
#include "client_cli/block_file.h"
#include "client_cli/ordered/ordered_stream.h"
#include "client_cli/ordered/readers_risk.h"
#include "client_cli/output.h"
#include "client_cli/signals.h"
#include "client_cli/status.h"
#include "client_cli/status_report.h"

namespace tessera::client_cli {
namespace {

// A reader that takes longer has stalled.
constexpr Duration kReaderPatience = 250ms;

class Printer : public EventLines {
 public:
  Printer(const FollowOptions& options, const runner::Options& client)
      : EventLines(options.more), options_(options), notifier_(options.notify, client) {}

  // It must exist while the runner runs.
  void print_to(Output& output, const runner::Runner& runner) {
    output_ = &output;
    runner_ = &runner;
  }
  void print_text(const std::string& line) {
    output_->print(line, [this] { return runner_->is_stopping(); });
  }
  // Of the ordered stream.
  void print_step(const std::string& line) {
    const ConnectedChain::Step step = step_of(line);
    print_risk(reader_.before(step));
    print_text(line);
    print_risk(reader_.after(step));
  }
  ReadersRisk& reader() { return reader_; }
  bool is_done() const { return output_->is_written(kReaderPatience); }

  void on_tip_announced(const ledger::Entry& entry) override {
    notifier_.on_tip_announced(entry);
    EventLines::on_tip_announced(entry);
  }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override {
    notifier_.on_block(block, entry);
    EventLines::on_block(block, entry);
  }

  void on_tip(const ledger::Entry& entry) override {
    // A reader may have the last run's safe height, and this tip need not be of that chain.
    const std::optional<ledger::Hash> last = std::exchange(tip_, entry.hash);
    if (!options_.ordered && !has_risk_ && last && last != entry.header.parent)
      EventLines::on_risk({});
    EventLines::on_tip(entry);
    notifier_.on_tip(entry);
  }

  void on_gap(ledger::Height first, ledger::Height last) override {
    if (!options_.ordered) EventLines::on_gap(first, last);
    log_line("no relay supplies the blocks of heights {} to {}; they are skipped", first, last);
  }

  void on_resumed(const ledger::Work& work) override { notifier_.on_resumed(work); }

  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    EventLines::on_diagnosis(diagnosis);
    notifier_.on_diagnosis(diagnosis);
  }

  void on_risk(const client::Risk& risk) override {
    has_risk_ = true;
    reader_.on_risk(risk);
    options_.ordered ? print_risk(reader_.news()) : EventLines::on_risk(risk);
    notifier_.on_risk(risk);
  }

  void on_status(client::Status status) override { notifier_.on_status(status); }

  void on_route(client::Route route) override {
    EventLines::on_route(route);
    notifier_.on_route(route);
  }

  void on_trouble(const runner::Trouble& trouble) override {
    EventLines::on_trouble(trouble);
    log_line("tessera-client: {}{}", trouble.ended ? "" : "warning: ", to_string(trouble));
    notifier_.on_trouble(trouble);
  }

 private:
  void print(const Line& line) override { print_text(line.dump()); }
  void print_risk(const std::optional<client::Risk>& risk) {
    if (risk) EventLines::on_risk(*risk);
  }

  const FollowOptions& options_;
  notify::Notifier notifier_;
  ReadersRisk reader_;
  std::optional<ledger::Hash> tip_;
  bool has_risk_ = false;
  Output* output_ = nullptr;
  const runner::Runner* runner_ = nullptr;
};

monitor::Response page(std::string_view target, const runner::Snapshot& client) {
  return bridge::client_page(target, client.diagnosis, [&](monitor::Metrics& metrics) {
    bridge::write_client_metrics(client, metrics);
  });
}

}  // namespace

void follow(runner::Options options, const FollowOptions& follow) {
  mend_end_of_file(STDOUT_FILENO);
  std::vector<ledger::TxPtr> transactions;
  if (!follow.mempool.empty()) {
    transactions = read_transactions(follow.mempool);
    options.mempool_bytes = SIZE_MAX;  // Nothing is added later.
  }
  options.kept_heights = client::kWeekOfHeights;
  Printer printer(follow, options);
  runner::Runner* running = nullptr;
  std::optional<OrderedStream> ordered;
  if (follow.ordered) {
    options.keeper = &ordered.emplace(
        OrderedStream::Options{.state = options.state,
                               .blocks = options.blocks,
                               .place = follow.place,
                               .prints_to_a_file = is_file(STDOUT_FILENO),
                               .output = STDOUT_FILENO,
                               .print = std::bind_front(&Printer::print_step, &printer),
                               .fetch = [&](const ledger::Hash& block) { running->fetch(block); },
                               .reach_back = [&] { running->reach_back(); }});
  }
  options.listener_is_done = [&] { return printer.is_done(); };
  options.sync_listener = [&] { ordered ? ordered->sync_output() : sync_if_file(STDOUT_FILENO); };
  options.on_trouble = std::bind_front(&Printer::on_trouble, &printer);
  const std::filesystem::path state = options.state;
  const Api::Options served{
      .address = follow.api.value_or(wire::Endpoint{}),
      .more = follow.more,
      .blocks = options.blocks,
      .witness_time = options.roster->chain.witness_time,
      .report = [&](const auto& give) { give(status_report(running->snapshot())); }};
  runner::Runner runner(std::move(options), printer);
  running = &runner;
  const StatusSocket status(state, served.report);
  std::optional<Api> api;
  if (follow.api) api.emplace(runner, served);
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
                [&](std::string_view line) {
                  if (ordered) ordered->on_written(line);
                });
  printer.print_to(output, runner);
  if (ordered) {
    ordered->resume();
    const auto [top, height] = ordered->readers_top();
    printer.reader().meets(top, height);
  }
  runner.add_transactions(std::move(transactions));
  const Signals signals(runner);
  const auto print_the_rest = [&] {
    const bool is_written = output.is_written(1s);
    if (!ordered || (!is_written && is_file(STDOUT_FILENO))) return;
    const bool is_taken = output.is_taken(kReaderPatience);
    if (output.has_lost_reader()) return ordered->on_reader_gone();
    if (is_taken) ordered->on_all_taken();
  };
  try {
    runner.run();
  } catch (...) {
    print_the_rest();
    throw;
  }
  print_the_rest();
  output.throw_if_failed();
}

}  // namespace tessera::client_cli
