#!/usr/bin/python3
"""An incident appears within 30 s, and lasts until the clients are back. Half of the nodes and a
pool with 40% are cut off. 3 s later one signed edition moves the three relays' addresses, and no
relay is stopped. 35 s after that, some relay must show the incident.

With --control nothing moves.
"""
import shutil
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, ask, edit, give_own_rosters, keygen, publish, save, sign

RELAYS, first = range(3), DIR / "first.toml"

init(len(RELAYS), 2)
sh("ip route add local 10.100.0.0/15 dev lo")
for i in RELAYS:
    sh(f"ip addr add 10.7.{i}.1/32 dev lo && ip addr add 10.8.{i}.1/32 dev lo")
    addresses = "--address", f"10.7.{i}.1:8400", "--mesh-address", f"10.7.{i}.1:8401"
    edit(ROSTER, "move", "--relay", i, *addresses)
    add_setting(i, "pool_percent = { pool-0 = 40, pool-1 = 60 }")
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(len(RELAYS))
shutil.copy(ROSTER, first)
for i in RELAYS:
    relay(i)
assert ready(relays=len(RELAYS))
clients = [Run("--bind", f"10.{100 + n % 2}.{n}.1", roster=first) for n in range(12)]
for address, key in ("10.101.99.1", "pool.key"), ("10.100.99.1", "pool-1.key"):
    clients.append(Run("--bind", address, "--key", DIR / "net" / key, roster=first))
assert until(lambda: all(client.state() == "fresh" for client in clients), 10)
time.sleep(12)

sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    " add rule inet cut in ip saddr 10.101.0.0/16 drop; add rule inet cut in ip daddr"
    " 10.101.0.0/16 drop'"
)
time.sleep(3)
save(chain.empty_chain(1))
if not CONTROL:
    for i in RELAYS:
        edit(ROSTER, "move", "--relay", i, "--address", f"10.8.{i}.1:8400")
    publish(0, RELAYS)
time.sleep(3)


def reports():
    return [ask(i, "report") for i in RELAYS]


seen = until(lambda: any(report["incidents"] for report in reports()) or time.sleep(1), 32)
verdict(
    seen,
    f"{sum(client.state() != 'fresh' for client in clients)} of 14 clients are cut off. Incidents,"
    " p2_percent and clients_left_out:"
    f" {[(len(r['incidents']), r['p2_percent'], r['clients_left_out']) for r in reports()]}",
)
