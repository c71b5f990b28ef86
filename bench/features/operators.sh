# shellcheck shell=bash disable=SC2154
# The figures of a pool's bridge, of hooks and of roster changes: three relays on loopback.

pools=350 burst_blocks=1000

call_bridge() {
  curl --silent --noproxy '*' --data-binary "@$work/call.json" 127.0.0.1:8404 |
    jq --exit-status '.error == null and .result == null' >/dev/null || fail "submitblock failed"
}
submitblock() {
  local files=("$chain/$2"/*)
  printf '{"id":1,"method":"submitblock","params":["%s"]}' "$(basenc --base16 -w0 "${files[0]}")" \
    >"$work/call.json"
  timed "submitblock at a bridge, to its answer: $1" call_bridge
}
hook_saw() { grep -qs "$(newest "$1")" "$work/hook"; }

relay_command() { tessera-relay "$1" --config "$net/relay-$2/relay.toml" "${@:3}"; }
roster() { tessera-relay roster "$1" --roster "$net/roster.toml" "${@:2}" >/dev/null; }
sign_roster() { roster sign --key-file "$work/signer.key"; }
has_serial() { [[ $(relay_command status "$1" --json | jq .roster.serial) == "$2" ]]; }
client_status() { tessera-client status "$@" >/dev/null; }

# Only relay 0 reads the file that is edited.
start_with_signed_roster() {
  tessera-lab init --dir "$net" --relays 3 --pools $pools >/dev/null
  roster add-signer --key "$(tessera-relay keygen "$work/signer.key")"
  timed "roster sign, with $pools pools" sign_roster
  cp "$net/roster.toml" "$net/first.toml"
  sed -i 's/roster.toml/first.toml/' "$net"/relay-[12]/relay.toml
  for id in 0 1 2; do start_relay "$id"; done
  for id in 0 1 2; do relay_command status "$id" --wait 30 >/dev/null; done
}

reload_until() {
  relay_command reload 0 >/dev/null
  await "$@"
}
moved_relay_is_ready() { has_serial 1 2 && relay_command status 1 >/dev/null; }

operators() {
  net=$work/signed-net chain=$work/pool-chain
  write_chain "$chain" --seed $RANDOM --group empty 1 0 --group one 1 1500000 --group largest 1 4000000 \
    --group burst $burst_blocks 1000
  start_with_signed_roster
  submit prefix
  tessera-client bridge --roster "$net/first.toml" --key "$net/pool.key" --state "$work/bridge" \
    --rpc 8404 --on-newest-tip "sleep 0.1; echo \$TESSERA_HASH >'$work/hook'" 2>"$work/bridge.log" &
  local bridge=$!
  await hook_saw prefix
  submitblock "an empty block" empty
  submitblock "1.5 MB" one
  submitblock "4 MB" largest
  submit burst
  timed "a hook of 0.1 s: from $burst_blocks blocks being saved to its last run" \
    await hook_saw burst
  timed "tessera-client status --state" client_status --state "$work/bridge"
  timed "tessera-client status --roster" client_status --roster "$net/first.toml"

  roster move --relay 1 --address 127.0.0.2:8400 --mesh-address 127.0.0.2:8401
  sign_roster
  timed "a move: from another relay's reload to being ready" reload_until moved_relay_is_ready
  roster remove --relay 2
  sign_roster
  timed "a revocation: from a reload to the bridge" reload_until grep -q 'serial 3' "$work/bridge.log"
  kill $bridge
  wait $bridge
  for id in 0 1 2; do stop_relay "$id"; done
}
