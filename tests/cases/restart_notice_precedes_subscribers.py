#!/usr/bin/python3
"""A pool that follows `hashblock` learns of a block that came while its bridge was being restarted.

The subscriber is libzmq's own, which reconnects by itself. --control: the block comes 1 s after the
restart.
"""
import ctypes
import signal
import time

from kit.bridges import node, node_rpc, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.pools import template, thread


def pool():
    zmq = ctypes.CDLL("libzmq.so.5")
    zmq.zmq_ctx_new.restype = zmq.zmq_socket.restype = pointer = ctypes.c_void_p
    link = pointer(zmq.zmq_socket(pointer(zmq.zmq_ctx_new()), 2))
    zmq.zmq_setsockopt(link, 6, b"hashblock", ctypes.c_size_t(9))
    zmq.zmq_connect(link, b"tcp://127.0.0.1:8405")
    while True:
        if zmq.zmq_recv(link, ctypes.create_string_buffer(64), ctypes.c_size_t(64), 0) == 32:
            work.append(template(8404)["height"])


init(), relay(0), relay(1), node(9000)
assert ready(30)
flags, work = ("--state", DIR / "state", "--rpc", 8404, "--zmq", 8405, *node_rpc(9000)), []
first, second = empty_chain(2)
bridge = start_bridge(*flags)
thread(pool)
time.sleep(1)
assert save([first]).returncode == 0 and until(lambda: work[-1:] == [2], 10)
stop(bridge, signal.SIGTERM)
assert CONTROL or save([second]).returncode == 0
start_bridge(*flags)
time.sleep(1)
assert save([second]).returncode == 0
told = until(lambda: work[-1] == 3, 20)
verdict(
    told, f"notices brought work for {list(work)}; the bridge has it for {template(8404)['height']}"
)
