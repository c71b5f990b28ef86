"""Clients. The words of a client's role choose its flags; README.md lists them."""
import hashlib
import json
import re
import shutil
import threading

from kit import api
from kit.harness import BIN, DIR, ROSTER, start
from recorder.hosts import Host
from recorder.log import note

PEER_PORT, RPC_PORT, SERVE_PORT, TCP_PORT, NODE_PORT = 8403, 8404, 8405, 8443, 8332
WITHOUT_UDP = {"tcp", "listed", "proxy"}
ROLES = """
bridge pool state node templates, serve state servetcp, state files ordered api,
bridge pool hidden state, hidden pool state files ordered piped, serve servetcp, watch,
state only hook watch, bridge node state, serve state files servetcp ordered piped, hidden pool,
state api, bridge pool node templates,
bridge pool hidden state node, pool state watch, serve bridge state api, api,
tcp state files ordered, bridge pool templates state, proxy state, listed, serve state,
bridge tcp pool node, named state files ordered, bridge pool templates named, serve,
serve state files ordered piped, bridge named node state, named
"""


def digest(file):
    return hashlib.sha256(file.read_bytes()).hexdigest() if file.exists() else None


def digests(folder):
    return {file.stem: digest(file) for file in folder.glob("*.raw")}


class Client(Host):
    def __init__(self, number, role, key):
        addresses = [f"10.{20 + number}.0.2"] + [f"10.{120 + number}.0.2"] * ("hidden" in role)
        super().__init__(f"c{number}", addresses, DIR / f"c{number}")
        self.role, self.key, self.roster, self.named = role, key, ROSTER, []
        self.data, self.blocks = self.first / "state", self.second / "blocks"
        self.prints_to_a_file = "ordered" in role and "piped" not in role
        self.tip, self.node, self.powered = None, None, threading.Lock()

    def meet(self, clients):
        """Chooses the servers that it is told of."""
        if WITHOUT_UDP & self.role:
            self.named = [each for each in clients if "servetcp" in each.role]
        elif "named" in self.role:
            self.named = [each for each in clients if "serve" in each.role][:16]
        if "listed" in self.role:
            self.named, self.roster = self.named[:2], self.dir / "roster.toml"
            tables = [f'[[server]]\naddress = "{each.tcp_address()}"\n' for each in self.named]
            self.roster.write_text("\n".join([ROSTER.read_text(), *tables]))
        if "proxy" in self.role:
            start("proxy", shutil.which("microsocks"), "-i", "127.0.0.1", before=self.there)

    def tcp_address(self):
        return f"tcp://{self.addresses[0]}:{TCP_PORT}"

    def ways(self):
        """The flags that all of its commands share."""
        words = ["--roster", self.roster] + ["--relays-only"] * ("only" in self.role)
        words += ["--proxy", "socks5://127.0.0.1:1080"] * ("proxy" in self.role)
        for each in self.named * ("listed" not in self.role):
            by_udp = f"{each.addresses[0]}:{SERVE_PORT}"
            words += ["--neighbour", each.tcp_address() if WITHOUT_UDP & self.role else by_udp]
        return words

    def command(self):
        flags = {
            "watch": ["--announcements"],
            "ordered": ["--ordered"],
            "servetcp": ["--serve-tcp", f"{self.addresses[0]}:{TCP_PORT}"],
            "templates": ["--instant-templates", "--node-rpc", f"http://127.0.0.1:{NODE_PORT}"],
            "state": ["--state", self.data],
            "files": ["--blocks", self.blocks, "--history", 0],
            "hook": ["--on-tip", 'echo "HOOK $TESSERA_HASH"'],
            "serve": ["--serve", f"{self.addresses[0]}:{SERVE_PORT}"],
            "pool": ["--key", self.key],
            "hidden": ["--bind", self.addresses[0], "--hidden-bind", self.addresses[-1]],
        }
        if self.bin == BIN:  # The release that is upgraded from lacks this.
            flags["api"] = ["--api", api.PORT]
        words = ["follow", "--block-events", "--headers", "--neighbour-events"]
        if "bridge" in self.role:
            words = ["bridge", "--rpc", RPC_PORT]
            if self.bin == BIN and "templates" not in self.role:
                words += ["--send-all-transactions"] * ("pool" in self.role)
                words += [
                    "--ask-for-transactions",
                    *["--trust-node-blocks"] * ("hidden" in self.role),
                ]
        words += [word for part in sorted(self.role) for word in flags.get(part, [])]
        return "tessera-client", *words, *self.ways()

    def on_line(self, run, text):
        if not text.startswith("{"):
            if found := re.search(r"info: tip (\w{64})", text):
                self.tip = found[1]
            return super().on_line(run, text)
        event = json.loads(text)
        event.pop("header", None)
        if "work" in event:
            event["work"] = int(event["work"], 16)
        if event["event"] == "tip":
            self.tip = event["hash"]
        has_file = "files" in self.role and event["event"] in ("tip", "block", "connect")
        if has_file and self.powered.acquire(blocking=False):
            event["file"] = digest(self.blocks / f"{event['hash']}.raw")
            self.powered.release()
        note("event", who=self.name, run=run, e=event)

    def cut_power(self):
        with self.powered:
            super().cut_power()
        if "files" in self.role:
            note("files", who=self.name, files=digests(self.blocks))

    def change_disk(self, wanted):
        if "state" not in self.role:
            return "empty"
        return super().change_disk(wanted) if self.data.exists() else "kept"

    def status(self):
        asked = self.tool("tessera-client", "status", "--state", self.data, "--json")
        return json.loads(asked.stdout or "null")
