#!/usr/bin/python3
"""A host that is absent, or has another seed, scenario, build or file of hosts, makes the run void.

Every part must end, and say which host it was and what was wrong with it. A part 0 that is started
twice is refused, and one that is started again while another waits is met again.
"""
import subprocess

from kit.harness import BIN, DIR, output, run, until, verdict
from kit.lab_hosts import Hosts, left_behind, summary

SMALL = "relays = 1\nnodes = 1\npools = 1\nblock = [{at_s = 0, bytes = 9000}]\n"
(DIR / "other").mkdir()
for folder, base in (DIR, SMALL), (DIR / "other", SMALL.replace("9000", "9001")):
    (folder / "scenario.toml").write_text('base = "base.toml"\n')
    (folder / "base.toml").write_text(base)
hosts = Hosts(["clients"], ["relays"], ["clients"])
(DIR / "other/hosts.toml").write_text(
    (DIR / "hosts.toml").read_text().replace('["clients"]', "[]", 1)
)
rebuilt = f'mount --bind {BIN}/tessera-fast {BIN}/tessera-front && exec "$@"'
wrong = []


def expect(reason, *flags, usual=(), **odd):
    hosts.parts.clear()
    hosts.start(0, *usual)
    hosts.start(1, *usual)
    if flags or odd:
        hosts.start(2, *flags, **odd)
    ends = hosts.wait(100)
    if reason not in summary()["void"][0] or summary()["promises_held"] or left_behind():
        wrong.append((reason, summary(), left_behind()))
    if not all(code == 2 and "The run is void" in line for code, line in ends.values()):
        wrong.append((reason, ends))
    return [line for _, line in ends.values()]


def expect_of_all(reason, *flags, **odd):
    if not all(reason in line for line in expect(reason, *flags, **odd)):
        wrong.append((reason, "not every part says so"))


expect_of_all("part 2 (lab-2:7400) has another seed", "--seed", 5)
expect_of_all("part 2 (lab-2:7400) has another scenario", scenario="other/scenario.toml")
expect_of_all(
    "part 2 (lab-2:7400) has another build", before=["unshare", "--mount", "sh", "-c", rebuilt, "-"]
)
expect("part 2 (lab-2:7400) did not come within 2 s", usual=("--wait", 2))
expect_of_all("part 2 (lab-2:7400) has another file of hosts", hosts="other/hosts.toml")


def is_called():
    sockets = subprocess.check_output([*hosts.there[0], "ss", "-Htn", "state", "established"])
    return b":7400" in sockets


hosts.parts.clear()
hosts.start(0)
hosts.start(1)
assert until(is_called, 60)
flags = "--hosts", DIR / "hosts.toml", "--part", 0, "--out", DIR / "out-0", "--wait", 1
twin = run("tessera-lab", "run", DIR / "scenario.toml", *flags)
if twin.returncode != 2 or "running already" not in twin.stderr:
    wrong.append(twin)
hosts.parts[0].kill()
hosts.parts[0].wait()
hosts.start(0)
if not until(lambda: "Waiting" in output("part-0") and is_called(), 60):
    wrong.append("part 1 did not call part 0 again")
verdict(not wrong, wrong or "each run was void, with its reason")
