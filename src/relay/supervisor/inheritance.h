// What the supervisor's children inherit: shared memory, sockets and counters.
#pragma once

#include "base/files.h"
#include "fastpath/fast_path.h"
#include "gate/queue.h"

namespace tessera::supervisor {

inline constexpr size_t kMaxAddresses = 8;

// Shared memory that every process may write.
struct Board {
  transfer::Pacer port{fastpath::kUncappedBytesPerS};
  fastpath::State fast;
  // The supervisor keeps the rest up to date, ten times a second.
  std::atomic<bool> gate_loaded{false};
  fastpath::VerdictCounters gate;  // client and mesh ports together
  std::atomic<uint64_t> fast_restarts{0};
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

// The numbers of the descriptors that a child finds open. It lies in a memory file itself.
struct Will {
  // An upgrade on disk can make a restarted child newer than its supervisor. Raise the first term
  // when the shared memory changes in a way that its sizes do not show.
  uint64_t layout = (uint64_t{1} << 48) + (sizeof(Board) << 24) + sizeof(fastpath::Keyring);
  int board = -1;
  int keyring = -1;
  int cache = -1;
  int config = -1;
  unsigned threads = 1;  // that serve blocks
  wire::List<std::array<int, gate::kQueues>, kMaxAddresses> clients;
  wire::List<int, kMaxAddresses> mesh;
};
// The environment variable that holds the will's descriptor.
inline constexpr const char* kWillVariable = "TESSERA_RELAY_WILL";

// The slow path's queues, the most deserving first: pools, senior nodes, everyone else. Read each
// in turn, in bounded batches, and send through the first.
inline constexpr std::array kSlowQueues{gate::Queue::slow_pools, gate::Queue::slow_nodes,
                                        gate::Queue::slow_crowd};

class Inheritance {
 public:
  enum class Heir : uint8_t { fast, slow };
  // Throws InputError in a process that `tessera-relay run` did not start.
  explicit Inheritance(Heir heir);

  Board& board() const { return board_.as<Board>(); }
  const fastpath::Keyring& keyring() const { return keyring_.as<fastpath::Keyring>(); }
  // Only the slow path's mapping is writable.
  fastpath::Cache& cache() { return cache_; }
  // For settings::inherit_config: the settings in force, which may not be those on disk.
  int config_file() const { return will_.config; }
  unsigned threads() const { return will_.threads; }

  // One socket for each address, as Path::local counts them. The slow path's have arrival times
  // on. None may have GRO: the gate must see each datagram.
  std::vector<int> client_sockets(gate::Queue queue) const;
  std::vector<int> mesh_sockets() const { return {will_.mesh.begin(), will_.mesh.end()}; }

 private:
  Will will_;
  Mapping board_;
  Mapping keyring_;
  Mapping cache_memory_;
  fastpath::Cache cache_;
};

}  // namespace tessera::supervisor
