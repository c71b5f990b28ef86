// A run in real time: processes, network namespaces and this machine's cores.
#include "lab_cli/mesh_links.h"
#include "lab_cli/meters.h"
#include "lab_cli/relay_processes.h"
#include "lab_cli/stage.h"

namespace tessera::lab {
namespace {

class RealStage final : public Stage {
 public:
  explicit RealStage(const Setup& setup)
      : plan_(setup.plan),
        part_(setup.part),
        network_(plan_.scenario, part_.relays()),
        relays_(plan_, network_, clock_, setup.scratch, setup.options.out / "logs",
                setup.options.relays, setup.prefix_to_as, {part_.relays(), part_.common_secret()}) {
    if (part_.is_alone()) return;
    // The keys are the same on every host, but a signed roster begins with a random link.
    const std::string own = part_.leads() ? read_text(relays_.deployment().roster_file()) : "";
    relays_.adopt_roster(part_.share(own)[0].get<std::string>());
  }

  RunClock& clock() override { return clock_; }
  Relays& relays() override { return relays_; }

  void learn_of(const Blocks& blocks) override {
    part_.learn_of(plan_, blocks);
    mesh_.emplace(plan_, clock_, part_);
  }
  void start_meters(Timeline& /*timeline*/) override { meters_.emplace(plan_, network_, clock_); }
  void stop_meters(uint64_t flood_sent, check::History& history,
                   check::Measurements& measured) override {
    meters_->stop(flood_sent, measured);
    history.push_back(mesh_->stop());
  }

 private:
  const scenario::Plan& plan_;
  Part& part_;
  RunClock clock_;
  Network network_;
  std::optional<MeshLinks> mesh_;
  RelayProcesses relays_;
  std::optional<Meters> meters_;
};

}  // namespace

std::unique_ptr<Stage> real_stage(const Stage::Setup& setup) {
  return std::make_unique<RealStage>(setup);
}

}  // namespace tessera::lab
