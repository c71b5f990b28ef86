# shellcheck shell=bash disable=SC2154
# The figures of `tessera-relay` and `tessera-client` themselves: three relays on loopback.

full_blocks=${FULL_BLOCKS:-100}
small_blocks=3000 live_blocks=4
net=$work/net chain=$work/chain
declare -A relay_pid

now_ms() { echo $((${EPOCHREALTIME/[.,]/} / 1000)); }
# timed LABEL COMMAND...: leaves the time in $took.
timed() {
  local label=$1 start
  shift
  start=$(now_ms)
  "$@"
  took=$(($(now_ms) - start))
  show "$label (ms)" "$took"
}
await() {
  local deadline=$((SECONDS + 60 + full_blocks / 4))
  until "$@"; do
    ((SECONDS < deadline)) || fail "still not: $*"
    sleep 0.01
  done
}

newest() {
  local files=("$chain/$1"/*)
  basename "${files[-1]}" .raw | cut -d- -f2
}
submit() {
  local files=("$chain/$1"/*)
  tessera-client submit --roster "$net/roster.toml" "${files[@]}" >"$work/submit.out"
  [[ $(grep -c ': saved ' "$work/submit.out") == "${#files[@]}" ]] || fail "$1 is not all saved"
}
# follow_until COMMAND -- FLAG...: follows until the command succeeds.
follow_until() {
  local condition=()
  while [[ $1 != -- ]]; do condition+=("$1") && shift; done
  : >"$work/follow.out"
  tessera-client follow --roster "$net/roster.toml" "${@:2}" >>"$work/follow.out" &
  local follower=$!
  await "${condition[@]}"
  kill $follower
  wait $follower || true
}
printed() { grep -q "$1" "$work/follow.out"; }
printed_blocks() { (($(grep -c '"event":"block"' "$work/follow.out") >= $1)); }
same_files() {
  local group files
  for group; do
    files=("$chain/$group"/*)
    cmp <(cat "${files[@]}") <(cd "$work/blocks" && cat "${files[@]##*-}") ||
      fail "follow wrote other bytes for $group"
  done
}

start_relay() {
  tessera-relay run --config "$net/relay-$1/relay.toml" 2>>"$work/relay-$1.log" &
  relay_pid[$1]=$!
}
stop_relay() { kill "${relay_pid[$1]}" && wait "${relay_pid[$1]}"; }
announces() { grep -q "\"signed\".*$2" "$net/relay-$1/trace.jsonl" 2>/dev/null; }
restart_until_announced() {
  rm "$net/relay-2/trace.jsonl"
  start_relay 2
  await announces 2 "$1"
}
cache_misses() {
  for id in 0 1 2; do tessera-relay status --config "$net/relay-$id/relay.toml" --json; done |
    jq -s '[.. | .requests_uncached? | numbers] | add // 0'
}
cpu_ticks() {
  local pid
  for pid in "${relay_pid[0]}" $(pgrep -P "${relay_pid[0]}"); do cat "/proc/$pid/stat"; done |
    awk '{ sum += $14 + $15 } END { print sum }'
}
idle_load() {
  local before
  before=$(cpu_ticks)
  sleep 4
  show "$1 (% of a core)" "$(jq -n "($(cpu_ticks) - $before) * 100 / $(getconf CLK_TCK) / 4")"
}

first_start() {
  for id in 0 1 2; do start_relay "$id"; done
  follow_until printed '"fresh"' --
}
deaf_pool() {
  nft 'add table ip deaf; add chain ip deaf in { type filter hook input priority 0; };
    add rule ip deaf in ip daddr 127.0.0.9 drop'
  tessera-client submit --roster "$net/roster.toml" --key "$net/pool.key" --bind 127.0.0.9 \
    --timeout 3 "$chain"/deaf/* 2>/dev/null &
  local pool=$! code=0
  timed "a pool that cannot hear: start to announcement, 1.5 MB" \
    await announces 0 "$(newest deaf)"
  wait $pool || code=$?
  ((code == 3)) || fail "a pool that heard nothing exited with $code"
}

# While a client that was away catches up, new blocks must reach one that was not within 5 s.
catch_up() {
  local start away current block given times=() overlapped=0
  tessera-client follow --roster "$net/roster.toml" >"$work/current.out" &
  current=$!
  await grep -q "$(newest full)" "$work/current.out"
  start=$(now_ms)
  tessera-client follow --roster "$net/roster.toml" "$@" >"$work/follow.out" &
  away=$!
  for block in "$chain"/live/*; do
    printed_blocks $((small_blocks + full_blocks)) || overlapped=$((overlapped + 1))
    given=$(now_ms)
    tessera-client submit --roster "$net/roster.toml" "$block" >/dev/null
    await grep -q "$(basename "$block" .raw | cut -d- -f2)" "$work/current.out"
    times+=($(($(now_ms) - given)))
    ((times[-1] < 5000)) || fail "a new block took ${times[-1]} ms during the catch-up"
    await printed_blocks $((small_blocks + full_blocks * ${#times[@]} / (live_blocks + 1)))
  done
  await printed_blocks $((small_blocks + full_blocks + live_blocks))
  show "follow: catching up with both, to disk (ms)" $(($(now_ms) - start))
  show "  new blocks to another client, $overlapped of them meanwhile (ms)" "${times[*]}"
  kill $away $current
  wait $away $current || true
}

commands() {
  write_chain "$chain" --seed $RANDOM --group empty 1 0 --group one 1 1500000 --group largest 1 4000000 \
    --group huge 1 1500000 --group deaf 1 1500000 --group small $small_blocks 1000 \
    --group full "$full_blocks" 1500000 --group live $live_blocks 1500000
  tessera-lab init --dir "$net" --relays 3 --trace >/dev/null
  timed "three new relays and follow, started together, to fresh" first_start
  idle_load "an idle relay"

  submit prefix
  timed "submit: an empty block" submit empty
  timed "submit: 1.5 MB" submit one
  timed "submit: 4 MB" submit largest
  timed "submit: 1.5 MB in transactions of 100 KB" submit huge
  deaf_pool
  local keep=(--state "$work/state" --blocks "$work/blocks" --block-events --history 0)
  follow_until printed "$(newest deaf)" -- "${keep[@]}"
  timed "submit: $small_blocks blocks of 1 KB" submit small
  timed "submit: $full_blocks blocks of 1.5 MB" submit full

  for id in 0 1 2; do await announces "$id" "$(newest full)"; done
  catch_up "${keep[@]}"
  same_files small full live
  local tip
  tip=$(newest live)
  local misses
  misses=$(cache_misses)
  ((misses > 0)) || fail "the catch-up did not reach beyond the caches"
  timed "follow: start to first tip, 1.5 MB" follow_until printed "$tip" --
  (($(cache_misses) == misses)) || fail "the tip has left a cache"

  stop_relay 2
  timed "a relay with that chain: start to announcement" restart_until_announced "$tip"
  stop_relay 2
  rm -r "$net/relay-2/data"
  timed "a relay with an empty disk: start to announcement" restart_until_announced "$tip"
  show "  times real time, counting only the full blocks" $((full_blocks * 30000 / took))
  idle_load "an idle relay with that chain"
  for id in 0 1 2; do stop_relay "$id"; done
}
