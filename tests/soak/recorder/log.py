"""The record: a line of JSON for each thing that happens, with the time at which it was seen."""
import itertools
import json
import os
import selectors
import threading
import time
import traceback

OVER = threading.Event()  # Load and faults end.
NUMBERS = itertools.count()  # For calls and cuts.
_LINES = []
_STREAMS = selectors.DefaultSelector()


def note(kind, **fields):
    _LINES.append(json.dumps({"t": round(time.time(), 4), "k": kind, **fields}))


def write(file):
    file.write_text("\n".join(_LINES[:]) + "\n")


def thread(work, *args, **more):
    def guarded():
        try:
            work(*args, **more)
        except Exception:
            note("harness_error", text=traceback.format_exc())

    made = threading.Thread(target=guarded, daemon=True)
    made.start()
    return made


def join(threads):
    for each in list(threads):
        each.join()


def read_lines(stream, on_line):
    _STREAMS.register(stream, selectors.EVENT_READ, {"rest": b"", "on_line": on_line})


def follow_file(path, process, on_line):
    """Reads what the process writes there, until it has ended."""
    rest, has_ended = b"", False
    with open(path, "rb") as file:
        while not has_ended:
            time.sleep(0.005)
            has_ended = process.returncode is not None
            *lines, rest = (rest + file.read()).split(b"\n")
            for line in lines:
                on_line(line.decode(errors="replace"))


def pump():
    """Reads the output of all processes."""
    while True:
        for key, _ in _STREAMS.select(0.02):
            if not (data := os.read(key.fd, 1 << 16)):
                _STREAMS.unregister(key.fileobj)
                key.fileobj.close()
            *lines, key.data["rest"] = (key.data["rest"] + data).split(b"\n")
            for line in lines:
                key.data["on_line"](line.decode(errors="replace"))


def watch_for_lag():
    """Times in the record are late while the recorder itself is kept waiting."""
    while True:
        before = time.time()
        time.sleep(0.05)
        if time.time() - before > 0.3:
            note("lag", seconds=time.time() - before)
