#include "swarm/network_namespace.h"

#include <fcntl.h>
#include <sched.h>

#include "base/error.h"

namespace tessera::swarm {

NetworkNamespace NetworkNamespace::current() {
  NetworkNamespace own;
  own.handle_ = Descriptor(checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                   "cannot open the network namespace"));
  return own;
}

NetworkNamespace NetworkNamespace::make(const std::string& commands) {
  const NetworkNamespace home = current();
  checked(unshare(CLONE_NEWNET), "cannot make a network namespace");
  NetworkNamespace made = current();
  home.enter();
  made.visit([&] { shell(commands); });
  return made;
}

void NetworkNamespace::enter() const {
  checked(setns(handle_.get(), CLONE_NEWNET), "cannot enter a network namespace");
}

void NetworkNamespace::visit(const std::function<void()>& work) const {
  const NetworkNamespace home = current();
  enter();
  try {
    work();
  } catch (...) {
    home.enter();
    throw;
  }
  home.enter();
}

void shell(const std::string& command) {
  // Debian keeps tc outside an ordinary user's PATH.
  FILE* pipe =
      popen(fmt::format("exec 2>&1; set -e; PATH=$PATH:/usr/sbin\n{}", command).c_str(), "re");
  if (!pipe) throw_errno("cannot run a shell");
  std::string output(4096, '\0');
  output.resize(fread(output.data(), 1, output.size(), pipe));
  if (pclose(pipe) != 0) throw InputError("this failed:\n{}\n{}", command, output);
}

}  // namespace tessera::swarm
