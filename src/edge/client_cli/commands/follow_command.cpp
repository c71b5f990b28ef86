// The flags of `tessera-client follow`.
#include "base/error.h"
#include "client_cli/commands/addresses.h"
#include "client_cli/commands/command.h"
#include "client_cli/follow.h"

namespace tessera::client_cli {
namespace {

// A day of 30 s blocks.
constexpr uint32_t kDefaultHistory = 2880;

class FollowCommand : public ClientCommand {
 public:
  explicit FollowCommand(CLI::App& app)
      : ClientCommand(app, "follow", "Follow the chain, and print events as JSON lines") {
    common_.add_following_to(flags_);
    flags_.add_flag("--neighbour-events", follow_.more.neighbours,
                    "Also print the neighbours that it knows, when they change");
    flags_.add_option("--blocks", blocks_, "Write each block to DIR/HASH.raw")->type_name("DIR");
    flags_
        .add_option("--history", history_,
                    "On a first start, also fetch N blocks below the tip (default: 2880 with "
                    "--blocks, else 0)")
        ->type_name("N");
    flags_.add_flag("--announcements", follow_.more.announcements, "Also print each announcement");
    flags_.add_flag("--block-events", follow_.more.blocks,
                    "Also print each block, side blocks included");
    flags_
        .add_option("--mempool", follow_.mempool, "Known transactions, in hexadecimal, one a line")
        ->type_name("FILE");
    flags_.add_flag("--headers", follow_.more.headers,
                    "Also print each new tip's header, before its body has come");
    flags_.add_flag("--ordered", follow_.ordered,
                    "Also print `connect` and `disconnect` for each block, in the chain's order");
    flags_
        .add_option("--from", follow_.place.from,
                    "Begin at this height, unless the stream in --state was given it last")
        ->type_name("N")
        ->check(CLI::Range(0, INT32_MAX).description(""))
        ->needs("--ordered");
    flags_.add_option("--after", after_, "Go on from this block, which is the reader's top one")
        ->type_name("HASH")
        ->needs("--ordered");
    flags_.add_option("--metrics", metrics_, "Serve /metrics and /ready here")->type_name("ADDR");
    add_notify_flags(flags_, follow_.notify);
  }

  bool reloads() const override { return true; }

  int run() override {
    runner::Options options = common_.load();
    options.blocks = blocks_;
    options.history = history_.value_or(blocks_.empty() ? 0 : kDefaultHistory);
    if (metrics_) follow_.metrics = tcp_address("--metrics", *metrics_);
    follow_.api = common_.api();
    if (after_) follow_.place.after = ledger::Hash::from_hex(*after_);
    if (after_ && !follow_.place.after)
      throw InputError("--after needs a block's hash, of 64 hexadecimal digits, and not \"{}\"",
                       *after_);
    require_off_hidden_lines(options, "--metrics", follow_.metrics);
    require_off_hidden_lines(options, "--api", follow_.api);
    require_off_hidden_lines(options, follow_.notify);
    follow(std::move(options), follow_);
    return 0;
  }

 private:
  std::string blocks_;
  std::optional<uint32_t> history_;
  std::optional<std::string> metrics_;
  std::optional<std::string> after_;
  FollowOptions follow_;
};

}  // namespace

std::unique_ptr<Command> follow_command(CLI::App& program) {
  return std::make_unique<FollowCommand>(program);
}

}  // namespace tessera::client_cli
