#include "lone_relay.h"

#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "lab_cli/process.h"

namespace tessera {

LoneRelay::LoneRelay(const std::filesystem::path& data, const ledger::ChainParams& chain)
    : files_(deployment::create_deployment(data.string() + "-relay", {chain, {{}}})) {
  remove(files_.data_dir(0));
  create_directory_symlink(absolute(data), files_.data_dir(0));
}

LoneRelay::~LoneRelay() {
  kill();
  remove_all(files_.dir);
}

pid_t LoneRelay::spawn(const std::string& verb) const {
  return lab::spawn({lab::program("tessera-relay"), verb, "--config", files_.relay_file(0)},
                    files_.dir / (verb + ".log"));
}

bool LoneRelay::start() {
  pid_ = spawn("run");
  for (const Instant end = monotonic_now() + 1min; monotonic_now() < end;) {
    int status = 0;
    waitpid(spawn("status"), &status, 0);
    if (status == 0) return true;
    std::this_thread::sleep_for(20ms);
  }
  return false;
}

// The directory is free only once the supervisor's children are gone too.
void LoneRelay::kill() {
  if (pid_ == 0) return;
  ::kill(-pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
  const auto is_child = [&](const lab::ProcessInfo& process) { return process.group == pid_; };
  while (std::ranges::any_of(lab::list_processes(), is_child)) std::this_thread::sleep_for(20ms);
  std::this_thread::sleep_for(500ms);  // Their threads may outlive them.
  pid_ = 0;
}

}  // namespace tessera
