#!/usr/bin/python3
"""Every client that has a chain to a relay must get each block (P2), also if that relay's key was
revoked a second before a hijack. Three clients then hear only that relay, and reach it only by a
one-way path. It runs in virtual time. With --control another relay's key is revoked.
"""
import json

from kit.harness import CONTROL, DIR, known_bug, run, verdict

(DIR / "scenario.toml").write_text(
    f"""seed = 2
relays = 3
nodes = 40
pools = 2
network = {{mesh_rtt_ms = 60}}
client_class = [
  {{name = "hosted", share = 0.5, serving_percent = 100, rtt_ms = 40, uplink_mbit = 100}},
  {{name = "far", share = 0.5, rtt_ms = 300, clients_per_address = 3}}]
pool_class = [{{count = 2, rtt_ms = 20}}]
block = [{{at_s = 0, bytes = 200000}}, {{at_s = 3, bytes = 200000}}]
event = [
  {{at_s = 0, do = "revoke", relays = [{0 if CONTROL else 1}]}},
  {{at_s = 1, do = "hijack", prefixes = 8}}]
"""
)
run("tessera-lab", "run", DIR / "scenario.toml", "--virtual", "--out", DIR / "out")
summary = json.loads((DIR / "out/summary.json").read_text())
broken = summary["violations"]
assert not summary["void"], summary["void"]
assert broken or CONTROL, "the bug no longer shows, so take its mark off"
known_bug("neighbour-1605")
verdict(
    not broken,
    broken,
    bounded=all(each["promise"] == "P2" and each["count"] <= 3 for each in broken),
)
