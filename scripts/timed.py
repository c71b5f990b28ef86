#!/usr/bin/python3 -IS
"""Usage: timed.py FILE NAME COMMAND...

Runs the command, and appends the name, its seconds and its processor seconds to the file. Unlike
time(1) it also counts processes whose parent died first, as a killed relay's children do.
"""
import contextlib
import ctypes
import os
import signal
import sys
import time

PR_SET_CHILD_SUBREAPER = 36

file, name, *command = sys.argv[1:]
ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
began = time.monotonic()
ignored_by_python = signal.SIGPIPE, signal.SIGXFSZ
test = os.posix_spawnp(command[0], command, os.environ, setsigdef=ignored_by_python)
while (ended := os.wait())[0] != test:
    pass
with contextlib.suppress(ChildProcessError):
    while os.waitpid(-1, os.WNOHANG)[0]:
        pass
used = os.times()
with open(file, "a") as out:
    print(name, time.monotonic() - began, used.children_user + used.children_system, file=out)
code = os.waitstatus_to_exitcode(ended[1])
sys.exit(code if code >= 0 else 128 - code)
