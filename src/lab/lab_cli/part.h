// This host's part in a run, which on one host is the whole.
//
// Every host draws the same plan and runs the same steps, for its own relays and clients. Where a
// step needs the others, all parts call the same function here, which returns when all have.
#pragma once

#include <list>

#include "check/json.h"
#include "lab_cli/blocks.h"
#include "trunk/gateway.h"
#include "trunk/trunk_ports.h"

namespace tessera::lab {

struct PartOptions {
  std::filesystem::path hosts_file;  // Empty: this host plays all.
  std::filesystem::path scenario_file;
  uint32_t number = 0;
  int wait_s = 120;
};

// Both throw InputError. The second is trunk::meet(), for these programs and this scenario's files.
trunk::Hosts read_hosts(const PartOptions& options);
std::vector<Descriptor> meet_hosts(const trunk::Hosts& hosts, const PartOptions& options,
                                   const scenario::Scenario& scenario);

class Part {
 public:
  struct Usage {
    trunk::Trunk::Usage trunk;
    trunk::Gateway::Usage gateways;
    Duration clock_drift{};  // against part 0's, since latest()
  };

  explicit Part(const scenario::Scenario& scenario);
  // Only inside the sandbox.
  Part(const scenario::Scenario& scenario, const trunk::Hosts& hosts, uint32_t number,
       std::vector<Descriptor> sockets, trunk::Trunk::OnFailure on_failure);

  bool is_alone() const { return !trunk_; }
  bool leads() const { return number_ == 0; }
  uint32_t number() const { return number_; }
  const trunk::Hosts& hosts() const { return hosts_; }
  scenario::RelaySet relays() const { return relays_; }
  bool runs(uint32_t client) const { return hosts_.part_of_client(client) == number_; }
  // Not if it is alone.
  trunk::Trunk& trunk() { return *trunk_; }

  // Null if it is alone. Only after learn_of(); and then any thread may call it.
  std::unique_ptr<trunk::Terminal> make_terminal();
  // Since the last call.
  Usage take_usage();

  // The rest are steps that all parts take together.
  // What each part gave.
  std::vector<check::Json> share(const check::Json& own);
  void wait_for_all() { share({}); }
  size_t sum(size_t own);
  // The last of the parts' times, by this host's clock.
  Instant latest(Instant own);
  // Nothing if it is alone.
  std::optional<wire::Seed> common_secret();
  // From now on the blocks' data crosses the trunk by reference.
  void learn_of(const scenario::Plan& plan, const Blocks& blocks);
  // Leaves to the swarm only this part's clients, and joins them to the relays and the others.
  swarm::Setup connect(const scenario::Scenario& scenario, swarm::Setup setup);

 private:
  trunk::Hosts hosts_;
  uint32_t number_ = 0;
  scenario::RelaySet relays_ = 0;
  Duration agreed_ahead_{};
  std::unique_ptr<trunk::Trunk> trunk_;
  std::unique_ptr<trunk::Corpus> corpus_;
  std::unique_ptr<trunk::Switchboard> board_;
  std::list<trunk::TrunkPorts> ports_;
  std::list<trunk::Gateway> gateways_;
};

}  // namespace tessera::lab
