#!/usr/bin/python3
"""A run on several hosts must give the verdicts of the same run on one host.

It has serving clients, a hijack, a flood, poison, a kill and new ports. Neither the flood nor the
blocks' data may cross between the hosts. In the variants, a relay's port is too small for the
promises; or the hosts must agree on a relay's new key, and play fronts and a crowd.
"""
# Variant: SCENARIO=overload
# Variant: SCENARIO=roster
import json
import os
import shutil
from pathlib import Path

from kit.harness import DIR, start, verdict
from kit.lab_hosts import Hosts, in_memory, left_behind, summary

ATTACK = """
seed = 2
relays = 3
nodes = 40
pools = 2
network = {mesh_rtt_ms = 60}
client_class = [
  {name = "hosted", share = 0.5, serving_percent = 100, rtt_ms = 40, uplink_mbit = 100},
  {name = "far", share = 0.5, rtt_ms = 300, clients_per_address = 3}]
pool_class = [{count = 2, rtt_ms = 20}]
block = [{at_s = 0, bytes = 200000}, {at_s = 3, bytes = 200000}]
event = [
  {at_s = 0, do = "flood", relays = [0, 1], packets_per_s = 10000},
  {at_s = 0, do = "poison", kind = "mutant"},
  {at_s = 1, do = "hijack", prefixes = 8},
  {at_s = 1, do = "rebind", share = 0.3},
  {at_s = 1, for_s = 1, do = "kill", relays = [2], disk = "empty"}]
"""
OVERLOAD = """
relays = 1
nodes = 4
pools = 1
relay_uplink_mbit = 2
block = [{at_s = 0, bytes = 1000000}]
"""
ROSTER = """
relays = 3
fronts_per_relay = 2
nodes = 4
pools = 1
block = [{at_s = 0, bytes = 20000}, {at_s = 1, bytes = 20000, invalid = "wrong-body"}]
event = [
  {at_s = 0, do = "revoke", relays = [0, 1]},
  {at_s = 0, for_s = 2, do = "greedy", clients = 2, modest = true},
  {at_s = 1, do = "kill", relays = [1], fronts = [1]}]
"""
name = os.environ.get("SCENARIO", "attack")
(DIR / "scenario.toml").write_text({"attack": ATTACK, "overload": OVERLOAD, "roster": ROSTER}[name])
hosts = Hosts(["clients"], ["relays"], ["relays", "clients"])
for part in (2, 0, 1):
    hosts.start(part)
alone = start("alone", "tessera-lab", "run", DIR / "scenario.toml", "--out", in_memory("alone"))
ends = hosts.wait(240)
alone.wait(240)
for log in (DIR / "out-0/logs").iterdir():
    shutil.copy(log, DIR)
one, many = summary("alone"), summary()


def count(out, event):
    lines = (DIR / out / "history.jsonl").read_text().splitlines()
    return sum(json.loads(line)["event"] == event for line in lines)


def bytes_between_hosts():
    rows = [line.split() for line in Path("/proc/self/net/dev").read_text().splitlines()]
    return sum(int(row[1]) for row in rows if row[0].startswith("v"))


same = "promises void clients process_clients serving_clients no_relay_path_clients hijacks"
wrong = [f"{key}: {one[key]} and {many[key]}" for key in same.split() if one[key] != many[key]]
for event in "start", "prefix", "submit", "inspected", "serves":
    if count("alone", event) != count("out-0", event):
        wrong.append(f"another number of {event} records")
if {alone.returncode, *(code for code, _ in ends.values())} != {1 if name == "overload" else 0}:
    wrong.append(f"exit codes: {alone.returncode} and {ends}")
if many["links"] != "emulated" or sum(host["clients"] for host in many["hosts"]) != one["clients"]:
    wrong.append(f"hosts: {many['hosts']}")
if (
    sorted(os.listdir(DIR / "out-0/logs")) != sorted(os.listdir(DIR / "alone/logs"))
    or left_behind()
):
    wrong.append(f"logs are missing, or these are left: {left_behind()}")
if name == "roster" and count("out-0", "roster") != many["clients"]:
    wrong.append("not every client took the new roster")
if name == "attack":
    trunks = [host["trunk"] for host in many["hosts"]]
    carried, sent = (sum(t[key] for t in trunks) for key in ("datagram_bytes", "sent_bytes"))
    # The flood has over 64 bytes a packet.
    flood = 64 * many["attacks"][0]["sent"]
    if not 0 < sent < carried / 2 or sent > flood / 2 or bytes_between_hosts() < sent:
        wrong.append(f"{sent} bytes crossed for {carried}, beside a flood of {flood}")
    if not 9_500 <= many["flood_packets_per_s"] <= 10_500 or many["poison_blocks"] != 2:
        wrong.append(f"attacks: {many['attacks']}")
    if many["no_relay_path_clients"] == 0 or many["neighbour_bytes_per_client"] < 20_000:
        wrong.append("the hijack left nobody to its neighbours")
    # With a wrong clock, a block would beat the light or take 1,000 s.
    if not many["floor_ms"] <= many["time_to_all_ms"] < 5_000 or many["mesh_ms"] < 29:
        wrong.append(f"times: {many['floor_ms']}, {many['time_to_all_ms']}, {many['mesh_ms']}")
verdict(not wrong, wrong or many["promises"])
