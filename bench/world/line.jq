# One line of a run's summary.json.
def kb: (. // 0) / 1000 | round;
[
  "reach \(.reach_percent)%",
  "all in \(.time_to_all_ms | round) ms (\([.blocks[].time_to_all_ms // 0 | round] | join(" ")))",
  "pools \(.pool_delay_ms // 0 | round) ms, light \(.pool_light_ms // 0 | round)",
  "\(.bytes_per_client | kb) KB + \(.neighbour_bytes_per_client | kb) from neighbours",
  "\(.no_relay_path_clients) without a relay",
  "cut off \(.cut_off_clients) clients and \(.cut_off_mining_percent)% of mining",
  if 0 + .blocks_of_hidden_pools + .blocks_from_hidden_addresses == 0 then empty
  else "hidden pools mined \(.blocks_of_hidden_pools), \(.blocks_from_hidden_addresses) left from hidden addresses" end,
  (.lag_ms.swarm | numbers | "lag \(round) ms"),
  if .void != [] then "VOID" else empty end,
  if .violations == [] then "held"
  else "BROKE " + ([.violations[] | "\(.promise) x\(.count)"] | join(" ")) end
] | join(", ")
