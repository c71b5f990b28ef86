"""Times a new tip from the client's own `tip` line until the last of many --api readers has its
`connect`, beside readers that never read. Each block has 1 MB. Prints the median and the worst.
"""
import argparse
import selectors
import socket
import statistics
import subprocess
import time

from kit import chain
from kit.api import PORT, get, is_up
from kit.followers import padded_chain
from kit.harness import BIN, DIR, ROSTER, STARTED, start, until
from kit.neighbours import relays

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--readers", type=int, default=100)
parser.add_argument("--stalled", type=int, default=20)
parser.add_argument("--blocks", type=int, default=30)
options = parser.parse_args()


def reader():
    connection = socket.create_connection(("127.0.0.1", PORT))
    connection.sendall(f"GET /events?after={chain.GENESIS.hash} HTTP/1.1\r\n\r\n".encode())
    return connection


def delay_of(block):
    file = DIR / "block.raw"
    file.write_bytes(block.raw)
    submit = start("submit", "tessera-client", "submit", "--roster", ROSTER, file)
    texts, came = dict.fromkeys([client.stdout, *readers], b""), {}
    while len(came) < len(texts):
        ready = selector.select(10)
        assert ready, f"only {len(came)} have block {block.height}"
        for key, _ in ready:
            is_client = key.fileobj is client.stdout
            texts[key.fileobj] += (key.fileobj.read if is_client else key.fileobj.recv)(65536)
            line = f'"{"tip" if is_client else "connect"}","hash":"{block.hash}"'
            if line.encode() in texts[key.fileobj]:
                came.setdefault(key.fileobj, time.monotonic())
    assert submit.wait() == 0 and get(f"/block/{block.hash}") == (200, block.raw)
    return 1000 * (max(came.values()) - came[client.stdout])


relays()
command = BIN / "tessera-client", "follow", "--roster", ROSTER, "--api", str(PORT)
client = subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, start_new_session=True)
STARTED.append(client)
assert until(is_up, 10)
stalled = [reader() for _ in range(options.stalled)]
readers = [reader() for _ in range(options.readers)]
selector = selectors.DefaultSelector()
for each in client.stdout, *readers:
    selector.register(each, selectors.EVENT_READ)
delays = [delay_of(block) for block in padded_chain(options.blocks, 990_000)]
print(f"the last reader, ms: median {statistics.median(delays):.1f}, worst {max(delays):.1f}")
