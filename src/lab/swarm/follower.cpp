#include "swarm/follower.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <ext/stdio_filebuf.h>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/roster_file.h"
#include "runner/state.h"
#include "swarm/ports.h"
#include "swarm/worker.h"

namespace tessera::swarm {
namespace {

std::filesystem::path folder_of(const Commons& commons, ClientId id) {
  return commons.setup.directory / fmt::format("client-{}", id);
}

// The process binds 127.0.0.1 for its first address, 127.0.0.2 for its second, and so on.
std::string loopback(size_t local) { return fmt::format("127.0.0.{}", local + 1); }

client::Status status_named(const std::string& name) {
  for (const auto status :
       {client::Status::fresh, client::Status::isolated, client::Status::stale}) {
    if (to_string(status) == name) return status;
  }
  throw InputError("a client printed the unknown state {}", name);
}

std::optional<Record> read_record(const nlohmann::json& line, ClientId id) {
  using Kind = Record::Kind;
  const std::string event = line.at("event");
  if (event == "status") {
    return Record{.kind = Kind::status, .client = id, .status = status_named(line.at("state"))};
  }
  if (event != "block" && event != "tip" && event != "announce") return std::nullopt;
  Record record{.kind = Kind::have, .client = id};
  record.block = ledger::Hash::from_hex(line.at("hash").get<std::string>()).value();
  if (event == "block") return record;
  record.kind = Kind::tip;
  record.work = ledger::Work::from_hex(line.at("work").get<std::string>()).value();
  if (event == "tip") return record;
  record.kind = Kind::announce;
  record.relay = line.at("relay");
  record.time_ms = line.at("time_ms");
  record.seq = line.at("seq");
  return record;
}

// The process gets a group of its own, so that Ctrl-C reaches only its owner.
pid_t spawn(std::vector<std::string> command, Descriptor output,
            const std::filesystem::path& errors) {
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDERR_FILENO, errors.c_str(),
                                   O_WRONLY | O_CREAT | O_TRUNC, 0644);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  pid_t pid = 0;
  errno = posix_spawnp(&pid, words[0], &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (pid == 0) throw_errno("starting a client's process");
  return pid;
}

class Follower final : public Occupant {
 public:
  Follower(Commons& commons, ClientId id, wire::Outbox& link, PacketPool& pool)
      : commons_(commons),
        id_(id),
        link_(link),
        pool_(pool),
        ports_(pool, wire::parse_endpoint(loopback(0))),
        process_ports_(commons.setup.clients[id].addresses.size()) {
    wire::Roster roster = *commons.setup.roster;
    for (wire::RosterRelay& relay : roster.relays) {
      std::erase_if(relay.addresses, [&](const wire::Endpoint& address) {
        return is_ipv4(address) != is_ipv4(commons.setup.clients[id].addresses[0]);
      });
      for (wire::Endpoint& address : relay.addresses) {
        const Port port = ports_.open(*wire::parse_endpoint(loopback(0)), doors_.size(), 0);
        doors_.push_back({address, port});
        address = port.endpoint;
      }
    }
    thread_ = std::jthread([this, roster](const std::stop_token& stop) {
      try {
        supervise(roster, stop);
      } catch (...) {
        commons_.log.fail(std::current_exception());
      }
    });
  }

  void receive(const wire::Path& path, ByteView datagram, Instant /*arrived*/) override {
    const auto door = std::ranges::find(doors_, path.remote, &Door::relay);
    if (door != doors_.end()) ports_.send(door->port, process_ports_[path.local], datagram);
  }

  Instant advance(Instant now) override {
    ports_.flush();
    ports_.drain([this](Packet* packet) {
      const auto local = static_cast<uint16_t>(packet->path.remote.address[15] - 1);
      if (local < process_ports_.size()) {
        process_ports_[local] = packet->path.remote;
        link_.send_train({doors_[packet->owner].relay, local}, packet->bytes(), packet->stride);
      }
      pool_.give_back(packet);
    });
    return now + kTick / 2;  // with the next tick
  }

  uint64_t admitted_by(Instant /*now*/) const override { return announced_by_; }
  client::Client* client() override { return nullptr; }

 private:
  // A loopback port that stands for one address of a relay.
  struct Door {
    wire::Endpoint relay;
    Port port;
  };

  std::vector<std::string> command(const std::filesystem::path& folder) const {
    std::vector<std::string> words{"setpriv", "--pdeathsig=KILL", commons_.setup.client_program};
    words.insert(words.end(), {"follow", "--announcements", "--block-events", "--roster",
                               folder / "roster.toml", "--state", folder / "state"});
    if (commons_.membership_of(id_).any()) {
      words.insert(words.end(), {"--mempool", folder / "mempool.txt"});
    }
    for (size_t local = 0; local < process_ports_.size(); ++local) {
      words.insert(words.end(), {"--bind", loopback(local)});
    }
    return words;
  }

  // Runs the process and records what it prints, until `stop`.
  void supervise(const wire::Roster& roster, const std::stop_token& stop) {
    const std::filesystem::path folder = folder_of(commons_, id_);
    const std::filesystem::path errors = folder / "stderr.log";
    config::save_roster(folder / "roster.toml", roster);
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC), "making a pipe");
    __gnu_cxx::stdio_filebuf<char> printed(ends[0], std::ios::in);
    const pid_t pid = spawn(command(folder), Descriptor(ends[1]), errors);
    {
      const std::stop_callback end(stop, [pid] { kill(pid, SIGKILL); });
      std::istream lines(&printed);
      for (std::string line; std::getline(lines, line) && !lines.eof();) take_line(line);
    }
    waitpid(pid, nullptr, 0);
    if (!stop.stop_requested()) {
      throw InputError("the process of client {} ended: {}", id_, read_text(errors));
    }
  }

  void take_line(const std::string& line) {
    std::optional<Record> record = read_record(nlohmann::json::parse(line), id_);
    if (!record) return;
    if (record->kind == Record::Kind::announce) {
      announced_by_ |= relay_bit(*commons_.setup.roster, record->relay);
    } else if (record->block == commons_.headers->best()->hash) {
      return;  // the tip that it started with
    }
    commons_.log.add(std::move(*record));
  }

  Commons& commons_;
  ClientId id_;
  wire::Outbox& link_;
  PacketPool& pool_;
  Ports ports_;
  std::vector<Door> doors_;
  std::vector<wire::Endpoint> process_ports_;  // by local address
  std::atomic<uint64_t> announced_by_ = 0;
  std::jthread thread_;
};

}  // namespace

void prepare_follower(const Commons& commons, ClientId id) {
  const std::filesystem::path folder = folder_of(commons, id);
  std::filesystem::remove_all(folder / "state");
  std::filesystem::create_directories(folder);
  runner::State state(folder / "state", *commons.setup.roster);
  for (const ledger::Header& header : commons.setup.prefix) state.log().add(header);
  state.log().set_tip(commons.headers->best()->header);
  state.save(commons.memory());

  std::ofstream mempool(folder / "mempool.txt");
  for (const ledger::TxPtr& transaction : commons.catalog.mempool_of(commons.membership_of(id))) {
    mempool << to_hex(transaction->bytes()) << '\n';
  }
  if (!mempool.flush()) throw_errno(fmt::format("writing a mempool in {}", folder.string()));
}

std::unique_ptr<Occupant> make_follower(Commons& commons, ClientId id, wire::Outbox& link,
                                        PacketPool& pool) {
  return std::make_unique<Follower>(commons, id, link, pool);
}

}  // namespace tessera::swarm
