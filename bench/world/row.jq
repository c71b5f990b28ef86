# One row of the table of bench/figures, from the summaries of a scenario's runs and of its baseline's.
def seconds: . / 10 | round | "\(. / 100 | floor).\(. % 100 + 100 | tostring | .[1:])";
def faults: (if .void == [] then [] else ["void"] end) + ([.violations[].promise + " broke"] | unique);
def times: map((.time_to_all_ms | seconds) + (if faults == [] then "" else "\\*" end)) | join(", ");
def pool_delays: map(.pool_delay_ms | round) | join(", ");
def misses: map(select(.time_to_all_ms > $target * 1000)) | length;
[
  "`\($scenario)`",
  times,
  ($baseline | times),
  (map(.floor_ms) | max | seconds),
  if $target == null then "None" elif misses == 0 then "\($target), met"
  else "\($target), missed in \(misses) of \(length)" end,
  pool_delays,
  ($baseline | pool_delays),
  (map(.reach_percent) | min),
  (map(faults[]) | unique | if . == [] then "Held" else join(", ") end)
] | "| " + join(" | ") + " |"
