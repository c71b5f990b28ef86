"""Serving clients with a TCP port, a real SOCKS5 server, and hosts whose UDP is blocked."""
import shutil
import subprocess

from kit.harness import DIR, ROSTER, events, output, sh, start, state, until

PORT = 8443


def follower(label, *flags, **more):
    words = "follow", "--roster", ROSTER, "--state", DIR / label
    return start(label, "tessera-client", *words, *flags, **more)


def volunteer(label, address, *flags):
    sh(f"ip addr replace {address}/32 dev lo")
    ports = "--serve", f"{address}:8405", "--serve-tcp", f"{address}:{PORT}"
    process = follower(label, *ports, *flags)
    assert until(lambda: state(label) == "fresh" and listens(address, PORT), 15), output(label)
    return process


def listens(address, port):
    return bool(subprocess.check_output(["ss", "-Hltn", "src", f"{address}:{port}"]))


def socks_server(address, *flags):
    sh(f"ip addr replace {address}/32 dev lo")
    process = start("proxy", shutil.which("microsocks"), "-i", address, "-p", 1080, *flags)
    assert until(lambda: listens(address, 1080), 10), output("proxy")
    return process


def list_servers(*hosts):
    with open(ROSTER, "a") as file:
        file.writelines(f'\n[[server]]\naddress = "tcp://{host}:{PORT}"\n' for host in hosts)


def block_udp(address):
    sh(
        "nft 'add table ip blocked; add chain ip blocked in { type filter hook input priority 0; };"
        f" add rule ip blocked in ip saddr {address} meta l4proto udp drop;"
        " add chain ip blocked out { type filter hook output priority 0; };"
        f" add rule ip blocked out ip daddr {address} meta l4proto udp drop'"
    )


def open_udp():
    sh("nft delete table ip blocked")


def route(label):
    return ([None] + [line["via"] for line in events(label, "route")])[-1]


def lapses(label):
    """What it has said since it was first fresh, but for that."""
    states = [line["state"] for line in events(label, "status")]
    return [each for each in states[states.index("fresh") :] if each != "fresh"]
