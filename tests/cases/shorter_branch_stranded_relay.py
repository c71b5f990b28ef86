#!/usr/bin/python3
"""A relay whose peers have pruned what it needs must say so, and recover by a snapshot and a
reload.

The `tessera` preset. While relay 2 is down at height 2,515, a shorter branch with more work
wins, and its peers prune. With --control relay 2 is down at 2,315, which is below where its
peers end.
"""
from kit.harness import CONTROL, ready, relay, run, settings, until, verdict
from kit.preset_chain import give, grow, init_preset, relay_status, rivals, stop

base, slow, quick = rivals()
light = [slow] + grow(slow, 300 if CONTROL else 500)
heavy = [quick] + grow(quick, 400, tag=1)
init_preset(3)
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
assert give(base + light).returncode == 0 and until(
    lambda: all(light[-1].hash in relay_status(i) for i in range(3)), 10
)
stop(relays[2])
assert give(heavy[:130]).returncode == 0
for i in (0, 1):
    stop(relays[i])
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
    relay(i)
    assert ready()
for i in range(130, len(heavy), 10):
    assert give(heavy[i : i + 10]).returncode == 0
relay(2)
says_so = until(lambda: "pruned" in relay_status(2), 10)
assert (
    run(
        "tessera-relay", "snapshot", "--config", settings(0), "--depth", 20, "--update-roster"
    ).returncode
    == 0
)
assert run("tessera-relay", "reload", "--config", settings(2)).returncode == 0
recovered = until(lambda: heavy[-1].hash in relay_status(2), 25)
verdict(
    says_so and recovered,
    f"says that its peers have pruned: {says_so}; recovered by the snapshot: {recovered}; "
    + " | ".join(relay_status(2).split("\n")[:2]),
)
