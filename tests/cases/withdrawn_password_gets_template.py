#!/usr/bin/python3
"""A password that the node has withdrawn gets nothing about a lent tip, although the node is too
busy to say so when the call comes. With WHEN=loan it is withdrawn while the tip is lent, and the
node answers.
"""
# Variant: WHEN=loan
import os

from kit.bridges import call, credentials, save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import TERMS, FullerNode, template, work_of

IN_LOAN = "WHEN" in os.environ
OLD = "former:employee"
[block] = empty_chain(1)
passwords = {"x:secret", OLD}
node = FullerNode(9000, [block], passwords)
bridge(*node.flags, "--node-rpc-credentials", credentials(), "--instant-templates")
CALLS = ("getblocktemplate", TERMS), ("getbestblockhash",), ("getblockcount",), ("getmininginfo",)


def answers():
    """The calls that the old password gets an answer to."""
    got = []
    for asked in CALLS:
        try:
            if "code" not in str(call(8404, *asked, password=OLD, timeout=1)):
                got.append(asked[0])
        except TimeoutError:
            pass
    return got


def withdraw():
    if not CONTROL:
        passwords.remove(OLD)
        until(lambda: node.denied, 3)


assert len(answers()) == len(CALLS) and template(8404)
node.may_validate.clear()
if not IN_LOAN:
    withdraw()
assert save([block]).returncode == 0
assert until(lambda: work_of(template(8404))[0] == block.hash, 10)
if IN_LOAN:
    assert call(8404, "getbestblockhash", password=OLD) == block.hash
    withdraw()
node.may_answer.clear()
got = answers()
verdict(len(got) == CONTROL * len(CALLS), f"the old password got {got}")
