#!/usr/bin/python3
"""A client connects through a proxy that is slow but works. This one takes 6 s to reach the server,
and refuses a user's second connection meanwhile. With --control it allows any number.
"""
import socket
import threading
import time
from contextlib import suppress

from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, state, until, verdict
from kit.pools import thread
from kit.tcp import PORT, follower, volunteer

places, granted = threading.Semaphore(99 if CONTROL else 1), []


def pass_on(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


def serve(link):
    with link, suppress(OSError):
        link.recv(3, socket.MSG_WAITALL)
        link.sendall(b"\5\0")
        link.recv(10, socket.MSG_WAITALL)
        if not places.acquire(blocking=False):
            return link.sendall(b"\5\2\0\1" + bytes(6))
        try:
            time.sleep(6)
            server = socket.create_connection(("10.7.0.1", PORT))
            link.sendall(b"\5\0\0\1" + bytes(6))
            granted.append(server)
            thread(pass_on, server, link)
            pass_on(link, server)
        finally:
            places.release()


def proxy(listener):
    while True:
        thread(serve, listener.accept()[0])


relays_for_other_hosts()
volunteer("server", "10.7.0.1")
thread(proxy, socket.create_server(("127.0.0.1", 1080)))
follower("client", "--proxy", "socks5://127.0.0.1:1080", "--neighbour", f"tcp://10.7.0.1:{PORT}")
verdict(
    until(lambda: state("client") == "fresh", 20),
    f"the proxy granted {len(granted)} connection(s), and the client is {state('client')}",
)
