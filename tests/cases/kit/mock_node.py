"""A JSON-RPC validator for one relay, or with None for a bridge. It knows one chain, and takes
every block that extends it.
"""
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.harness import GENESIS, settings, sha2


class MockNode:
    def __init__(self, relay, duplicate="duplicate"):
        self.chain, self.duplicate, self.down = [GENESIS], duplicate, False
        node, port = self, 8999 if relay is None else 9000 + relay
        self.url = f"http://127.0.0.1:{port}"

        class Handler(BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_POST(self):
                call = json.loads(self.rfile.read(int(self.headers["content-length"])))
                result, error = node.answer(call["method"], call.get("params", []))
                body = json.dumps({"result": result, "error": error, "id": call.get("id")}).encode()
                self.send_response(200)
                self.send_header("content-length", len(body))
                self.end_headers()
                self.wfile.write(body)

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever,
            daemon=True,
        ).start()
        if relay is not None:
            with open(settings(relay), "a") as file:
                file.write(f'[validator]\nurl = "{self.url}"\n')

    def answer(self, method, params):
        chain = self.chain
        if self.down:
            return None, {"code": -28, "message": "Loading block index"}
        if method == "submitblock":
            header = bytes.fromhex(params[0][:160])
            block = sha2(header)[::-1].hex()
            if block in chain:
                return self.duplicate.format(block), None
            if header[4:36][::-1].hex() != chain[-1]:
                return "prev-blk-not-found", None
            return chain.append(block), None
        if method == "getblockheader":
            if params[0] not in chain:
                return None, {"code": -5, "message": "Block not found"}
            height = chain.index(params[0])
            return {"hash": params[0], "height": height, "confirmations": len(chain) - height}, None
        if method == "getblockhash":
            return chain[params[0]], None
        if method == "getbestblockhash":
            return chain[-1], None
        if method == "getblockcount":
            return len(chain) - 1, None
        if method == "getchaintips":
            return [{"hash": chain[-1], "height": len(chain) - 1, "status": "active"}], None
        return None, {"code": -32601, "message": "Method not found"}


class PruningNode(MockNode):
    """It shows `copy` for any block. Without one, it has pruned them all."""

    copy = None

    def answer(self, method, params):
        if method != "getblock":
            return super().answer(method, params)
        return (self.copy.hex(), None) if self.copy else (None, {"code": -1, "message": "pruned"})
