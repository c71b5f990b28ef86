// Network namespaces, which last as long as this object or a process inside.
#pragma once

#include <functional>

#include "base/files.h"

namespace tessera::swarm {

class NetworkNamespace {
 public:
  // The calling thread's.
  static NetworkNamespace current();
  // A new one, which the shell commands set up from inside.
  static NetworkNamespace make(const std::string& commands);

  // Runs `work` with the calling thread inside. Sockets and processes that it starts stay there.
  void visit(const std::function<void()>& work) const;

 private:
  void enter() const;

  Descriptor handle_;
};

// Runs shell commands, and throws with their output if one fails.
void shell(const std::string& command);

}  // namespace tessera::swarm
