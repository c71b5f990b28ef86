"""A pool's side of a bridge: a stand-in node that makes templates, and the ways to ask for work."""
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit import chain
from kit.bridges import call
from kit.harness import GENESIS, sha2

TERMS = {"rules": ["segwit"]}
FEE = 1000


def thread(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def template(port, **more):
    return call(port, "getblocktemplate", {**TERMS, **more})


def serve_rpc(port, answer):
    """`answer(method, params)` gives the result and the error. Of a block it gets the header."""

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

        def handle_error(self, *_):
            pass  # The bridge hangs up on a call that it has answered otherwise.

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

        def log_message(self, *_):
            pass

        def do_POST(self):
            text = self.rfile.read(int(self.headers["content-length"]))
            if b'"submitblock"' in text[:100]:
                start = text.index(b'["') + 2
                result, error = answer("submitblock", [text[start : start + 160].decode()])
            else:
                asked = json.loads(text)
                result, error = answer(asked["method"], asked.get("params", []))
            body = json.dumps({"result": result, "error": error, "id": 1}).encode()
            self.send_response(200)
            self.send_header("content-length", len(body))
            self.end_headers()
            self.wfile.write(body)

    thread(Server(("127.0.0.1", port), Handler).serve_forever)


class MiningNode:
    """It validates while `may_validate` is set, and answers while `may_answer` is."""

    def __init__(self, port):
        self.chain, self.refusal, self.given = [GENESIS], None, []
        self.txs = [chain.spend([(bytes(32), port, 2 * FEE)], [FEE])]
        self.may_validate, self.may_answer = threading.Event(), threading.Event()
        self.may_validate.set()
        self.may_answer.set()
        self.moved = threading.Condition()
        self.port, self.flags = port, ("--node-rpc", f"http://127.0.0.1:{port}")
        serve_rpc(port, self.answer)

    def extend(self, block):
        with self.moved:
            self.chain.append(block)
            self.moved.notify_all()

    def submit(self, header):
        self.given.append(block := sha2(header)[::-1].hex())
        self.may_validate.wait()
        with self.moved:
            if block in self.chain:
                return "duplicate"
            if (parent := header[4:36][::-1].hex()) != self.chain[-1]:
                return "inconclusive" if parent in self.chain else "prev-blk-not-found"
            return self.refusal or self.extend(block)

    def template(self, terms):
        with self.moved:
            self.moved.wait_for(lambda: self.chain[-1] != terms.get("longpollid"))
            tip, height = self.chain[-1], len(self.chain)
        root = chain.merkle([bytes(32)] + [sha2(t.raw) for t in self.txs])
        return {
            "version": 0x20000000,
            "rules": ["!segwit"],
            "previousblockhash": tip,
            "transactions": [
                {"data": t.raw.hex(), "hash": sha2(t.raw)[::-1].hex(), "fee": FEE} for t in self.txs
            ],
            "coinbaseaux": {"flags": f"{self.port}"},
            "coinbasevalue": (50 * chain.COIN >> height // 150) + FEE * len(self.txs),
            "longpollid": tip,
            "target": "7fffff" + "0" * 58,
            "mintime": chain.START,
            "curtime": int(time.time()),
            "bits": "207fffff",
            "height": height,
            "default_witness_commitment": "6a24aa21a9ed" + sha2(root + bytes(32)).hex(),
        }

    def answer(self, method, params):
        self.may_answer.wait()
        if method == "submitblock":
            return self.submit(bytes.fromhex(params[0])), None
        if method == "getblocktemplate":
            return self.template(params[0]), None
        if method == "getbestblockhash":
            return self.chain[-1], None
        if method == "getblockhash":
            return self.chain[params[0]], None
        if method == "getpeerinfo":
            return [{"subver": "/other/"}], None
        if method != "getblockheader":
            return self.port, None
        if params[0] not in self.chain:
            return None, {"code": -5, "message": "Block not found"}
        return {"height": self.chain.index(params[0])}, None


def subscribe(port, on_message):
    """Has `on_message(topic, body)` called for all that is published there by ZeroMQ (ZMTP 3.0)."""
    link = socket.create_connection(("127.0.0.1", port))
    stream = link.makefile("rb")

    def frame():
        head = stream.read(1)
        return head and stream.read(int.from_bytes(stream.read(8 if head[0] & 2 else 1), "big"))

    def listen():
        while topic := frame():
            on_message(topic.decode(), frame())
            frame()

    link.sendall(b"\xff" + bytes(8) + b"\x7f\3\0NULL" + bytes(48))
    stream.read(64)
    link.sendall(b"\4\x19\5READY\x0bSocket-Type\0\0\0\3SUB")
    frame()
    link.sendall(b"\0\1\1" + b"\4\7\4PING\0\0")
    assert frame() == b"\4PONG"  # So the subscription has been read.
    thread(listen)


def long_poll(port, on_template):
    """Has `on_template` called for the present template, and each that a long poll brings."""

    def poll(last):
        try:
            while True:
                on_template(last := template(port, longpollid=last["longpollid"]))
        except OSError:
            pass  # The case is over.

    on_template(first := template(port))
    thread(poll, first)


def work_of(job):
    """A template's parent, and whether it has transactions."""
    return job["previousblockhash"], "full" if job["transactions"] else "empty"
