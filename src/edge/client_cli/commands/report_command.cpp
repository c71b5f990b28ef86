// `tessera-client report`: sums up what a bridge has gained.
#include <iostream>

#include "base/error.h"
#include "client_cli/commands/command.h"
#include "client_cli/gain_report.h"

namespace tessera::client_cli {
namespace {

constexpr double kWeekSeconds = 7 * 86'400;

class ReportCommand : public Command {
 public:
  explicit ReportCommand(CLI::App& app)
      : Command(app, "report", "Sum up what a bridge has gained, whether it runs or not") {
    flags_.add_option("--state", state_, "The bridge's state directory")
        ->required()
        ->type_name("DIR");
    const std::map<std::string, double> units{
        {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}, {"w", kWeekSeconds}};
    flags_.add_option("--since", since_s_, "How far back, as 15m, 12h or 7d (the default)")
        ->transform(
            CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
        ->type_name("TIME");
    flags_.add_flag("--json", json_, "Print JSON");
    flags_.add_flag("--csv", csv_, "Print a line for each block")->excludes("--json");
  }

  int run() override {
    if (!(since_s_ > 0)) throw InputError("--since must be above 0");
    const Duration span = from_seconds(std::min(since_s_, to_seconds(bridge::GainLog::kKept)));
    const WallTime since = wall_now() - floor<std::chrono::milliseconds>(span);
    const std::vector<bridge::Gain> gains = bridge::GainLog::read(state_, since);
    const nlohmann::ordered_json sums = sum_up(gains, since);
    std::cout << (csv_ ? to_csv(gains) : json_ ? sums.dump() + "\n" : describe_gains(sums));
    if (!std::cout.flush()) throw_errno("cannot write the report");
    return 0;
  }

 private:
  std::string state_;
  double since_s_ = kWeekSeconds;
  bool json_ = false;
  bool csv_ = false;
};

}  // namespace

std::unique_ptr<Command> report_command(CLI::App& program) {
  return std::make_unique<ReportCommand>(program);
}

}  // namespace tessera::client_cli
