"""One router, which is this namespace, with a namespace behind it for each host."""
import os
import re
import subprocess
import threading
import time
from contextlib import contextmanager

from kit.harness import STARTED, sh, until
from recorder.distance import DEVICE
from recorder.log import NUMBERS, OVER, note

_CUTS, _LOSS, _LOCK = {}, {}, threading.Lock()
_AGAIN = f"iifname {DEVICE} accept"  # With distance, a packet passes the router twice.


def _feed(words, lines):
    subprocess.run(words, input="\n".join(lines) + "\n", text=True, check=True)


def _nft(*lines):
    _feed(["nft", "-f", "-"], lines)


def make_router():
    sh("echo 1 > /proc/sys/net/ipv4/ip_forward")
    _nft(
        "add table ip soak",
        "add set ip soak cut { type ipv4_addr . ipv4_addr; }",
        "add chain ip soak counts { type filter hook forward priority -2; }",
        "add chain ip soak firewall { type filter hook forward priority -1; }",
        "add chain ip soak faults { type filter hook forward priority 0; }",
        f"add rule ip soak counts {_AGAIN}",
    )


def make_host(name, addresses):
    """Returns the namespace's file. The router's end of its line has the host's name."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "3000"], start_new_session=True)
    STARTED.append(holder)
    space, first, gate = f"/proc/{holder.pid}/ns/net", addresses[0], addresses[0][:-1] + "1"
    assert until(lambda: os.readlink(space) != os.readlink("/proc/self/ns/net"), 10)
    outside = [
        f"link add name {name} type veth peer name eth0 netns {holder.pid}",
        f"link set dev {name} up",
        f"addr add {gate}/24 dev {name}",
        *(f"route add {address}/32 via {first}" for address in addresses[1:]),
    ]
    inside = [
        "link set lo up",
        "link set dev eth0 up gso_max_segs 1",
        f"addr add {first}/24 dev eth0",
        f"route add default via {gate}",
        *(f"addr add {address}/32 dev eth0" for address in addresses[1:]),
    ]
    _feed(["ip", "-b", "-"], outside)
    _feed(["nsenter", f"--net={space}", "ip", "-b", "-"], inside)
    return space


def as_set(addresses):
    return "{ " + ", ".join(addresses or ["10.255.0.1"]) + " }"


def block_udp(addresses):
    rule = "add rule ip soak firewall meta l4proto udp ip"
    _nft(*(f"{rule} {side} {as_set(addresses)} drop" for side in ("saddr", "daddr")))


def count_packets(matches):
    """Returns a function that gives the count for each name in `matches`."""
    _nft(*(f"add rule ip soak counts {match} counter" for match in matches.values()))

    def read():
        listed = subprocess.check_output("nft list chain ip soak counts".split(), text=True)
        return dict(zip(matches, map(int, re.findall(r"packets (\d+)", listed))))

    return read


def _apply():
    lines = ["flush chain ip soak faults", "flush set ip soak cut"]
    lines.append(f"add rule ip soak faults {_AGAIN}")
    lines.append("add rule ip soak faults ip saddr . ip daddr @cut drop")
    if pairs := {f"{a} . {b}" for each in _CUTS.values() for a, b in each}:
        lines.append(f"add element ip soak cut {as_set(pairs)}")
    for address, percent in _LOSS.items():
        lose = f"{address} numgen random mod 100 < {percent} drop"
        lines += [f"add rule ip soak faults ip {side} {lose}" for side in ("saddr", "daddr")]
    _nft(*lines)


def _pairs(sources, targets, both_ways):
    pairs = [(a, b) for a in sources for b in targets if a != b]
    return pairs + [(b, a) for a, b in pairs if both_ways]


@contextmanager
def rules(*lines):
    """They have a chain of their own, so that no other fault resets their limits."""
    chain = f"ip soak own{next(NUMBERS)}"
    hook = f"add chain {chain} {{ type filter hook forward priority 1; }}"
    _nft(hook, *(f"add rule {chain} {line}" for line in lines))
    yield
    _nft(f"flush chain {chain}", f"delete chain {chain}")


@contextmanager
def excused(what, sources, targets):
    """No deadline is owed on these paths meanwhile, but they may still pass something."""
    began = time.time()
    yield
    note("spoiled", what=what, since=began - time.time(), pairs=_pairs(sources, targets, True))


def spoil(what, action, sources, targets, seconds):
    """Does so to the datagrams of each of these paths."""
    paths = [f"ip saddr {a} ip daddr {b}" for a, b in _pairs(sources, targets, False)]
    lines = (f"{path} meta l4proto udp {action}" for path in paths)
    with excused(what, sources, targets), rules(_AGAIN, *lines):
        OVER.wait(seconds)


def cut(name, sources, targets, seconds, both_ways=True, number=None):
    pairs, number = _pairs(sources, targets, both_ways), number or next(NUMBERS)
    with _LOCK:
        note("cutting", id=number, name=name, pairs=pairs)
        _CUTS[number] = pairs
        _apply()
        note("cut", id=number)
    OVER.wait(seconds)
    with _LOCK:
        note("healing", id=number)
        del _CUTS[number]
        _apply()
        note("healed", id=number)


@contextmanager
def lossy(host, percent):
    note("weak", who=host.name, what=f"loss{percent}")
    with _LOCK:
        _LOSS[host.addresses[0]] = percent
        _apply()
    yield
    with _LOCK:
        del _LOSS[host.addresses[0]]
        _apply()
    note("strong", who=host.name, what=f"loss{percent}")


@contextmanager
def slow(host, mbit):
    shape, there = f"root tbf rate {mbit}mbit burst 32k latency 60ms", " ".join(host.there)
    note("weak", who=host.name, what=f"slow{mbit}")
    sh(f"tc qdisc add dev {host.name} {shape} && {there} tc qdisc add dev eth0 {shape}")
    yield
    sh(f"tc qdisc del dev {host.name} root && {there} tc qdisc del dev eth0 root")
    note("strong", who=host.name, what=f"slow{mbit}")
