#!/usr/bin/python3
"""With --proxy a client gets blocks, freshness and receipts, and nothing leaves by any other way.

The proxy is microsocks, and alone knows the server's name. tcpdump records all that the client's
host sends, to its name server too, also while the proxy is down. With --control the clients have
no proxy, and the capture must show that.
"""
# Variant: --control
import shutil
import subprocess

from kit.bridges import save, stop
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, DIR, ROSTER, other_host, output, sh, start, state, until, verdict
from kit.neighbours import tip_of
from kit.tcp import PORT, follower, list_servers, route, socks_server, volunteer

PROXY = () if CONTROL else ("--proxy", "socks5://ann:s3cret@10.7.0.9:1080")


def client(label, *flags):
    return start(label, "tessera-client", *flags, "--roster", ROSTER, before=there)


def captured(expression):
    words = "tcpdump", "-nr", DIR / "capture", f"(ip or udp or tcp) and ({expression})"
    return subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()


relays_for_other_hosts()
volunteer("server", "10.7.0.1")
list_servers("volunteer.test")
for name, text in {
    "hosts": "10.7.0.1 volunteer.test",
    "resolv.conf": "nameserver 10.9.0.1",
    "nsswitch.conf": "hosts: files dns",
}.items():
    (DIR / name).write_text(text + "\n")
    sh(f"mount --bind {DIR / name} /etc/{name}")
there = other_host()
start(
    "tcpdump",
    shutil.which("tcpdump"),
    "-Z",
    "root",
    "--immediate-mode",
    "-s",
    128,
    "-Uni",
    "any",
    "-w",
    DIR / "capture",
    before=there,
)
assert until(lambda: "listening" in output("tcpdump"), 10), output("tcpdump")
there += ["unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /etc/hosts && exec "$@"', "-"]
proxy = socks_server("10.7.0.9", "-u", "ann", "-P", "s3cret")

blocks = padded_chain(3, 500_000)
follower("client", *PROXY, before=there)
pool = "--key", DIR / "net/pool.key", "--neighbour", f"tcp://volunteer.test:{PORT}"
client("bridge", "bridge", *pool, *PROXY)
assert until(
    lambda: state("client") == "fresh" and "status: fresh" in output("bridge"), 15
), output("client") + output("bridge")
assert save(blocks[:1]).returncode == 0
(DIR / "own.raw").write_bytes(blocks[1].raw)
submit = "submit", DIR / "own.raw", "--timeout", 10, "--state", DIR / "client"
assert client("submit", *submit, *PROXY).wait() == 0, output("submit")
assert until(lambda: tip_of("client") == blocks[1].hash, 5), output("client")
if CONTROL:
    verdict(captured("udp port 53") and captured("udp and host 10.8.0.1"), "the capture sees leaks")

assert until(lambda: route("client") == "tcp", 5), output("client")
for refused in submit, ("bridge", "--connect", "node.test:8333", *PROXY):
    assert client("refused", *refused).wait(10) == 2, output("refused")
stop(proxy)
assert until(lambda: state("client") == "stale", 6), output("client")
assert save(blocks[2:]).returncode == 0
socks_server("10.7.0.9", "-u", "ann", "-P", "s3cret")
assert until(lambda: (state("client"), tip_of("client")) == ("fresh", blocks[2].hash), 10), output(
    "client"
)
assert "the proxy 10.7.0.9:1080: Connection refused" in output("client")
assert "s3cret" not in output("client") + output("bridge")
by_proxy = "tcp and host 10.7.0.9 and port 1080"
leaks = captured(f"not ({by_proxy})")
verdict(captured(by_proxy) and not leaks, f"beside the proxy it sent {leaks[:5]}")
