# shellcheck shell=bash disable=SC2154
# The figures of the operators' views, of the ordered stream by UDP and by TCP, and of a front, each
# on a short chain and on a long one: three relays on loopback.

# shows TEXT COMMAND...
shows() {
  "${@:2}" >"$work/shown"
  grep -q "$1" "$work/shown" || fail "${*:2} does not show $1"
}

# views LABEL GROUP
views() {
  local tip
  tip=$(newest "$2")
  await relay_command block 0 "$tip" &>/dev/null
  timed "incidents: $1" shows 'No incidents' relay_command incidents 0
  timed "block: $1" shows "$tip" relay_command block 0 "$tip"
  timed "report --html: $1" shows P2 relay_command report 0 --html "$work/report.html"
  timed "status --all: $1" shows advertising relay_command status 0 --all
  timed "watchlist: $1" shows 'Tessera relay' relay_command watchlist 0
}

# streams LABEL GROUP
streams() {
  local way flags=(--ordered --from 1) last
  last="\"connect\".*$(newest "$2")"
  for way in UDP TCP; do
    timed "follow --ordered --from 1 by $way: $1" follow_until printed "$last" -- "${flags[@]}"
    jq --slurp --exit-status 'map(select(.event == "connect").height) | . == [range(1; length + 1)]' \
      "$work/follow.out" >/dev/null || fail "the stream by $way is out of order"
    flags+=(--bind 127.0.0.8 --neighbour tcp://127.0.0.1:8443)
  done
}

front_command() { tessera-relay "$1" --config "$net/front.toml" "${@:2}" >/dev/null; }
list_front() {
  cat >"$net/front.toml" <<END
feed = "127.0.0.1:8403"
feed_key = "$(tessera-relay keygen "$net/feed.key")"
key = "front.key"
listen = ["127.0.0.2:8400"]
END
  cat >>"$net/relay-0/relay.toml" <<END
feed_listen = "127.0.0.1:8403"
feed_key = "../feed.key"
front = [{ name = "b", key = "$(tessera-relay keygen "$net/front.key")" }]
END
}
front() {
  tessera-relay front --config "$net/front.toml" 2>>"$work/front.log" &
  local front=$!
  timed "a front, from its start to being ready: $1" front_command status --wait 30
  timed "drain of that front, with no clients" front_command drain
  kill $front
  wait $front
}

watching() {
  net=$work/watched-net chain=$work/watched-chain
  write_chain "$chain" --seed $RANDOM --group small "$small_blocks" 1000 --group full "$full_blocks" 1500000
  tessera-lab init --dir "$net" --relays 3 --pools "$pools" >/dev/null
  list_front
  for id in 0 1 2; do start_relay "$id"; done
  for id in 0 1 2; do relay_command status "$id" --wait 30 >/dev/null; done
  nft 'add table ip no_udp; add chain ip no_udp in { type filter hook input priority 0; };
    add rule ip no_udp in ip saddr 127.0.0.8 meta l4proto udp drop'
  submit prefix
  tessera-client follow --roster "$net/roster.toml" --serve 127.0.0.1:8405 --serve-tcp 127.0.0.1:8443 \
    >"$work/server.out" &
  local server=$!
  await grep -q '"fresh"' "$work/server.out"
  for feature in views streams front; do $feature "a short chain" prefix; done
  submit small
  submit full
  for feature in views streams front; do $feature "$small_blocks + $full_blocks blocks" full; done

  timed "roster export, with $pools pools" shows pool-0 tessera-relay roster export --config "$net/relay-0/relay.toml"
  mv "$work/shown" "$work/exported.toml"
  roster remove --pool pool-7
  timed "roster diff of those" shows pool-7 tessera-relay roster diff "$work/exported.toml" "$net/roster.toml"
  kill $server
  wait $server || true
  for id in 0 1 2; do stop_relay "$id"; done
}
