#include "client_cli/api/api.h"

#include <boost/algorithm/string/replace.hpp>
#include <latch>

#include "base/log.h"
#include "client_cli/api/block_desk.h"
#include "client_cli/api/event_feed.h"

namespace tessera::client_cli {
namespace {

constexpr Duration kTick = 100ms;
constexpr std::string_view kBlockPages = "/block/";
constexpr std::string_view kAfter = "after=";

// Each reader may have a second connection, and fetch a block on it: 128 of 4 MB fit at once.
monitor::ServerLimits limits() {
  return {.reply_within = kPatience + 2s,
          .connections = 2 * EventFeed::kMostReaders + 32,
          .answer_bytes = size_t{512} << 20,
          .refuses_names = true};
}

monitor::Response no_hash(std::string_view what, std::string_view text) {
  return {400, fmt::format("{} must be a block's hash, of 64 hexadecimal digits, and not {:?}.\n",
                           what, text)};
}

}  // namespace

class Api::Impl final : public EventLines {
 public:
  Impl(runner::Runner& runner, Options options)
      : EventLines(options.more),
        runner_(runner),
        report_(std::move(options.report)),
        feed_({std::bind_front(&Impl::find_path_for, this), wall_now}),
        blocks_(runner, std::move(options.blocks), options.witness_time,
                [this](std::function<void()> task) { server_.post(std::move(task)); }),
        server_(options.address, std::bind_front(&Impl::handle, this), limits()) {
    is_built_.count_down();
    runner.set_observer(*this);
    server_.post([this] { tick(); });
    options.address.port = server_.port();
    log_line("serving the API on {}", to_string(options.address));
  }
  ~Impl() override {
    server_.stop();
    blocks_.close();
  }

 private:
  // These are called where the runner's listener is.
  void on_tip(const ledger::Entry& entry) override {
    server_.post([this, tip = ConnectedChain::Link{entry.hash, entry.header.parent, entry.height}] {
      feed_.add_tip(tip);
    });
    EventLines::on_tip(entry);
  }

  void on_block(const ledger::BlockPtr& block, const ledger::Entry& entry) override {
    server_.post([this, block] { blocks_.on_block(block); });
    EventLines::on_block(block, entry);
  }

  void on_unavailable(const ledger::Entry& entry) override {
    server_.post([this, block = entry.hash] { blocks_.on_unavailable(block); });
  }

  void on_diagnosis(const client::Diagnosis& diagnosis) override {
    server_.post([this, is_fresh = diagnosis.status == client::Status::fresh] {
      fresh_since_ = is_fresh ? std::min(fresh_since_, monotonic_now()) : kNever;
    });
    EventLines::on_diagnosis(diagnosis);
  }

  void on_risk(const client::Risk& risk) override {
    server_.post([this, risk] { feed_.add_risk(risk); });
  }

  void on_trouble(const runner::Trouble& trouble) override {
    trouble_ = fmt::format("trouble {} {}", to_string(trouble.kind), trouble.subject);
    EventLines::on_trouble(trouble);
  }

  void print(const Line& line) override {
    const std::string kind = line.at("event");
    const bool stands = kind != "block" && kind != "header" && kind != "announce" && kind != "gap";
    // By their names, a new reader gets the tip first.
    const std::string name = kind == "tip" ? "" : kind == "trouble" ? trouble_ : kind;
    server_.post([this, name, stands, ended = line.value("ended", false),
                  text = line.dump(-1, ' ', false, Line::error_handler_t::replace)] {
      const std::string shown = name.starts_with("trouble") ? without_hidden(text) : text;
      if (stands) feed_.set_standing(name, ended ? std::nullopt : std::optional(shown));
      feed_.add_line(shown);
    });
  }

  // Anyone may read these pages, so a hidden address goes by its place among the flags.
  std::string without_hidden(std::string text) const {
    for (size_t number = 1; const runner::Snapshot::Hidden& hidden : runner_.snapshot().hidden)
      boost::replace_all(text, to_string(hidden.address), fmt::format("hidden-{}", number++));
    return text;
  }

  void give_status(monitor::Reply reply) const {
    answer_with_status(report_, [this, reply = std::move(reply)](monitor::Response page) {
      page.body = without_hidden(std::move(page.body));
      reply(std::move(page));
    });
  }

  void find_path_for(uint64_t reader, const ledger::Hash& from, const ledger::Hash& to) {
    runner_.locate(from, [=, this](const ledger::HeaderTree& headers, const auto& readers) {
      server_.post(
          [this, reader, path = find_path(headers, readers, to)] { feed_.on_path(reader, path); });
    });
  }

  void tick() {
    const Instant now = monotonic_now();
    const Duration fresh_for = now - std::min(now, fresh_since_);
    server_.post([this] { tick(); }, kTick);
    feed_.advance(fresh_for, now);
    blocks_.advance(fresh_for, now);
  }

  void handle(const monitor::Request& request, monitor::Reply reply) {
    is_built_.wait();
    if (request.method != "GET") return reply({405, "Only GET is served here.\n"});
    if (request.target == "/events") return add_reader(request, std::move(reply));
    if (request.target == "/status") return give_status(std::move(reply));
    if (!request.target.starts_with(kBlockPages))
      return reply({404, "There are /events?after=HASH, /block/HASH and /status.\n"});
    const std::string text = request.target.substr(kBlockPages.size());
    const auto block = ledger::Hash::from_hex(text);
    if (!block) return reply(no_hash("What follows /block/", text));
    blocks_.ask(*block, std::move(reply), monotonic_now());
  }

  // A reader that reconnects by itself repeats its first address, so the header counts.
  void add_reader(const monitor::Request& request, monitor::Reply reply) {
    if (!request.query.empty() && !request.query.starts_with(kAfter))
      return reply({400, fmt::format("/events takes after=HASH, and not {:?}.\n", request.query)});
    const bool resumes = !request.last_event_id.empty();
    std::optional<ledger::Hash> after;
    if (resumes || !request.query.empty()) {
      const std::string text =
          resumes ? request.last_event_id : request.query.substr(kAfter.size());
      after = ledger::Hash::from_hex(text);
      if (!after) return reply(no_hash(resumes ? "Last-Event-ID" : "`after`", text));
    }
    feed_.add_reader(after, std::move(reply), monotonic_now());
  }

  runner::Runner& runner_;
  const StatusSocket::Reporter report_;
  std::string trouble_;  // the name of the one that is being printed
  Instant fresh_since_ = kNever;
  EventFeed feed_;
  BlockDesk blocks_;
  std::latch is_built_{1};
  monitor::Server server_;
};

Api::Api(runner::Runner& runner, Options options)
    : impl_(std::make_unique<Impl>(runner, std::move(options))) {}
Api::~Api() = default;

}  // namespace tessera::client_cli
