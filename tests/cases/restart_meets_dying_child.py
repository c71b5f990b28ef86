#!/usr/bin/python3
"""A relay that is started just after it was killed comes up, although a child of the old one still
holds its port. A socket of this script stands for that child. Control: nothing holds the port.
"""
import socket
import time
import tomllib

from kit.harness import CONTROL, ROSTER, init, output, ready, relay, verdict

init()
host, port = tomllib.loads(ROSTER.read_text())["relay"][0]["addresses"][0].split(":")
relay(1)
with socket.socket(type=socket.SOCK_DGRAM) as child:
    if not CONTROL:
        child.bind((host, int(port)))
    relay(0)
    time.sleep(0.5)
verdict(ready(20), output("relay-0"))
