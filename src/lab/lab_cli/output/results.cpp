#include "lab_cli/output/results.h"

#include <future>

#include "base/log.h"
#include "base/save_file.h"
#include "lab_cli/output/console.h"
#include "lab_cli/output/report.h"

namespace tessera::lab {

namespace fs = std::filesystem;

namespace {

void save_summary(const fs::path& out, const check::Json& summary) {
  const std::string text = summary.dump(2, ' ', false, check::Json::error_handler_t::replace);
  save_file(out / "summary.json", bytes_of_text(text + "\n"));
}

}  // namespace

void prepare_results(const fs::path& out) {
  fs::create_directories(out);
  for (const char* name : {"summary.json", "history.jsonl", "report.html"}) fs::remove(out / name);
}

Outcome publish_results(const fs::path& out, const scenario::Plan& plan, check::History history,
                        const check::Measurements& measured, const OperatorsView* operators) {
  check::tidy(history);
  auto writing =
      std::async(std::launch::async, [&] { check::write_history(out / "history.jsonl", history); });
  check::Verdict verdict(plan, history, measured);
  if (operators != nullptr) verdict.summary["overview"] = operators->compare(verdict);
  save_file(out / "report.html", bytes_of_text(render_report(verdict)));
  writing.get();
  // Last, so that it never speaks for results that could not be written.
  save_summary(out, verdict.summary);
  print_verdict(verdict);
  say(fmt::format("The report is {}", (out / "report.html").string()));
  if (!verdict.void_because.empty()) log_line("tessera-lab: {}", outcome(verdict));
  return {verdict.exit_code(), outcome(verdict)};
}

void publish_failure(const fs::path& out, const scenario::Scenario& scenario,
                     const std::string& reason) {
  prepare_results(out);
  save_summary(out, {{"scenario", scenario.name},
                     {"seed", scenario.seed},
                     {"promises_held", false},
                     {"void", check::Json::array({reason})}});
}

}  // namespace tessera::lab
