"""The deadlines for a client: P2, P8, and its route."""
import collections
from itertools import takewhile

from checker.rules import Rule
from checker.timeline import first, lasting, length, overdue, stretches, union, widened


def check_block(history, reach, mesh, client, block):
    new, height, name = mesh.new[block], history.height(block), history.name(block)
    owed, held = client.is_owed(new), {relay: mesh.held[relay][block] for relay in history.relays}
    no_tip, no_block = (
        ~client.at_height[height],
        0 if client.is_bridge else owed & ~client.has[block],
    )
    by_path = union(overdue(path & held[relay], 5) for relay, path in client.paths.items())
    by_chain = union(overdue(way & held[relay], 5) for (relay, _), way in client.chains.items())
    due = by_path | by_chain
    way = "a path" if by_path & due & -due else "a chain" if reach.has_udp(client.who) else "TCP"
    history.counts[f"P2 blocks due by {way}"] += bool(due & owed)
    if late := due & no_tip or due & no_block:
        text = f"{name} by a " + ("path" if late & -late & by_path else "chain")
        text += ", a side block" * (block not in mesh.main)
        if due & no_tip:
            history.broke_during(Rule.P2_TIP, client.who, late, text)
        elif mesh.is_carried(block, first(late)):
            text += ", NEVER" * (not client.has[block] & history.since(first(late)))
            history.broke_during(Rule.P2_BLOCK, client.who, next(stretches(late)), text)


def lacks_of(history, mesh, client):
    """When it lacked each block: it had no tip with as much work and every block below that."""
    rivals = collections.Counter()  # When it had a tip with another block at that height.
    for line in client.of("tip"):
        for block in takewhile(lambda b: b not in mesh.main, history.lineage(line["e"]["hash"])):
            rivals[history.height(block)] |= client.remembers(line)
    incomplete = 0
    for block in sorted(mesh.new, key=history.height):
        height, new = history.height(block), mesh.new[block]
        lacks = ~client.at_height[height]
        if block in mesh.main and not client.is_bridge:
            incomplete |= client.is_owed(new) & ~client.has[block]
            lacks |= incomplete & ~rivals[height]
        if "ordered" in client.role:
            lacks |= ~client.connected[height]
        yield block, lacks & history.since(new)


def check_lack(history, reach, mesh, client, block, lacks):
    if not (suspect := client.fresh & lacks & history.since(mesh.new[block] + 5)):
        return
    told = {relay: mesh.announced(relay, block) for relay in history.relays}
    by_one = union(overdue(told[relay] & client.paths[relay], 6) for relay in told)
    by_all = union(told.values()) & ~union(reach.may_run(r, "slow") & ~told[r] for r in told)
    for rule, due in (Rule.P8_ONE_ANNOUNCED, by_one), (Rule.P8_ALL_ANNOUNCED, overdue(by_all, 5)):
        history.broke_during(rule, client.who, suspect & due, history.name(block))


def check_fresh(history, mesh, client, lacks):
    # A block that is slow to come may cost a moment of `stale`.
    excused = history.lately(lasting(lacks, 2.5), 6)
    ways = [*client.paths.items(), *((relay, way) for (relay, _), way in client.chains.items())]
    due = union(overdue(way & mesh.hears_most(r) & ~mesh.behind(r), 6) for r, way in ways)
    history.counts["P8 seconds due to be fresh"] += length(due & ~excused)
    for wrong in stretches(due & ~excused & ~widened(client.state["fresh"])):
        said = [line["e"] for line in client.of("status") if line["t"] < first(wrong) + 0.1]
        reason = said[-1].get("reason") if said else "no status"
        history.broke_during(Rule.P8_FRESH, client.who, wrong, reason)


def check_route(history, reach, mesh, client):
    who, by_relay = client.who, client.route["relay"]
    unheard = history.always & ~union(reach.may_hear(who, relay) for relay in history.relays)
    # An answer counts for up to 5 s, a silent relay is tried within 8 s, and a change waits 2 s.
    wrong = overdue(unheard, 7.25) & lasting(client.up, 3) & by_relay
    history.broke_during(Rule.CLIENTS_ROUTE, who, wrong, "still relay")
    works = union(
        lasting(path & mesh.hears_most(relay) & union(reach.ports(who, relay)), 8.5)
        for relay, path in client.paths.items()
    )
    wrong = lasting(works & client.fresh, 3) & ~widened(by_relay)
    history.broke_during(Rule.CLIENTS_ROUTE, who, wrong, "not relay")


def check_cuts(history, reach, mesh, clients):
    def hearing(counts):
        return reach.with_neighbours(
            {
                who: union(reach.may_hear(who, relay) & counts(relay) for relay in history.relays)
                for who in history.roles
            }
        )

    hears, hears_half = hearing(lambda _: history.always), hearing(mesh.may_hear_half)
    for client in clients:
        who, runs = client.who, lasting(client.up, 0.5)
        deaf = overdue(history.always & ~hears[who], 5) & runs
        lonely = overdue(history.always & ~hears_half[who], 5) & runs & ~deaf
        history.counts["P8 seconds due to be stale"] += length(deaf)
        history.counts["P8 seconds due to be isolated"] += length(lonely)
        history.broke_during(Rule.P8_CUT_OFF, who, deaf & (client.fresh | client.state["isolated"]))
        history.broke_during(Rule.P8_ISOLATED, who, lonely & client.fresh)


def check_delivery(history, reach, mesh, client):
    lacks_any = 0
    for block, lacks in lacks_of(history, mesh, client):
        check_block(history, reach, mesh, client, block)
        check_lack(history, reach, mesh, client, block, lacks)
        lacks_any |= lacks
    check_fresh(history, mesh, client, lacks_any)
    check_route(history, reach, mesh, client)
