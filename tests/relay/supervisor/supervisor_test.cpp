// The real supervisor and fast path on loopback, with a script for a slow path.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "config/roster_file.h"
#include "deployment/deployment.h"
#include "fastpath/rig.h"
#include "net/udp.h"
#include "support/paths.h"
#include "support/scratch.h"

namespace tessera::supervisor {
namespace {

using fastpath::Caller;
using Reply = wire::PollReply::State;
using testing::HasSubstr;

// It leaves SIGHUP blocked, so a reload that is passed on shows as pending.
constexpr std::string_view kIdleSlowPath = "#!/bin/bash\nexec sleep 600\n";

bool eventually(const std::function<bool()>& holds) {
  for (const Instant end = monotonic_now() + 20s; monotonic_now() < end;) {
    if (holds()) return true;
    std::this_thread::sleep_for(5ms);
  }
  return false;
}

// A field of /proc/PID/status; empty if the process is gone.
std::string status_of(pid_t pid, const std::string& field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field + ":"))
      return line.substr(line.find_first_not_of(" \t", field.size() + 1));
  }
  return {};
}

bool has_ended(pid_t pid) {
  const std::string state = status_of(pid, "State");
  return state.empty() || state.starts_with('Z');
}

class Supervisor {
 public:
  Supervisor(const std::filesystem::path& config, std::string_view slow_path = kIdleSlowPath,
             bool privileged = true) {
    const auto program = bin_ / "supervisor";
    std::filesystem::copy_file(BARE_SUPERVISOR, program);
    std::filesystem::create_symlink(TESSERA_BIN_DIR "/tessera-fast", bin_ / "tessera-fast");
    std::filesystem::create_symlink(TESSERA_BIN_DIR "/tessera-front", bin_ / "tessera-front");
    bin_.write("tessera-slow", slow_path, 0755);
    const Descriptor log(open(bin_.write("log", "").c_str(), O_WRONLY | O_APPEND));
    pid_ = fork();
    if (pid_ != 0) return;
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    for (int capability = 0; !privileged && capability <= CAP_LAST_CAP; ++capability) {
      prctl(PR_CAPBSET_DROP, capability);
    }
    execl(program.c_str(), program.c_str(), config.c_str(), nullptr);
    _exit(1);
  }
  ~Supervisor() {
    signal(SIGKILL);
    if (pid_ != 0) wait();
  }

  pid_t pid() const { return pid_; }
  void signal(int number) const {
    if (pid_ != 0) kill(pid_, number);
  }
  int wait() {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }
  std::string log() const { return read_text(bin_ / "log"); }
  bool logs(const std::string& text) const {
    return eventually([&] { return log().find(text) != std::string::npos; });
  }

  // Waits for a child of this name other than `former`.
  pid_t child(const std::string& name, pid_t former = 0) const {
    pid_t found = 0;
    const bool running = eventually([&] {
      for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
        found = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
        if (found != former && status_of(found, "PPid") == std::to_string(pid_) &&
            status_of(found, "Name") == name) {
          return true;
        }
      }
      return false;
    });
    if (!running) throw std::runtime_error(name + " does not run: " + log());
    return found;
  }

 private:
  Scratch bin_;
  pid_t pid_ = 0;
};

class Relay : public testing::Test {
 protected:
  Caller pool(const wire::SecretKey& key) const {
    const wire::PublicKey& relay = roster.relays[0].keys.current;
    return {{}, wire::member_session(key.agree(relay).value(), key.public_key(), relay)};
  }

  // Polls until it is answered, and keeps the pass.
  Reply poll(Caller& caller) {
    std::optional<wire::PollReply> reply;
    const wire::Poll question{.nonce = ++nonce};
    eventually([&] {
      outbox.send({roster.relays[0].addresses[0]}, caller.seal(question));
      outbox.flush();
      receiver.receive(socket.get(), [&](auto&&, ByteView datagram, auto&&) {
        const auto opened = caller.open<wire::PollReply>(datagram);
        if (opened && opened->nonce == nonce) reply = opened;
      });
      return reply.has_value();
    });
    caller.pass = reply.value().pass;
    return reply->state;
  }

  Scratch scratch;
  deployment::Deployment deployment =
      deployment::create_deployment(scratch / "d", {.relays = {{}}});
  wire::Roster roster = *deployment.roster;
  std::filesystem::path file = deployment.relay_file(0);
  Caller first_pool = pool(deployment.pool_keys[0]);
  Descriptor socket = net::bind_udp(*wire::parse_endpoint("127.0.0.1"));
  net::UdpOutbox outbox{{socket.get()}};
  net::Receiver receiver;
  uint64_t nonce = 0;
};

TEST_F(Relay, PassesOutliveTheFastPathAndNoProcessKeepsAPrivilege) {
  Supervisor relay(file);
  EXPECT_EQ(poll(first_pool), Reply::unproven);
  const pid_t killed = relay.child("tessera-fast");
  kill(killed, SIGKILL);
  const pid_t fast = relay.child("tessera-fast", killed);
  EXPECT_EQ(poll(first_pool), Reply::silent);

  const pid_t slow = relay.child("sleep");
  for (const pid_t pid : {relay.pid(), fast, relay.child("tessera-front"), slow}) {
    EXPECT_EQ(status_of(pid, "CapPrm"), "0000000000000000");
    EXPECT_EQ(status_of(pid, "NoNewPrivs"), "1");
    EXPECT_EQ(getpgid(pid), getpgrp());
  }
  relay.signal(SIGTERM);
  EXPECT_EQ(relay.wait(), 0);
  EXPECT_TRUE(has_ended(fast) && has_ended(slow));
}

TEST_F(Relay, TheChildrenDieWithTheSupervisor) {
  const Supervisor relay(file);
  const pid_t fast = relay.child("tessera-fast");
  const pid_t slow = relay.child("sleep");
  relay.signal(SIGKILL);
  EXPECT_TRUE(eventually([&] { return has_ended(fast) && has_ended(slow); }));
}

TEST_F(Relay, AChildThatKeepsDyingIsRestartedEverMoreSlowly) {
  const Supervisor relay(file, "#!/bin/sh\nexit 1\n");
  EXPECT_TRUE(relay.logs("tessera-slow ended with exit code 1; restarting it in"));
  EXPECT_TRUE(relay.logs("in 400 ms"));
}

TEST_F(Relay, AChildThatRefusesItsInputEndsTheRelay) {
  EXPECT_EQ(Supervisor(file, "#!/bin/sh\nexit 2\n").wait(), kExitBadInput);
}

TEST_F(Relay, ASecondRelayOnTheSameClientPortFails) {
  const Supervisor first(file);
  poll(first_pool);
  Supervisor second(file);
  EXPECT_EQ(second.wait(), kExitBadInput);
  EXPECT_THAT(second.log(), HasSubstr(wire::to_string(roster.relays[0].addresses[0])));
}

TEST_F(Relay, AReloadAddsAPoolAndAFailedOneChangesNothing) {
  const Supervisor relay(file);
  const pid_t slow = relay.child("sleep");
  const auto slow_has_hangup = [&] { return status_of(slow, "ShdPnd").ends_with('1'); };
  write_file(deployment.roster_file(), bytes_of_text("broken ["));
  relay.signal(SIGHUP);
  EXPECT_TRUE(relay.logs("the reload failed"));
  EXPECT_EQ(poll(first_pool), Reply::unproven);
  EXPECT_FALSE(slow_has_hangup());

  const wire::SecretKey key = fastpath::key_number(5);
  roster.pools.push_back({"new", {key.public_key()}});
  config::save_roster(deployment.roster_file(), roster);
  relay.signal(SIGHUP);
  Caller newcomer = pool(key);
  EXPECT_EQ(poll(newcomer), Reply::unproven);
  EXPECT_TRUE(eventually(slow_has_hangup));
}

TEST_F(Relay, AChildIsRestartedWhileAReloadReadsItsFiles) {
  const Supervisor relay(file);
  const pid_t killed = relay.child("tessera-fast");
  const std::filesystem::path hold = deployment.data_dir(0) / "hold";
  write_file(hold, {});
  relay.signal(SIGHUP);
  ASSERT_TRUE(relay.logs("judging"));
  kill(killed, SIGKILL);
  EXPECT_NE(relay.child("tessera-fast", killed), killed);
  std::filesystem::remove(hold);
  EXPECT_TRUE(relay.logs("reloaded"));
}

TEST_F(Relay, WithoutTheGateItRunsOnLoopbackOnly) {
  const Supervisor local(file, kIdleSlowPath, false);
  EXPECT_TRUE(local.logs("without the kernel gate"));
  EXPECT_EQ(poll(first_pool), Reply::unproven);

  // It stops before it binds these documentation addresses.
  const deployment::RelaySpec spec{.addresses = {*wire::parse_endpoint("192.0.2.1:8400")},
                                   .mesh_addresses = {*wire::parse_endpoint("192.0.2.1:8401")}};
  Supervisor exposed(deployment::create_deployment(scratch / "e", {.relays = {spec}}).relay_file(0),
                     kIdleSlowPath, false);
  EXPECT_EQ(exposed.wait(), kExitBadInput);
  EXPECT_THAT(exposed.log(), HasSubstr("CAP_BPF"));
}

}  // namespace
}  // namespace tessera::supervisor
