#!/usr/bin/python3
"""The bridge may answer `notfound` only for a block that no relay holds (K18), so that a node far
behind catches up (K17).

Relay 0 keeps every block and is 20 ms away; relays 1 and 2 keep the newest 100. Relay 0 is down
for a while, in which a node asks for an old block. Ten seconds after relay 0 is ready again, a
node asks for other old blocks while new ones come, and must get them. So must a new bcoin. With
--control nobody asks while relay 0 is down.
"""
import signal
import socket
import threading
import time

from kit.bridges import call, node, ports, relay_status, save, stop
from kit.chain import empty_chain, mine
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    output,
    ready,
    relay,
    settings,
    start,
    until,
    verdict,
)
from kit.peer_node import PeerNode


def ask(block):
    it = PeerNode(follows=False)
    link = it.connect()
    assert until(lambda: it.links, 10)
    it.ask(link, [bytes.fromhex(block.hash)[::-1]])

    def answers():
        return [command for command, _ in it.heard if command in ("block", "notfound", "closed")]

    until(answers, 20)
    answer = answers()[:1]
    link.shutdown(2)
    return answer[0] if answer else "nothing"


def far_away(port, proxy_port):
    """Passes datagrams between one client and `port`, with the answers 20 ms late."""
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind(("127.0.0.1", proxy_port))
    client = None
    while True:
        data, source = link.recvfrom(2000)
        if source[1] == port:
            threading.Timer(0.02, link.sendto, [data, client]).start()
        else:
            client = source
            link.sendto(data, ("127.0.0.1", port))


init(3)
for i in (1, 2):
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
relays = [relay(i) for i in range(3)]
assert ready(10, 3)
main = empty_chain(500)
for i in range(0, 500, 50):
    assert save(main[i : i + 50]).returncode == 0
assert until(lambda: all(relay_status(i)["store"]["lowest_block"] > 100 for i in (1, 2)), 10)
port = ports("addresses")[0]
threading.Thread(target=far_away, args=[port, 7000], daemon=True).start()
(DIR / "far.toml").write_text(
    ROSTER.read_text().replace(f'"127.0.0.1:{port}", "[::1]:{port}"', '"127.0.0.1:7000"')
)
start("bridge", "tessera-client", "bridge", "--roster", DIR / "far.toml")
assert until(lambda: "fresh" in output("bridge"), 10)
assert ask(main[0]) == "block"
stop(relays[0], signal.SIGTERM)
time.sleep(6)
meanwhile = time.sleep(10) if CONTROL else ask(main[1])
relay(0)
assert ready(10, 3)
time.sleep(10)
answers = []
for block in main[10:15]:
    main.append(mine(main[-1]))
    save(main[-1:])
    time.sleep(2)
    answers.append(ask(block))
node(9000, 8403)
caught_up = until(lambda: call(9000, "getblockcount") == len(main), 40)
verdict(
    set(answers) == {"block"} and caught_up,
    (
        f"a new bcoin is at {call(9000, 'getblockcount')} of {len(main)}; while relay 0 was down:"
        f" {meanwhile}; it is back, with blocks from {relay_status(0)['store']['lowest_block']},"
        f" and the answers are {answers}"
    ),
)
