#include "swarm/process_client.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <ext/stdio_filebuf.h>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "config/roster_file.h"
#include "runner/state.h"

namespace tessera::swarm {
namespace {

std::filesystem::path folder_of(const SharedState& shared, ClientId id) {
  return shared.setup.directory / fmt::format("client-{}", id);
}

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
  if (event == "risk" && line.at("hold").is_string())
    return Record{.kind = Kind::hold, .client = id, .reason = line.at("hold")};
  if (event == "roster")
    return Record{.kind = Kind::roster, .client = id, .seq = line.at("serial")};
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

class ProcessClient final : public HostedClient {
 public:
  ProcessClient(SharedState& shared, ClientId id, std::unique_ptr<ProcessPorts> ports,
                wire::Outbox& link)
      : shared_(shared), id_(id), link_(link), ports_(std::move(ports)) {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      try {
        supervise(stop);
      } catch (...) {
        shared_.log.fail(std::current_exception());
      }
    });
  }

  void receive(const wire::Path& path, ByteView datagram, Instant /*arrived*/) override {
    ports_->deliver(path, datagram);
  }

  Instant advance(Instant now) override {
    ports_->collect(link_);
    return now + kTick / 2;  // with the next tick
  }

  uint64_t admitted_by(Instant /*now*/) const override { return announced_by_; }
  client::JoinedClient* client() override { return nullptr; }

 private:
  std::vector<std::string> command(const std::filesystem::path& folder) const {
    std::vector<std::string> words{"setpriv", "--pdeathsig=KILL", shared_.setup.client_program};
    words.insert(words.end(), {"follow", "--announcements", "--block-events", "--neighbour-events",
                               "--roster", folder / "roster.toml", "--state", folder / "state"});
    if (shared_.share_of(id_).any()) {
      words.insert(words.end(), {"--mempool", folder / "mempool.txt"});
    }
    const ClientSpec& spec = shared_.setup.clients[id_];
    for (size_t local = 0; local < spec.addresses.size(); ++local) {
      words.insert(words.end(), {"--bind", to_string(ports_->locals[local])});
    }
    // It would reach neighbours without crossing its link.
    if (!shared_.setup.process_namespaces) words.emplace_back("--relays-only");
    if (spec.serves_mbit) {
      words.insert(words.end(), {"--serve", to_string(ports_->locals.back()), "--serve-mbit",
                                 fmt::to_string(*spec.serves_mbit)});
    }
    return words;
  }

  // Runs the process and records what it prints, until `stop`.
  void supervise(const std::stop_token& stop) {
    const std::filesystem::path folder = folder_of(shared_, id_);
    const std::filesystem::path errors = folder / "stderr.log";
    config::save_roster(folder / "roster.toml", ports_->roster);
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC), "making a pipe");
    __gnu_cxx::stdio_filebuf<char> printed(ends[0], std::ios::in);
    pid_t pid = 0;
    ports_->start([&] { pid = spawn(command(folder), Descriptor(ends[1]), errors); });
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
    const auto object = nlohmann::json::parse(line);
    if (object.at("event") == "neighbours") {
      std::vector<wire::Endpoint> ports;
      for (const std::string address : object.at("addresses"))
        ports.push_back(wire::parse_endpoint(address).value());
      return shared_.log_neighbours(id_, ports);
    }
    std::optional<Record> record = read_record(object, id_);
    if (!record) return;
    if (record->kind == Record::Kind::announce) {
      announced_by_ |= relay_bit(*shared_.setup.roster, record->relay);
    } else if (record->block == shared_.headers->best()->hash) {
      return;  // the tip that it started with
    }
    shared_.log.add(std::move(*record));
  }

  SharedState& shared_;
  ClientId id_;
  wire::Outbox& link_;
  std::unique_ptr<ProcessPorts> ports_;
  std::atomic<uint64_t> announced_by_ = 0;
  std::jthread thread_;
};

}  // namespace

void prepare_process(const SharedState& shared, ClientId id) {
  const std::filesystem::path folder = folder_of(shared, id);
  std::filesystem::remove_all(folder / "state");
  std::filesystem::create_directories(folder);
  if (shared.setup.clients[id].knows_prefix) {
    runner::State state(folder / "state", *shared.setup.roster);
    for (const ledger::Header& header : shared.setup.prefix) state.log().add(header);
    state.log().set_tip(shared.headers->best()->header);
    state.save(shared.memory());
  }

  std::ofstream mempool(folder / "mempool.txt");
  for (const ledger::TxPtr& transaction : shared.blocks.mempool_of(shared.share_of(id))) {
    mempool << to_hex(transaction->bytes()) << '\n';
  }
  if (!mempool.flush()) throw_errno(fmt::format("writing a mempool in {}", folder.string()));
}

std::unique_ptr<HostedClient> make_process_client(SharedState& shared, ClientId id,
                                                  std::unique_ptr<ProcessPorts> ports,
                                                  wire::Outbox& link) {
  return std::make_unique<ProcessClient>(shared, id, std::move(ports), link);
}

}  // namespace tessera::swarm
