"""Readers of a client's --api, which keep only their top block, as docs/exchanges.md says."""
import hashlib
import http.client
import json
import random
import time
from contextlib import closing, suppress

from kit.api import PORT, get
from recorder.log import NUMBERS, OVER, note, thread


class Reader:
    """One that `rests` hangs up now and then, and stays away for a while."""

    def __init__(self, owner, top, rests):
        self.owner, self.top, self.rests = owner, top, rests
        self.rng = random.Random(owner.name)

    def note(self, kind, **fields):
        note(kind, who=self.owner.name, rests=self.rests, **fields)

    def run(self):
        self.owner.enter()
        while True:
            connection = http.client.HTTPConnection("127.0.0.1", PORT)
            with suppress(OSError, http.client.HTTPException), closing(connection):
                connection.request("GET", f"/events?after={self.top}")
                self.read(connection.getresponse())
            time.sleep(0.3)

    def read(self, response):
        if response.status != 200:
            return self.note("api_refusal", status=response.status, text=response.read().decode())
        fields, stream = {}, next(NUMBERS)
        for text in response:
            name, _, value = text.decode().rstrip("\n").partition(": ")
            fields[name] = value
            if text == b"\n" and "data" in fields:
                if not self.take(json.loads(fields.pop("data")), fields.get("id"), stream):
                    return
                if self.rests and self.rng.random() < 0.03 and not OVER.is_set():
                    response.close()
                    return OVER.wait(self.rng.uniform(0, 12))

    def take(self, event, event_id, stream):
        more = {}
        if event["event"] == "connect":
            status, body = get(f"/block/{event['hash']}")
            if status != 200:
                self.note("api_refusal", status=status, text=body.decode())
                return False
            more["sha"] = hashlib.sha256(body).hexdigest()
        if event["event"] in ("connect", "disconnect"):
            self.top = event["hash" if event["event"] == "connect" else "parent"]
        self.note("api", stream=stream, id=event_id, e=event, **more)
        return True


def start_readers(client, base):
    for rests in (False, True) if "api" in client.role else ():
        thread(Reader(client, base.hash, rests).run)
