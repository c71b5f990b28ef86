#include "e2e/network.h"

#include <deque>

#include "config/key_file.h"

namespace tessera::e2e {

namespace fs = std::filesystem;

Command operator+(Command first, const Command& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string first_line(const std::string& text) { return text.substr(0, text.find('\n')); }

void replace_in(const fs::path& file, std::string_view old_text, std::string_view new_text) {
  std::string text = read_text(file);
  text.replace(text.find(old_text), old_text.size(), new_text);
  write_file(file, bytes_of_text(text));
}

Follower::Follower(const fs::path& roster, const Command& more)
    : process_(Command{"tessera-client", "follow", "--roster", roster, "--blocks", blocks_ / "",
                       "--announcements"} +
               more) {}

// NOLINTNEXTLINE(bugprone-exception-escape): a malformed line may end the test.
Follower::~Follower() {
  const auto work_of = [](const Json& event) {
    return ledger::Work::from_hex(event.at("work").get<std::string>()).value_or(ledger::Work{});
  };
  ledger::Work tip;
  for (const Json& event : process_.events("tip")) {
    EXPECT_LT(std::exchange(tip, work_of(event)), work_of(event)) << event;
  }
  // Announcements are ordered as signed, since the network may swap two.
  std::vector<Json> announcements = process_.events("announce");
  std::ranges::stable_sort(announcements, {}, [](const Json& e) { return e.value("time_ms", 0L); });
  std::map<int, ledger::Work> announced;
  for (const Json& event : announcements) {
    EXPECT_LE(std::exchange(announced[event.at("relay")], work_of(event)), work_of(event)) << event;
  }
}

testing::AssertionResult Follower::reaches(const miner::Mined& block) const {
  const bool reached = eventually([&] {
    const std::vector<Json> tips = process_.events("tip");
    return !tips.empty() && tips.back().at("hash") == block.hash.hex();
  });
  if (!reached) return testing::AssertionFailure() << "no tip at height " << block.height;
  const Json tip = process_.events("tip").back();
  if (tip.at("height") != block.height || tip.at("work") != block.work.hex()) {
    return testing::AssertionFailure() << "wrong height or work in " << tip;
  }
  return testing::AssertionResult(read_file(blocks_ / (block.hash.hex() + ".raw")) == block.bytes)
         << "comparing the bytes";
}

bool Follower::becomes(std::string_view state) const {
  return eventually([&] {
    const std::vector<Json> states = process_.events("status");
    return !states.empty() && states.back().at("state") == state;
  });
}

bool Follower::hears_from(size_t relay, const ledger::Hash& tip) const {
  return eventually([&] {
    return std::ranges::any_of(process_.events("announce"), [&](const Json& event) {
      return event.at("relay") == relay && event.at("hash") == tip.hex();
    });
  });
}

bool Follower::has_heard_of(const ledger::Hash& block) const {
  return process_.out().find(block.hex()) != std::string::npos ||
         fs::exists(blocks_ / (block.hex() + ".raw"));
}

void Network::create(size_t relays, const std::string& settings, const ledger::ChainParams& chain) {
  const deployment::RelaySpec relay{.settings =
                                        "validation_threads = 2\nserving_threads = 1\n" + settings};
  files_ = deployment::create_deployment(files_.dir, {chain, std::vector(relays, relay)});
  miner_.emplace(chain, miner::Options{.block_bytes = 100'000});
}

void Network::bring_up(size_t relays, const std::string& settings,
                       const ledger::ChainParams& chain) {
  create(relays, settings, chain);
  for (size_t relay = 0; relay < relays; ++relay) start(relay);
  for (size_t relay = 0; relay < relays; ++relay) ASSERT_TRUE(becomes_ready(relay));
  submit_prefix();
}

Command Network::prepare_relay(size_t relay) {
  const deployment::Deployment spare =
      deployment::create_deployment(scratch_ / "spare", {.relays = {{}}});
  fs::rename(spare.relay_dir(0), files_.relay_dir(relay));
  fs::remove_all(spare.dir);
  replace_in(files_.relay_file(relay), "id = 0", fmt::format("id = {}", relay));
  const wire::RosterRelay& entry = spare.roster->relays.front();
  return {"--relay",        std::to_string(relay),
          "--key",          config::to_text(entry.keys.current),
          "--address",      to_string(entry.addresses.front()),
          "--mesh-address", to_string(entry.mesh_addresses.front())};
}

void Network::start(size_t relay) {
  relays_.erase(relay);
  relays_.try_emplace(relay, Command{"tessera-relay", "run", "--config", files_.relay_file(relay)});
}

void Network::crash(size_t relay) {
  relays_.at(relay).kill_group();
  EXPECT_EQ(operate("status", relay).code, 3);
}

Finished Network::operate(const std::string& verb, size_t relay, const Command& more) const {
  return run(Command{"tessera-relay", verb, "--config", files_.relay_file(relay)} + more);
}

Finished Network::edit_roster(const std::string& verb, const Command& more) const {
  return run(Command{"tessera-relay", "roster", verb, "--roster", files_.roster_file()} + more);
}

void Network::reload_all() const {
  for (const auto& [relay, process] : relays_) {
    EXPECT_THAT(operate("reload", relay), Exits(0, "Reloaded"));
  }
}

Json Network::status(size_t relay) const {
  const Finished finished = operate("status", relay, {"--json"});
  return finished.out.empty() ? Json::object() : Json::parse(finished.out);
}

bool Network::becomes_ready(size_t relay) const {
  return eventually([&] { return operate("status", relay).code == 0; });
}

bool Network::advertises(size_t relay, const ledger::Hash& tip) const {
  return eventually([&] {
    Json now = status(relay);
    return now["advertising"] == true && now["tip"]["hash"] == tip.hex();
  });
}

std::string Network::block_file(ByteView block) {
  const fs::path file = scratch_ / fmt::format("block-{}.raw", block_files_++);
  write_file(file, block);
  return file;
}

Finished Network::submit(const std::vector<ByteView>& blocks, const Command& more) {
  Command command = Command{"tessera-client", "submit", "--roster", files_.roster_file()} + more;
  for (const ByteView block : blocks) command.push_back(block_file(block));
  return run(command);
}

void Network::submit_prefix() {
  std::vector<ByteView> blocks;
  for (const ledger::BlockPtr& block : miner_->prefix()) blocks.push_back(block->bytes());
  ASSERT_THAT(submit(blocks), Succeeds());
}

miner::Mined Network::extend(size_t count, size_t bytes, const Command& more) {
  std::deque<miner::Mined> mined;
  std::vector<ByteView> blocks;
  while (blocks.size() < count)
    blocks.emplace_back(mined.emplace_back(miner_->mine({.bytes = bytes})).bytes);
  EXPECT_THAT(submit(blocks, more), Succeeds());
  return last_extended_ = mined.back();
}

bool Network::have_pruned(const std::vector<size_t>& relays) const {
  return std::ranges::all_of(relays, [&](size_t relay) {
    if (!advertises(relay, miner_->tip())) return false;
    const Json now = status(relay);
    return now["tip"]["height"].get<int>() - now["store"]["lowest_block"].get<int>() < 249;
  });
}

void Network::extend_until_pruned(const std::vector<size_t>& relays) {
  for (int round = 0; !have_pruned(relays); ++round) {
    ASSERT_LT(round, 20);
    extend(20, 1000);
  }
}

void Network::restart_pruned(const std::vector<size_t>& relays) {
  // A crash may come before the last pruning has reached the disk.
  for (int round = 0; round == 0 || !have_pruned(relays); ++round) {
    ASSERT_LT(round, 5);
    ASSERT_NO_FATAL_FAILURE(extend_until_pruned(relays));
    for (const size_t relay : relays) {
      crash(relay);
      start(relay);
    }
  }
}

}  // namespace tessera::e2e
