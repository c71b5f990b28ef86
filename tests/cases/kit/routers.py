"""A small internet of BIRD routers, with a network namespace for each AS and one exchange.

It is of IPv6 if the case is run with --ipv6. Addresses are written as IPv4, and `ip` maps them.
"""
import ipaddress
import itertools
import os
import re
import shutil
import subprocess
import sys

from kit.harness import DIR, ROSTER, ready, run, settings, sh, start, until
from kit.operators import edit, keygen

IPV6 = "--ipv6" in sys.argv
CHANNEL = "ipv6" if IPV6 else "ipv4"
LAN = "100.100.0.0/22"
PREFERENCE = {"customer": 300, "peer": 200, "provider": 100}
LINKS = itertools.count(1)

os.environ["PATH"] += ":/usr/sbin:/sbin"
sh("mount -t tmpfs tmpfs /run && ip link add name exchange up type bridge")


def ip(text):
    """An address or a prefix in the case's family. A /24 becomes a /48."""
    if not IPV6:
        return text
    address, _, length = text.partition("/")
    mapped = ipaddress.IPv6Address(0x3FFF00 << 104 | int(ipaddress.IPv4Address(address)) << 72)
    return f"{mapped}/{int(length) + 24}" if length else str(mapped + 1)


def endpoint(address, port):
    return f"[{address}]:{port}" if IPV6 else f"{address}:{port}"


class As:
    """It follows the usual policy, and takes prefixes of any length."""

    def __init__(self, asn, *prefixes):
        self.asn, self.name, self.prefixes = asn, f"as{asn}", list(prefixes)
        self.sessions, self.pins, self.running = [], None, False
        self.there = ["ip", "netns", "exec", self.name]
        sh(f"ip netns add {self.name} && ip -n {self.name} link set lo up")
        self.sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        for scope in "all", "default":
            self.sh(f"sysctl -qw net.ipv4.conf.{scope}.rp_filter=0")
            self.sh(f"sysctl -qw net.ipv6.conf.{scope}.accept_dad=0")

    def sh(self, line):
        done = subprocess.run([*self.there, "sh", "-c", line], capture_output=True, text=True)
        return done.stdout + done.stderr

    def host(self, address):
        self.sh(f"ip addr add {address} dev lo")
        return address

    def _attach(self, link, address):
        self.sh(f"ip addr add {address} dev {link} && ip link set {link} up")

    def buys_from(self, provider):
        n = next(LINKS)
        sh(f"ip link add l{n} netns {self.name} type veth peer name l{n} netns {provider.name}")
        ends = (self, provider, 1, "provider"), (provider, self, 2, "customer")
        for end, other, last, role in ends:
            end._attach(f"l{n}", ip(f"10.1.{n}.{last}") + ("/48" if IPV6 else "/24"))
            end.sessions.append((ip(f"10.1.{n}.{3 - last}"), other.asn, role))
        return self

    def joins_exchange(self, address):
        sh(f"ip link add x{self.asn} up master exchange type veth peer name ix netns {self.name}")
        self._attach("ix", f"{address}/{ip(LAN).split('/')[1]}")
        self.router = address

    def birdc(self, words):
        return self.sh(f"birdc -s {DIR}/{self.name}.ctl '{words}'")

    def configure(self):
        """With `pins`, it follows the steps at the top of that file. The lowest AS wins a tie."""
        text = f"router id {self.asn};\nprotocol device {{}}\n"
        text += f"protocol kernel {{ {CHANNEL} {{ export all; }}; }}\n"
        text += f'include "{self.pins}";\n' if self.pins else ""
        routes = "".join(f"route {prefix} blackhole; " for prefix in self.prefixes)
        text += f"protocol static own {{ {CHANNEL}; {routes}}}\n"
        guard = "if tessera_more_specific() then reject;" if self.pins else ""
        keep = f"if source != RTS_STATIC && bgp_local_pref != {PREFERENCE['customer']} then reject;"
        for n, (address, asn, role) in enumerate(self.sessions):
            text += f"""protocol bgp plain{n} {{
              local as {self.asn}; neighbor {address} as {asn}; connect delay time 1;
              connect retry time 1; error wait time 1, 2;
              {CHANNEL} {{
                import filter {{ {guard} bgp_local_pref = {PREFERENCE[role]}; accept; }};
                export filter {{ {"" if role == "customer" else keep} accept; }};
              }}; }}\n"""
        file = DIR / f"{self.name}.conf"
        file.write_text(text)
        if self.running:
            assert "econfigur" in (said := self.birdc("configure")), said
            return
        self.running = True
        self.start(
            self.name, shutil.which("bird"), "-f", "-c", file, "-s", f"{DIR}/{self.name}.ctl"
        )

    def announce(self, *prefixes):
        self.prefixes = list(prefixes)
        self.configure()

    def origins(self):
        """The AS from which its best route to each prefix comes. It is "" for its own."""
        routes = re.findall(
            r"(?m)^(\S+/\d+) .*?(?:\[AS(\d+).\])?$", self.birdc("show route primary")
        )
        return dict(routes)

    def way_to(self, address):
        return self.sh(f"ip route get {address}").split("\n")[0]

    def start(self, label, name, *args):
        return start(label, name, *args, before=self.there)


def relay_address(i):
    return ip(f"198.18.{i}.1")


def pinned_hosts(count, provider, link_length=""):
    """Hosts on the exchange, with the files that `tessera-plan routers` writes for them."""
    hosts, rows = [], ["role,asn,prefix,router"]
    for i in range(count):
        hosts.append(host := As(64700 + i, ip(f"198.18.{i}.0/24")).buys_from(provider))
        host.host(relay_address(i))
        host.joins_exchange(ip(f"100.100.0.{i + 1}"))
        host.pins = DIR / f"bird/AS{host.asn}.conf"
        rows.append(f"relay,{host.asn},{host.prefixes[0]},{host.router}{link_length}")
    (DIR / "sites.csv").write_text("\n".join(rows) + "\n")
    done = run("tessera-plan", "routers", "--sites", DIR / "sites.csv", "--out", DIR / "bird")
    assert done.returncode == 0, done.stderr
    return hosts


def ways_between(hosts):
    """For each host and each other's relay: "exchange", "transit" or None."""
    pairs = itertools.permutations(range(len(hosts)), 2)
    ways = (hosts[i].way_to(relay_address(j)) for i, j in pairs)
    return {"exchange" if " dev ix " in w else "transit" if " via " in w else None for w in ways}


def start_routers(hosts, *others):
    """Returns once the pins hold, and all that the hosts' provider should hear has come."""
    for each in *others, *hosts:
        each.configure()
    provider = next(each for each in others if each.asn == hosts[0].sessions[0][1])
    prefixes = {prefix for each in (*others, *hosts) for prefix in each.prefixes}
    assert until(lambda: ways_between(hosts) == {"exchange"}, 30)
    assert until(lambda: prefixes <= provider.origins().keys(), 30)


def hijack(thief, transit, prefixes):
    thief.announce(*prefixes)
    taken = {(prefix, str(thief.asn)) for prefix in prefixes}
    assert until(lambda: taken <= transit.origins().items(), 20)


def start_relays(hosts, networks=(), pools=()):
    """As docs/deploying.md says. The relays' AS map has the hosts and these networks."""
    ROSTER.parent.mkdir(exist_ok=True)
    edit(ROSTER, "new", "--chain", "regtest")
    rows = [(*p.split("/"), each.asn) for each in (*hosts, *networks) for p in each.prefixes]
    (DIR / "pfx2as").write_text("".join(f"{p}\t{n}\t{asn}\n" for p, n, asn in rows))
    for i in range(len(hosts)):
        settings(i).parent.mkdir()
        flags = ["--relay", i, "--key", keygen(settings(i).parent / "relay.key")]
        flags += "--address", endpoint(relay_address(i), 8400)
        edit(ROSTER, "add-relay", *flags, "--mesh-address", endpoint(relay_address(i), 8401))
        settings(i).write_text(
            f'id = {i}\nroster = "../roster.toml"\nkeys = ["relay.key"]\nexpected_clients = 1000\n'
            f'uplink_mbit = 1000\nvalidation_threads = 1\nprefix_to_as = "{DIR}/pfx2as"\n'
        )
    for pool in pools:
        edit(ROSTER, "add-pool", "--pool", pool, "--key", keygen(DIR / f"{pool}.key"))
    started = [
        host.start(f"relay-{i}", "tessera-relay", "run", "--config", settings(i))
        for i, host in enumerate(hosts)
    ]
    assert ready(20, len(hosts))
    return started
