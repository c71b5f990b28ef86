#!/usr/bin/python3
"""--api listens on loopback, gives a web page nothing, and answers bad input and a reader beyond
its limit with a clear error. Readers that never read delay no other, and free their places when
they go.
"""
import socket
import subprocess

from kit import chain
from kit.api import PORT, Reader, get, is_up
from kit.harness import DIR, ROSTER, start, until, verdict
from kit.neighbours import relays
from kit.operators import save

MOST_READERS, UNKNOWN = 256, "ab" * 32


def idle_reader():
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    connection.connect(("127.0.0.1", PORT))
    connection.sendall(f"GET /events?after={old[0].hash} HTTP/1.1\r\n\r\n".encode())
    return connection, connection.recv(12)


relays()
save(old := chain.empty_chain(20))
flags = "--api", PORT, "--blocks", DIR / "blocks"
start("client", "tessera-client", "follow", "--roster", ROSTER, *flags)
assert until(is_up, 10)
listening = subprocess.check_output(["ss", "-Hltn", f"sport = {PORT}"], text=True).split()[3::5]
assert listening == [f"127.0.0.1:{PORT}"], listening

pages = "/status", f"/block/{old[0].hash}", f"/events?after={old[0].hash}"
signs = (
    {"Origin": "http://example.com"},
    {"Host": f"example.com:{PORT}"},
    {"Host": "localhost.example.com"},
    {"Host": "127.0.0.1.example.com"},
    {"Sec-Fetch-Site": "cross-site"},
)
due = [(403, page, sign) for page in pages for sign in signs] + [
    (200, "/status", {"Host": f"localhost:{PORT}"}),
    (200, "/status", {"Host": f"[::1]:{PORT}"}),
    (400, "/events?after=12", {}),
    (400, "/events?from=12", {}),
    (400, "/events", {"Last-Event-ID": "12"}),
    (400, "/block/../state", {}),
    (404, f"/events?after={UNKNOWN}", {}),
    (404, f"/block/{UNKNOWN}", {}),
    (404, "/", {}),
]
wrong = [(page, sign, got) for status, page, sign in due if (got := get(page, sign))[0] != status]

save(more := chain.empty_chain(12, old[-1]))
reader = Reader(old[-1].hash)
assert until(lambda: reader.top() == more[-1].hash, 10), reader.lines
damaged = DIR / f"blocks/{more[0].hash}.raw"
assert until(damaged.exists, 10)
damaged.write_bytes(more[0].raw[:-1] + b"\1")
assert get(f"/block/{more[0].hash}") == (200, more[0].raw)

idle = [idle_reader() for _ in range(MOST_READERS)]
answers = [answer for _, answer in idle]
assert answers == [b"HTTP/1.1 200"] * (MOST_READERS - 1) + [b"HTTP/1.1 503"], answers
save(last := chain.empty_chain(100, more[-1]))
assert until(lambda: reader.top() == last[-1].hash, 10) and is_up(), reader.lines[-3:]
for connection, _ in idle:
    connection.close()
assert until(lambda: idle_reader()[1] == b"HTTP/1.1 200", 10)
verdict(not wrong and not reader.faults, f"wrong: {wrong}; faults: {reader.faults}")
