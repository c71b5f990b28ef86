"""Machines that run one program each, and the relays and fronts among them."""
import ctypes
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import nullcontext, suppress

from kit.disks import fill
from kit.harness import BIN, DIR, STARTED, output, settings, sh, start
from kit.meters import child
from kit.operators import add_setting, home, keygen
from kit.power import Disk
from recorder import network
from recorder.log import OVER, follow_file, note, read_lines, thread

FEED_PORT = 8403
ROOM_MB = 900


class Host:
    """`busy` is held by the one fault that may act on it."""

    prints_to_a_file = False

    def __init__(self, name, addresses, folder):
        self.name, self.addresses, self.dir = name, addresses, folder
        self.space = network.make_host(name, addresses)
        self.there = ["nsenter", f"--net={self.space}"]
        self.bin, self.env, self.disks = BIN, None, []
        self.process, self.run, self.since, self.busy = None, 0, 0, threading.Lock()
        # Two disks, so that a sync on one saves nothing on the other.
        self.first, self.second, self.copy = folder / "first", folder / "second", folder / "copy"
        self.first.mkdir(parents=True)
        self.second.mkdir()

    def use_real_disks(self, env):
        self.env, self.disks = env, [Disk(self.first), Disk(self.second)]
        self.sync()

    def sync(self):
        for disk in self.disks:
            disk.arm()

    def enter(self):
        """Moves the calling thread to this host, with those that it starts from now on."""
        with open(self.space) as space:
            assert ctypes.CDLL(None).setns(space.fileno(), 0) == 0

    def start(self, disk="kept"):
        program, *words = self.command()
        self.run, self.since = (run := self.run + 1), time.time()
        note("start", who=self.name, run=run, disk=disk, old=self.bin != BIN)
        path = self.dir / f"lines-{run}"  # It is on neither of the disks.
        with open(path, "wb") if self.prints_to_a_file else nullcontext(subprocess.PIPE) as out:
            self.process = process = subprocess.Popen(
                [*self.there, self.bin / program, *map(str, words)],
                stdout=out,
                stderr=subprocess.PIPE,
                process_group=0,
                env=self.env,
            )
        STARTED.append(process)
        process.meant = False
        if self.prints_to_a_file:
            thread(follow_file, path, process, lambda text: self.on_line(run, text))
        for stream in filter(None, (process.stdout, process.stderr)):
            read_lines(stream, lambda text: self.on_line(run, text))
        thread(
            lambda: note("exit", who=self.name, run=run, code=process.wait(), meant=process.meant)
        )

    def on_line(self, run, text):
        note("log", who=self.name, run=run, text=text)

    def tool(self, program, *words):
        words = [*self.there, self.bin / program, *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True)

    def _signal(self, how):
        self.process.meant = True
        note("down", who=self.name, how=how.name)
        if self.process.poll() is None:
            (os.killpg if how == signal.SIGKILL else os.kill)(self.process.pid, how)

    def _await_end(self):
        try:
            self.process.wait(15)
        except subprocess.TimeoutExpired:
            note("hang", who=self.name)
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
        time.sleep(0.15)

    def end(self, how=signal.SIGKILL):
        self._signal(how)
        self._await_end()

    def cut_power(self):
        self._signal(signal.SIGKILL)
        for disk in self.disks:
            disk.cut()
        self._await_end()
        note("power", who=self.name, canaries=[disk.restore() for disk in self.disks])

    def pause(self, part, pids, seconds):
        note("down", who=self.name, how=f"pause-{part}")
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        note("paused", who=self.name, part=part)
        OVER.wait(seconds)
        note("resuming", who=self.name)
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        note("resumed", who=self.name)

    def fill_disk(self, seconds):
        """The first disk must be a small file system of its own."""
        assert self.first.is_mount() and not self.disks
        note("down", who=self.name, how="full")
        sh(f"mount -o remount,size={shutil.disk_usage(self.first).used + 10**7} {self.first}")
        fill(self.first)
        OVER.wait(seconds)
        sh(f"rm {self.first}/filler && mount -o remount,size={ROOM_MB}m {self.first}")
        note("resumed", who=self.name)

    def start_twin(self):
        program, *words = self.command()
        twin = start("twin", shutil.which("nsenter"), self.there[1], self.bin / program, *words)
        with suppress(subprocess.TimeoutExpired):
            twin.wait(10)
        note("twin", who=self.name, code=twin.poll(), text=output("twin")[-200:])
        if twin.poll() is None:
            os.killpg(twin.pid, signal.SIGKILL)

    def change_disk(self, wanted):
        """Leaves `data` empty, old or kept, and says which. A kept one is copied for later."""
        if wanted == "empty" or wanted == "old" and self.copy.exists():
            shutil.rmtree(self.data)
            if wanted == "old":
                shutil.move(self.copy, self.data)
            self.data.mkdir(exist_ok=True)
            self.sync()
            return wanted
        if not self.copy.exists():
            shutil.copytree(self.data, self.copy, ignore=shutil.ignore_patterns("*.sock"))
            note("copied", who=self.name)
        return "kept"


class Machine(Host):
    """One of a relay's. It has a settings `file`, and a process for each of its `parts`."""

    def ask(self, *words):
        return self.tool("tessera-relay", *words, "--config", self.file)

    def is_ready(self):
        return self.ask("status").returncode == 0

    def status(self):
        return json.loads(self.ask("status", "--json").stdout or "null")

    def parts(self):
        found = {part: child(self.process, f"tessera-{part}") for part in ("fast", "front", "slow")}
        return {part: pid for part, pid in found.items() if pid}

    def kill_part(self, part, pid):
        """The supervisor starts it again. Stopping it first keeps the two runs' traces apart."""
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.03)
        note("down", who=self.name, how=f"kill-{part}")
        os.kill(pid, signal.SIGKILL)
        note("resumed", who=self.name)


class Relay(Machine):
    def __init__(self, number, fronts):
        super().__init__(f"r{number}", [f"10.8.{number}.2"], home(number))
        self.number, self.file, self.data = number, settings(number), self.first / "data"
        self.file.write_text(self.file.read_text().replace('"data"', '"first/data"'))
        self.fronts = [Front(self, n) for n in range(fronts)]

    def configure(self, lines):
        self.data.mkdir()
        lines = [*lines, 'floor_dir = "second"', "validation_threads = 2", "serving_threads = 1"]
        if self.fronts:
            feed, key = f"{self.addresses[0]}:{FEED_PORT}", keygen(self.dir / "feed.key")
            lines += [f'listen = ["{self.addresses[0]}:8400"]', f'feed_listen = "{feed}"']
            lines += ['feed_key = "feed.key"', *(each.configure(feed, key) for each in self.fronts)]
        add_setting(self.number, "\n".join([*lines, "[lab]", 'trace = "trace"']))
        self.sync()

    def command(self):
        return "tessera-relay", "run", "--config", self.file

    def lose_floor(self):
        for file in self.second.glob("floor-*"):
            file.unlink()
        note("floor_lost", who=self.name)

    def note_trace(self):
        """Its milestones, since the log leaves lines out. The file is on neither disk."""
        lines = map(json.loads, (self.dir / "trace").read_text().split("\n")[:-1])
        for n, line in enumerate(lines):
            more = {key: line[key] for key in ("event", "work", "seq", "reason") if key in line}
            note("trace", t=line["wall_us"] / 1e6, who=self.name, n=n, hash=line["block"], **more)


class Front(Machine):
    def __init__(self, relay, number):
        name = f"{relay.name}f{number}"
        super().__init__(name, [f"10.{9 + number}.{relay.number}.2"], DIR / name)
        self.relay, self.file = relay, self.dir / "front.toml"

    def configure(self, feed, feed_key):
        """Returns its table for the relay's settings."""
        self.file.write_text(
            f'feed = "{feed}"\nfeed_key = "{feed_key}"\nkey = "front.key"\n'
            f'listen = ["{self.addresses[0]}:8400"]\nserving_threads = 1\n'
        )
        return f'[[front]]\nname = "{self.name}"\nkey = "{keygen(self.dir / "front.key")}"'

    def command(self):
        return "tessera-relay", "front", "--config", self.file

    def change_disk(self, _):
        return "empty"
