#include "lab_cli/output/results.h"

#include <future>

#include "base/log.h"
#include "base/save_file.h"
#include "lab_cli/output/console.h"
#include "lab_cli/output/report.h"

namespace tessera::lab {

namespace fs = std::filesystem;

void prepare_results(const fs::path& out) {
  fs::create_directories(out);
  for (const char* name : {"summary.json", "history.jsonl", "report.html"}) fs::remove(out / name);
}

int publish_results(const fs::path& out, const scenario::Plan& plan, check::History history,
                    const check::Measurements& measured, const OperatorsView* operators) {
  check::tidy(history);
  auto writing =
      std::async(std::launch::async, [&] { check::write_history(out / "history.jsonl", history); });
  check::Verdict verdict(plan, history, measured);
  if (operators != nullptr) verdict.summary["overview"] = operators->compare(verdict);
  const std::string summary =
      verdict.summary.dump(2, ' ', false, check::Json::error_handler_t::replace);
  save_file(out / "summary.json", bytes_of_text(summary + "\n"));
  save_file(out / "report.html", bytes_of_text(render_report(verdict)));
  writing.get();
  print_verdict(verdict);
  say(fmt::format("The report is {}", (out / "report.html").string()));
  if (!verdict.void_because.empty()) log_line("tessera-lab: {}", outcome(verdict));
  return verdict.exit_code();
}

}  // namespace tessera::lab
