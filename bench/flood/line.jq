# One line from the summary of an attacked run and, if there is one, that of its base.
def rounded($steps): . * $steps | round / $steps;

. as [$run, $base]
| [$run.blocks[].time_to_all_ms | round] as $times
| [$base.blocks[:$times | length][]?.time_to_all_ms] as $calm_times
| ($calm_times | max) as $calm
| (if $calm then ($times | max) / $calm else null end) as $ratio
| [$run.classes[] | select(.admission_ms)] as $joiners
| (if $times[0] <= $first_ms and ($times[1:] | max) <= 5000 then ["P2", "P7"] else [] end) as $excused
| [
    (.[] | .scenario as $name | (if . == $run then $excused else [] end) as $these
      | [.violations[].promise] - $these | select(. != []) | "\($name):\(unique | join("+"))"),
    (.[] | select(.void != []) | "\(.scenario):void"),
    (select($bound > 0 and $ratio > $bound) | "slow"),
    (select($run.fast_path_growth_bytes > 0) | "grew"),
    ($joiners[] | select(.admitted_within_10_s_percent < 90) | "shut-out")
  ] as $misses
| [
    (if $misses == [] then "ok" else "MISS(\($misses | join(",")))" end),
    $run.scenario,
    "\($times | join("/"))ms",
    (select($calm) | "calm=\($calm | round) x\($ratio | rounded(100))"),
    (select($calm) | "mean=x\(($times | add) / ($calm_times | add) | rounded(100))"),
    "wait=\($run.client_wait_ms | round)",
    ($run.flood_packets_per_s | select(. > 0) | "\(. / 1e6 | rounded(100))M/s"),
    "\($run.fast_path_resident_bytes / 1e6 | round)MB+\($run.fast_path_growth_bytes)",
    ($joiners[] | "joined=\(.admitted_within_10_s_percent)% last=\(.admission_ms.max | round)")
  ]
| join(" ")
