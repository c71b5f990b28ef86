#include "lab_cli/sandbox.h"

#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "lab_cli/process.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;

void write_setting(const char* file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush))
    throw_errno(fmt::format("cannot write {}", file));
}

void make_namespaces() {
  constexpr int kNamespaces = CLONE_NEWNET | CLONE_NEWPID | CLONE_NEWNS;
  // The host's own privileges are preferred: only they can load the relays' gate.
  if (unshare(kNamespaces) == 0) return;
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWUSER | kNamespaces) != 0) {
    throw InputError(
        "cannot make network namespaces ({}). Run as root with CAP_SYS_ADMIN and CAP_NET_ADMIN, "
        "or allow unprivileged user namespaces",
        std::strerror(errno));
  }
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_setting("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

void mount_own_processes() {
  checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot unshare mounts");
  checked(mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr),
          "cannot mount /proc for the run's own processes");
}

// Runs `body` in a child, which gets `signal` if this process dies or is asked to end.
int run_child(int signal, const std::function<int()>& body) {
  std::fflush(nullptr);
  const pid_t child = checked(fork(), "cannot fork");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, signal);
    const int code = run_program("tessera-lab", body);
    std::fflush(nullptr);
    _exit(code);
  }
  int interruption = 0;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const int received = next_signal();
    if (received == SIGCHLD) continue;
    interruption = received;
    kill(child, signal);
  }
  if (interruption != 0) return 128 + interruption;
  if (WIFSIGNALED(status)) throw InputError("the run died: {}", strsignal(WTERMSIG(status)));
  return WEXITSTATUS(status);
}

}  // namespace

WorkFolder::WorkFolder(const fs::path& parent, bool keep)
    : path_(fs::absolute(parent) / "work-XXXXXX"), keep_(keep) {
  if (!mkdtemp(path_.data())) throw_errno(fmt::format("cannot write in {}", parent.string()));
}

WorkFolder::~WorkFolder() {
  std::error_code ignored;
  if (!keep_) fs::remove_all(path_, ignored);
}

int run_in_sandbox(const fs::path& parent, bool keep, Namespaces namespaces,
                   const std::function<int(const fs::path&)>& body) {
  hold_signals();
  const int code = run_child(SIGTERM, [&] {
    setpgid(0, 0);
    if (namespaces == Namespaces::own) make_namespaces();
    const WorkFolder scratch(parent, keep);
    return run_child(SIGKILL, [&] {
      release_signals();
      if (namespaces == Namespaces::own) mount_own_processes();
      return body(scratch.path());
    });
  });
  release_signals();
  return code;
}

}  // namespace tessera::lab
