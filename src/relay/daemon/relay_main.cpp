// `tessera-relay`: runs a relay, and is its operator's tool.
#include <CLI/CLI.hpp>

#include "base/command_line.h"
#include "base/hangup.h"
#include "base/log.h"
#include "config/key_file.h"
#include "config/roster_diff.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "config/roster_servers.h"
#include "config/roster_signing.h"
#include "daemon/commands.h"
#include "daemon/drain.h"
#include "daemon/forget_verdicts.h"
#include "daemon/overview_commands.h"
#include "wire/statements.h"

namespace tessera::daemon {
namespace {

using config::RosterEditor;

constexpr auto kDefaultConfig = "/etc/tessera/relay.toml";

// Each command reads the few that it declares.
struct Arguments {
  std::string config = kDefaultConfig;
  std::string front_config = "/etc/tessera/front.toml";
  std::string file;
  std::string old_file;
  std::string chain = "tessera";
  unsigned id = 0;
  std::string pool;
  std::string key;
  std::string key_file;
  uint32_t quorum = 1;
  std::vector<std::string> addresses;
  std::vector<std::string> mesh_addresses;
  std::string block;
  SnapshotOrder snapshot{.depth = wire::kForkWindow};
  bool json = false;
  bool all = false;
  bool cancel = false;
  bool dry_run = false;
  bool yes = false;
  std::string since = "30d";
  std::string page;
  uint32_t node_prefixes = 1000;
  uint32_t wait_s = 0;
  int exit_code = EXIT_SUCCESS;

  wire::PublicKey public_key() const {
    if (const auto parsed = config::parse_public_key(key)) return *parsed;
    throw InputError("--key must be a public key as `tessera-relay keygen` prints it");
  }
  config::Member member() const {
    return pool.empty() ? config::Member(static_cast<wire::RelayId>(id)) : config::Member(pool);
  }
};

std::vector<wire::Endpoint> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<wire::Endpoint> addresses;
  for (const std::string& text : texts) {
    const std::optional<wire::Endpoint> address = wire::parse_endpoint(text);
    if (!address || address->port == 0) {
      throw InputError("{} is not an IP address and port, as 192.0.2.1:8400 or [2001:db8::1]:8400",
                       text);
    }
    addresses.push_back(*address);
  }
  return addresses;
}

CLI::App* add_relay_command(CLI::App& app, Arguments& args, const char* name, const char* help,
                            std::function<int()> action) {
  CLI::App* added = app.add_subcommand(name, help);
  added->add_option("--config", args.config, "The relay's settings")->capture_default_str();
  return added->callback([&args, action = std::move(action)] { args.exit_code = action(); });
}

void add_relay_commands(CLI::App& app, Arguments& args) {
  const auto command = std::bind_front(add_relay_command, std::ref(app), std::ref(args));
  command("run", "Run a relay in the foreground", [&] { return run_relay(args.config); });
  app.add_subcommand("front", "Run a further machine of a relay, with no signing key")
      ->callback([&] { args.exit_code = run_front(args.front_config); })
      ->add_option("--config", args.front_config, "The front's settings")
      ->capture_default_str();
  command("drain",
          "Send a relay's or a front's clients elsewhere, and wait until it can be stopped",
          [&] { return drain(args.config, args.cancel); })
      ->add_flag("--cancel", args.cancel, "Take clients again");
  command("check", "Check the settings, the roster and the keys",
          [&] { return check(args.config); });
  CLI::App* status = command("status", "Show a running relay's tip, peers, clients and drops", [&] {
    return show_status(args.config, args.json, args.all, std::chrono::seconds(args.wait_s));
  });
  status->add_flag("--json", args.json, "Print everything, as JSON");
  status->add_flag("--all", args.all, "Show every relay, with its port's load");
  status->add_option("--wait", args.wait_s, "First wait this many seconds for it to get ready");
  command("reload", "Make a running relay read its roster and keys again",
          [&] { return reload(args.config); });
  command("forget-verdicts",
          "Delete a stopped relay's blocks and notes, after its validating node has judged wrongly",
          [&] { return forget_verdicts(args.config, args.yes); })
      ->add_flag("--yes", args.yes, "Do delete them");

  CLI::App* snapshot =
      command("snapshot", "Make a running relay write a coin snapshot for new relays", [&] {
        args.snapshot.block = ledger::Hash::from_hex(args.block);
        if (!args.block.empty() && !args.snapshot.block) {
          throw InputError("--block must be 64 hexadecimal digits, not {}", args.block);
        }
        return make_snapshot(args.config, args.snapshot);
      });
  CLI::Option* depth = snapshot->add_option("--depth", args.snapshot.depth, "Blocks below the tip");
  snapshot->add_option("--block", args.block, "At this block")
      ->excludes(depth->capture_default_str());
  snapshot->add_flag("--update-roster", args.snapshot.update_roster, "Name it in the roster file");
}

void add_overview_commands(CLI::App& app, Arguments& args) {
  const auto command = [&](const char* name, const char* help, auto action) {
    CLI::App* added = add_relay_command(
        app, args, name, help, [&args, action] { return action(Looking{args.config, args.json}); });
    added->add_flag("--json", args.json, "Print everything, as JSON");
    return added;
  };
  const auto with_since = [&](CLI::App* added) {
    added->add_option("--since", args.since, "How far back, as 15m, 12h or 7d")
        ->capture_default_str();
    return added;
  };
  with_since(command(
      "incidents", "Show who has lost the relays, in the whole network",
      [&](const Looking& looking) { return show_incidents(looking, parse_since(args.since)); }));
  command("paths", "Show which of the relays' addresses the clients reach, and where each is lost",
          show_paths);
  command("block", "Show how a block reached the relays and the clients",
          [&](const Looking& looking) { return show_block(looking, args.block); })
      ->add_option("HASH", args.block)
      ->required();
  with_since(command("report", "Show how well the deadlines were met, and the incidents",
                     [&](const Looking& looking) {
                       return show_report(looking, parse_since(args.since), args.page);
                     }))
      ->add_option("--html", args.page, "Also draw it as a page, in this file");
  add_relay_command(app, args, "watchlist", "Print the prefixes to watch, for BGPalerter",
                    [&] { return show_watchlist(args.config, args.node_prefixes); })
      ->add_option("--node-prefixes", args.node_prefixes,
                   "How many, besides the relays' and the pools'")
      ->capture_default_str();
}

void add_key_commands(CLI::App& app, Arguments& args) {
  const auto print = [](const wire::SecretKey& key) {
    fmt::print("{}\n", config::to_text(key.public_key()));
  };
  app.add_subcommand("keygen",
                     "Write a new secret key for a relay, a pool or a signer; print its public key")
      ->callback([&args, print] { print(config::create_key(args.file)); })
      ->add_option("FILE", args.file)
      ->required();
  app.add_subcommand("pubkey", "Print the public key of a secret key")
      ->callback([&args, print] { print(config::load_key(args.file)); })
      ->add_option("FILE", args.file)
      ->required();
}

CLI::App* add_roster_command(CLI::App& roster, Arguments& args, const char* name, const char* help,
                             std::function<void()> action) {
  CLI::App* added = roster.add_subcommand(name, help)->callback(std::move(action));
  added->add_option("--roster", args.file, "The roster file")->required();
  return added;
}

CLI::App* add_key_option(Arguments& args, CLI::App* command) {
  command->add_option("--key", args.key, "A public key")->required();
  return command;
}

void warn_of_old_key(const RosterEditor& editor) {
  if (editor.roster().signers.keys.empty())
    log_line(
        "The roster names no signers, so each client trusts the old key until you give it this "
        "file.");
}

void add_member_commands(CLI::App& roster, Arguments& args) {
  const auto command = std::bind_front(add_roster_command, std::ref(roster), std::ref(args));
  const auto with_key = std::bind_front(add_key_option, std::ref(args));
  const auto relay_option = [&](CLI::App* added) {
    return added->add_option("--relay", args.id, "The relay's id")
        ->check(CLI::Range(size_t{0}, wire::kMaxRelays - 1));
  };
  const auto pool_option = [&](CLI::App* added) {
    return added->add_option("--pool", args.pool, "The pool's name")
        ->check([](const std::string& name) { return name.empty() ? "must not be empty" : ""; });
  };
  const auto address_options = [&](CLI::App* added, bool required) {
    added->add_option("--address", args.addresses, "IP:PORT for clients; repeatable")
        ->required(required);
    added->add_option("--mesh-address", args.mesh_addresses, "IP:PORT for relays; repeatable")
        ->required(required);
  };
  const auto with_member = [&](CLI::App* added) {
    CLI::App* either = added->add_option_group("Whose")->require_option(1);
    relay_option(either);
    pool_option(either);
  };

  command("new", "Start an empty roster",
          [&] {
            if (std::filesystem::exists(args.file))
              throw InputError("{} exists already", args.file);
            config::save_roster(args.file, {*ledger::ChainParams::preset(args.chain)});
          })
      ->add_option("--chain", args.chain)
      ->check(CLI::IsMember({"tessera", "regtest"}))
      ->capture_default_str();

  CLI::App* add_relay = with_key(command("add-relay", "Add a relay", [&] {
    RosterEditor(args.file).add({static_cast<wire::RelayId>(args.id),
                                 {args.public_key()},
                                 parse_addresses(args.addresses),
                                 parse_addresses(args.mesh_addresses)});
  }));
  relay_option(add_relay)->required();
  address_options(add_relay, true);

  pool_option(with_key(command("add-pool", "Add a pool", [&] {
    RosterEditor(args.file).add(wire::RosterPool{args.pool, {args.public_key()}});
  })))->required();
  with_member(command("remove", "Remove a relay or a pool", [&] {
    RosterEditor editor(args.file);
    editor.remove(args.member());
    if (args.pool.empty()) warn_of_old_key(editor);
  }));
  with_member(
      with_key(command("next-key", "List the key that a relay or a pool will change to", [&] {
        RosterEditor(args.file).set_next_key(args.member(), args.public_key());
      })));
  with_member(command("promote", "Make the next key the only one", [&] {
    RosterEditor editor(args.file);
    editor.promote(args.member());
    if (args.pool.empty()) warn_of_old_key(editor);
  }));

  CLI::App* move = command("move", "Give a relay other addresses", [&] {
    RosterEditor(args.file).move(static_cast<wire::RelayId>(args.id),
                                 parse_addresses(args.addresses),
                                 parse_addresses(args.mesh_addresses));
  });
  relay_option(move)->required();
  address_options(move->add_option_group("To")->require_option(1, 2), false);
}

void print_changes(const std::vector<std::string>& changes) {
  for (const std::string& change : changes) fmt::print("{}\n", change);
  if (changes.empty()) fmt::print("Nothing changes.\n");
  std::fflush(stdout);
}

void add_signing_commands(CLI::App& roster, Arguments& args) {
  const auto command = std::bind_front(add_roster_command, std::ref(roster), std::ref(args));
  const auto signer_command = [&](const char* name, const char* help, auto change) {
    add_key_option(args, command(name, help, [&args, change] {
                     RosterEditor editor(args.file);
                     (editor.*change)(args.public_key());
                     const auto& [keys, quorum] = editor.roster().signers;
                     fmt::print("The quorum is {} of {}.\n", quorum, keys.size());
                   }));
  };
  signer_command("add-signer", "Name a key that may sign later rosters", &RosterEditor::add_signer);
  signer_command("remove-signer", "Remove such a key", &RosterEditor::remove_signer);
  command("quorum", "Say how many signers must sign later rosters",
          [&] { RosterEditor(args.file).set_quorum(args.quorum); })
      ->add_option("--signers", args.quorum, "How many")
      ->required();
  CLI::App* diff =
      roster.add_subcommand("diff", "Show what one roster file changes against another")
          ->callback([&] {
            print_changes(config::roster_changes(config::load_roster_file(args.old_file),
                                                 config::load_roster_file(args.file)));
          });
  diff->add_option("OLD", args.old_file)->required();
  diff->add_option("NEW", args.file)->required();
  CLI::App* sign = command(
      "sign", "Show what has changed and sign it, so that relays and clients hand it on", [&] {
        RosterEditor editor(args.file);
        const wire::SecretKey key = config::load_key(args.key_file);
        print_changes(editor.unsigned_changes());
        if (!args.dry_run) editor.sign(key);
        fmt::print("{}\n", config::signing_state(editor.roster()));
      });
  sign->add_option("--key-file", args.key_file, "A signer's secret key")->required();
  sign->add_flag("--dry-run", args.dry_run, "Only show it");
  command("unsigned", "Print the roster without signers and editions, to start again", [&] {
    const auto [listed, servers] = config::load_roster_file(args.file);
    fmt::print("{}", config::to_text(config::without_signing(*listed), servers));
  });
  add_relay_command(roster, args, "export", "Print the roster that a running relay has in force",
                    [&] { return export_roster(args.config); });
}

[[gnu::used, gnu::section(".preinit_array")]] void (*const kAtStart)() = [] { hold_hangup(true); };

int run(int argc, char** argv) {
  Arguments args;
  CLI::App app("A Tessera block relay.", "tessera-relay");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.require_subcommand(1);
  add_relay_commands(app, args);
  add_overview_commands(app, args);
  add_key_commands(app, args);
  CLI::App& roster =
      *app.add_subcommand("roster", "Build or change a roster file")->require_subcommand(1);
  add_member_commands(roster, args);
  add_signing_commands(roster, args);
  app.parse_complete_callback(
      [&] { hold_hangup(app.got_subcommand("run") || app.got_subcommand("front")); });
  if (const auto exit_code = parse_command_line(app, argc, argv)) return *exit_code;
  return args.exit_code;
}

}  // namespace
}  // namespace tessera::daemon

int main(int argc, char** argv) {
  return tessera::run_program("tessera-relay", [&] { return tessera::daemon::run(argc, argv); });
}
