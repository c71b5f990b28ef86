# shellcheck shell=bash disable=SC2154,SC2016
# The figures that need emulated links: scenarios/edges/, through `tessera-lab run`.

rehearse() {
  local name=$1
  shift
  tessera-lab run "scenarios/edges/$name.toml" --out "$work/$name" --seed $RANDOM "$@" \
    >"$work/$name.log" 2>&1 ||
    fail "$name: $(tail -n 25 "$work/$name.log")"
}

# figure SCENARIO LABEL FILTER: the filter sees the summary, and the history as $history.
figure() {
  show "$2" "$(jq -r --slurpfile history "$work/$1/history.jsonl" "$3" "$work/$1/summary.json")"
}

# The relay alone is confined. A pool that shared its cores would send more slowly while it validates.
figures_one_relay() {
  rehearse one-relay --validation-threads 4 --serving-threads 2 &
  local lab=$! pid
  await pgrep -x tessera-slow >/dev/null
  sleep 1 # for its threads to start; the first block is later
  for pid in $(pgrep -x 'tessera-(relay|fast|slow)'); do
    taskset --all-tasks --pid --cpu-list "${FOUR_CORES:-0-3}" "$pid" >/dev/null
  done
  wait $lab
  local own_time='.block as $b | [$history[] | select(.block == $b)] |
    (first(.[] | select(.event == "sign")).t_us - first(.[] | select(.event == "given")).t_us) /
    100 | round / 10'
  figure one-relay "last byte to announcement, sent ahead (ms)" "[.blocks[:3][] | $own_time] | @sh"
  figure one-relay "last byte to announcement, unseen (ms)" "[.blocks[3:][] | $own_time] | @sh"
  figure one-relay "first byte to announcement, unseen (ms)" \
    "[.blocks[3:][] | .given_ms.min + ($own_time) | round] | @sh"
}

figures_links() {
  local name
  rehearse links
  for name in $(jq -r '.classes[] | select(.pools | not).name' "$work/links/summary.json"); do
    figure links "to all clients of class $name, each block (ms)" \
      "[.blocks[].have_ms_by_class[\"$name\"].max | round] | @sh"
  done
}

figures_sizes() {
  rehearse sizes
  local last='map(.at_ms + .time_to_all_ms) | max' first='map(.at_ms) | min'
  local span="($last) - ($first) | round"
  figure sizes "to all: empty block (ms)" ".blocks[0:1] | $span"
  figure sizes "to all: 4 MB, sent ahead (ms)" ".blocks[1:2] | $span"
  figure sizes "to all: 4 MB, unseen (ms)" ".blocks[2:3] | $span"
  figure sizes "to all: 20 small blocks at once (ms)" ".blocks[3:23] | $span"
  figure sizes "to all: 5 full blocks at once (ms)" ".blocks[23:] | $span"
}

figures_uplinks() {
  rehearse uplinks
  figure uplinks "to a relay from 5 and 20 Mbit/s, unseen (ms)" \
    '[.blocks[:2][].given_ms.min | round] | @sh'
  figure uplinks "to a relay from 5 and 20 Mbit/s, sent ahead (ms)" \
    '[.blocks[2:][].given_ms.min | round] | @sh'
}

figures_replay() {
  rehearse replay
  figure replay "replay of 50 full blocks over the mesh, from the start (ms)" '.blocks[49].block as
    $b | last($history[] | select(.event == "held" and .relay == 2 and .block == $b)).t_us / 1000 -
    20000 | round'
  figure replay "to all 300 clients, worst block before it and after (ms)" \
    '[(.blocks[:48], .blocks[50:]) | map(.time_to_all_ms) | max | round] | @sh'
}
