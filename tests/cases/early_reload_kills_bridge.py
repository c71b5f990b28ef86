#!/usr/bin/python3
"""A reload just after the start must not end the bridge, a follower or a relay.

This plays systemd, which sends no reload before the unit has started: at the `exec`, or for
Type=notify at the program's word. Then SIGHUP comes from a library's constructor, before `main`,
and again each millisecond. While the libraries are being loaded, the program cannot catch it.
A command that has nothing to reload must still end by it.
"""
import os
import signal
import socket
import time
from pathlib import Path

from kit.harness import DIR, ROSTER, init, output, run, settings, sh, start, until, verdict

NOTIFIES = "\nType=notify\n" in Path("packaging/tessera-bridge.service").read_text()
LIBRARY = r"""#include <signal.h>
#include <unistd.h>
__attribute__((constructor)) static void at_load(void) {
  kill(getpid(), SIGHUP);
  write(1, "loaded\n", 7);
}"""
FLAGS = "--roster", ROSTER, "--state", DIR / "state"


def ends(process):
    time.sleep(0.3)
    ended = process.poll() is not None
    process.kill()
    process.wait()
    return ended


def ends_under_systemd(milliseconds):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.settimeout(10)
        systemd.bind("\0systemd")
        env = {**os.environ, "NOTIFY_SOCKET": "@systemd"}
        process = start("unit", "tessera-client", "bridge", *FLAGS, env=env)
        assert not NOTIFIES or systemd.recv(100) == b"READY=1"
    time.sleep(milliseconds / 1000)
    process.send_signal(signal.SIGHUP)
    return ends(process)


def ends_while_starting(program, command, *flags):
    process = start(command, program, command, *flags, env=preloaded)
    assert until(lambda: "loaded" in output(command) or process.poll() is not None, 10)
    for _ in range(200):
        process.send_signal(signal.SIGHUP)
        time.sleep(0.001)
    return ends(process)


init()
(DIR / "hangup.c").write_text(LIBRARY)
sh(f"cc -shared -fPIC -o {DIR}/hangup.so {DIR}/hangup.c")
preloaded = {**os.environ, "LD_PRELOAD": str(DIR / "hangup.so")}
fatal = [f"{each} ms" for each in (0, 2, 5, 10, 20, 50, 100, 200) if ends_under_systemd(each)]
for words in (
    ("tessera-client", "bridge", *FLAGS),
    ("tessera-client", "follow", *FLAGS),
    ("tessera-relay", "run", "--config", settings(0)),
):
    if ends_while_starting(*words):
        fatal.append(words[1])
others = [run(each, "status", env=preloaded) for each in ("tessera-client", "tessera-relay")]
codes = [each.returncode for each in others]
verdict(not fatal and codes == [-signal.SIGHUP] * 2, f"SIGHUP ended {fatal}; `status` gave {codes}")
