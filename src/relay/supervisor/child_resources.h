// What the supervisor's children inherit: shared memory, sockets and counters.
#pragma once

#include <functional>

#include "base/files.h"
#include "fastpath/fast_path.h"
#include "gate/queue.h"
#include "settings/ports.h"

namespace tessera::supervisor {

// How the slow path learns what became of the reloads that operators have asked it for. It numbers
// them, and signals the supervisor. An outcome counts for each that was asked before the files were
// read, so no caller is told of another's.
struct Reloads {
  struct Outcome {
    std::atomic<uint64_t> through{0};  // the last reload that it counts for
    std::array<char, 8192> text{};     // cut to fit, and ended by a zero

    void set(uint64_t last, std::string_view words) {
      text[words.copy(text.data(), text.size() - 1)] = 0;
      through = last;
    }
  };
  std::atomic<uint64_t> asked{0};
  Outcome applied;
  Outcome refused;
};

// A child's exit code when it ends in order to start afresh, which is no fault.
inline constexpr int kExitToRestart = 75;

inline constexpr Duration kFastPulse = 500ms;

// Shared memory that every process may write.
struct SharedState {
  transfer::Port port{fastpath::kUncappedBytesPerS};
  fastpath::State fast;
  fastpath::Limits limits;
  const Instant started = monotonic_now();
  std::atomic<uint64_t> fast_send_failures{0};
  // When the fast path last looked for polls. It does so at least every kFastPulse.
  std::atomic<Instant> fast_pulse{monotonic_now()};
  std::atomic<uint64_t> front_send_failures{0};
  std::atomic<Instant> front_pulse{monotonic_now()};
  Reloads reloads;
  std::atomic<uint64_t> moves{0};  // Each gives sockets that only a new child has.
  // The supervisor keeps the rest up to date, ten times a second.
  std::atomic<bool> gate_loaded{false};
  std::atomic<uint64_t> keys_in_gate{0};  // Keyring::version() of a front on its own machine
  fastpath::VerdictCounters gate;         // client and mesh ports together
  std::atomic<uint64_t> fast_restarts{0};
  std::atomic<uint64_t> front_restarts{0};
  std::atomic<uint64_t> slow_restarts{0};
  std::atomic<uint64_t> failed_reloads{0};
};

// A shared mapping of a whole memory file, with every page present.
class Mapping {
 public:
  enum class Access : uint8_t { read, write };
  Mapping(int fd, Access access);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  ByteSpan bytes() const { return bytes_; }
  template <class T>
  T& as() const {
    return *reinterpret_cast<T*>(bytes_.data());
  }

 private:
  ByteSpan bytes_;
};

// A relay that has moved keeps its former addresses too.
inline constexpr size_t kMostPorts = 2 * settings::kMaxAddresses;

// The numbers of the descriptors that a child finds open. It lies in a memory file itself.
struct Descriptors {
  // An upgrade on disk can make a restarted child newer than its supervisor. Raise the first term
  // when the shared memory changes in a way that its sizes do not show.
  uint64_t layout = (uint64_t{1} << 48) + (sizeof(SharedState) << 24) + sizeof(fastpath::Keyring);
  int shared = -1;
  int accounts = -1;
  int keyring = -1;       // for clients
  int mesh_keyring = -1;  // for peers too
  // The two ends of a pair of sockets, by which the front hands the slow path its feed.
  int front_door = -1;
  int slow_door = -1;
  int cache = -1;
  int config = -1;
  int editions = -1;
  unsigned threads = 1;  // that serve blocks
  uint64_t moves = 0;
  wire::List<std::array<int, gate::kQueues>, kMostPorts> clients;
  wire::List<int, kMostPorts> mesh;
};
// The environment variable that holds the number of that memory file.
inline constexpr const char* kDescriptorsVariable = "TESSERA_RELAY_DESCRIPTORS";

// run_program() for a child. Exit code 2 ends the whole relay, so a want of tasks, memory or
// descriptors, which passes, gives 1.
int run_child(std::string_view program, const std::function<int()>& body);

class ChildResources {
 public:
  enum class Part : uint8_t { fast, front, slow };
  // Throws InputError in a process that `tessera-relay run` did not start. It closes what is not
  // for this part: only the slow path keeps the relay's keys, and it keeps no socket of clients.
  explicit ChildResources(Part part);

  SharedState& shared() const { return shared_.as<SharedState>(); }
  // Only the front's mappings of these two are writable: of the keyring, on a machine of its own.
  fastpath::Keyring& keyring() const { return keyring_.as<fastpath::Keyring>(); }
  fastpath::Cache& cache() { return cache_; }
  const fastpath::Cache& cache() const { return cache_; }
  bool has_slow_path() const { return descriptors_.slow_door >= 0; }
  int door() const { return door_; }
  const fastpath::Order& order() const { return order_; }
  // For settings::read_shared_config: the settings in force, which may not be those on disk.
  int config_file() const { return descriptors_.config; }
  // Where the slow path leaves the editions that peers have given, before it sends SIGUSR1.
  int editions_file() const { return descriptors_.editions; }
  unsigned threads() const { return descriptors_.threads; }

  // One socket for each address, as Path::local counts them. Those of feed::kQueues have arrival
  // times on. None may have GRO: the gate must see each datagram.
  std::vector<int> client_sockets(gate::Queue queue) const;
  std::vector<int> mesh_sockets() const {
    return {descriptors_.mesh.begin(), descriptors_.mesh.end()};
  }
  const std::vector<wire::Endpoint>& client_addresses() const { return client_addresses_; }
  bool has_old_sockets() const { return descriptors_.moves != shared().moves; }

 private:
  Descriptors descriptors_;
  int door_;
  std::vector<wire::Endpoint> client_addresses_;
  Mapping shared_;
  Mapping accounts_;
  Mapping keyring_;
  Mapping cache_memory_;
  fastpath::Cache cache_;
  fastpath::Order order_{shared().fast,
                         {&accounts_.as<fastpath::ShareLine>(),
                          accounts_.bytes().size() / sizeof(fastpath::ShareLine)},
                         cache_,
                         keyring().pass_key()};
};

}  // namespace tessera::supervisor
