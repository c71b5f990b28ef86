// Loads the kernel gate (gate.bpf.cpp) and puts it in front of sockets. Only the constructor and
// guard_interface() need privileges. A guarded socket that outlives the Gate takes no more
// datagrams.
#pragma once

#include <memory>

#include "base/error.h"
#include "base/files.h"
#include "fastpath/keyring.h"
#include "gate/state.h"

struct bpf_object;

namespace tessera::gate {

// The kernel would not load the gate. The message says what is missing.
class Unavailable : public InputError {
 public:
  using InputError::InputError;
};

// The sockets of one SO_REUSEPORT group, in the order of Queue, in which they were bound.
using SocketGroup = std::span<const int, kQueues>;

// What is written to a gate's memory from outside, and read from it.
class Controls {
 public:
  void load_keys(const fastpath::Keyring& keyring);
  void set_senior_before(uint32_t admitted);
  // Until then, tickets admitted at that time or later share a small budget.
  void shed(uint32_t admitted, Instant until);
  // Sends the ticket's datagrams to the lowest queues until then.
  void set_overdrawn(uint64_t ticket, Instant until);
  uint64_t count(fastpath::Verdict verdict) const;

 protected:
  State* state_ = nullptr;
};

class Gate : public Controls {
 public:
  // Throws Unavailable. Nothing sealed passes before the first load_keys().
  explicit Gate(bool for_interfaces = false);
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate();

  void guard_clients(SocketGroup group) const;
  void guard_mesh(int socket) const;
  // For a relay that moves. Guard the sockets that stay again.
  void forget_addresses() const;
  // Needs `for_interfaces`. Also drops in this interface's driver what is sent to the guarded
  // sockets, for as long as the result is open. Throws Unavailable if the driver has no XDP, or
  // another program has it.
  Descriptor guard_interface(const std::string& name) const;

 private:
  int program(const char* name) const;
  void attach(int socket, int option, const char* name) const;

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

// In place of a gate: sorts datagrams into queues by type alone, and drops none. It needs no
// privileges.
void steer_by_type(SocketGroup group);

}  // namespace tessera::gate
