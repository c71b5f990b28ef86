// The relays of a run in real time: processes in namespaces of their own, and the signals that
// strike them.
#pragma once

#include <set>

#include "lab_cli/network.h"
#include "lab_cli/relays.h"

namespace tessera::lab {

// Of a machine's file among the logs.
std::string log_name(const scenario::Scenario& scenario, uint32_t machine);

class RelayProcesses final : public Relays {
 public:
  // The network must outlive it too. Whatever is still running when it is destroyed ends with the
  // sandbox.
  RelayProcesses(const scenario::Plan& plan, const Network& network, const RunClock& clock,
                 const std::filesystem::path& scratch, std::filesystem::path logs,
                 RelayOptions threads, std::string_view prefix_to_as, const RelayShare& share);

  void check_running() override;
  void notice_crashes(Duration now) override;

 private:
  struct Relay {
    pid_t supervisor = 0;                         // Also its process group.
    std::array<pid_t, scenario::kParts> parts{};  // As last seen, or 0.
    check::History crashes;
  };

  void prepare_start() override;
  void change(uint32_t id, Condition before, const Condition& wanted) override;
  void reload(uint32_t id, const Condition& condition) override;
  double slow_path_load() const override;
  std::string metrics_page(uint32_t id) const override;
  Bytes findings_page(uint32_t id) const override;
  check::History end(uint32_t id) override;

  void apply_part_faults(uint32_t id, const Condition& before, const Condition& wanted);
  std::optional<std::string> take_exit(uint32_t id);
  void record_crash(uint32_t id, Duration at, std::string reason);
  void launch(uint32_t id);
  void reap(uint32_t id);
  pid_t wait_for_part(uint32_t id, size_t part, bool running) const;
  std::string name(uint32_t id) const;
  std::filesystem::path log_file(uint32_t id) const;

  const Network& network_;
  std::filesystem::path logs_;
  std::vector<Relay> relays_;  // by machine
  std::set<pid_t> killed_;     // Processes whose end the scenario explains.
};

}  // namespace tessera::lab
