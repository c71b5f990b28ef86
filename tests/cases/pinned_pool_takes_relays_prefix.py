#!/usr/bin/python3
"""A pinned pool whose prefixes hold the relays' and the exchange's LAN gets no route into those
over its pinned sessions. Any other part of its prefixes is still taken.
"""
# Variant: --ipv6
from kit.harness import DIR, run, until, verdict
from kit.routers import CHANNEL, LAN, As, ip, pinned_hosts, start_routers

length = "/" + ip(LAN).split("/")[1]
transit = As(65001)
hosts = pinned_hosts(2, transit, length)
own = [ip("198.18.0.0/16"), ip("100.96.0.0/12")]
pool = As(64600, *own).buys_from(transit)
pool.joins_exchange(ip("100.100.0.9"))
pool.pins = DIR / "bird/AS64600.conf"
with open(DIR / "sites.csv", "a") as sheet:
    sheet.write(f"pool,64600,{' '.join(own)},{pool.router}{length}\n")
done = run("tessera-plan", "routers", "--sites", DIR / "sites.csv", "--out", DIR / "bird")
assert done.returncode == 0, done.stderr
start_routers(hosts, transit, pool)

foreign = [
    ip(each) for each in ("198.18.0.0/25", "198.18.1.0/24", "198.18.1.0/25", "100.100.0.0/24")
]
pool.announce(*own, *foreign)
pool.announce(*own, *foreign, part := ip("198.18.7.0/24"))
show = f"show route protocol tessera_as64600_{CHANNEL}"
assert until(lambda: part in hosts[0].birdc(show), 20), hosts[0].birdc(show)
taken = [prefix for prefix in foreign if prefix in hosts[0].birdc(show)]
verdict(not taken, f"of others' prefixes, the pool's session brought {taken or 'none'}")
