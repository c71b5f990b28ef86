# Slow or silent is not gone

## Problem

[Giving up](giving-up.md) let a relay *default*: after 10 s of silence, or 60 s if its peers heard it, it counted like one that had denied the block. So a reboot of the only relay that keeps old blocks
gave a `gap`, status 410 and `notfound`, and each is final to those who get it ([client-5400](bugs/client-5400-gone-during-an-outage.md)). Five earlier fixes had each made one kind of default slower.

## Options

| Option | Outcome |
|---|---|
| Never skip a block that some relay has not denied | Chosen for 410 and `notfound`. For a `gap`, one lying relay would hold up an ordered stream, and keep a client `stale`, until the roster changed. |
| Longer limits in `Hearing` | Not built. The table would ask every relay about 512 blocks every 0.7 s meanwhile, and fetch none above them. |
| Peers say what a silent relay kept when they last heard it | Not built. It would keep a true gap prompt beside a dead relay that prunes, but needs a message on the mesh and a statement for clients, and is lost when the peers restart. |
| Keep the timing, and only connect late blocks | Not enough: `examples/deposits.py` ends at a `gap`. It is done as well ([client-5401](bugs/client-5401-late-blocks-stay-unconnected.md)). |
| **A default only ends the asking. The block rests, and is skipped after ten minutes in which none such has come** | Chosen: `reprieves.h`. `Hearing` and `Verdicts` are unchanged, and the latter wakes a block when a holder turns up. |

One default earns no reprieve: that of a relay which answers the client and sends nothing, while its peers do not hear it. `Cases.liar_blocks_catch_up` so keeps its 45 s.

Relays that began at a snapshot lack the headers too. `OlderHeaders` gives a relay that is out of reach the same ten minutes.

## What it costs

A client that has missed more than the relays in its reach keep, while another relay is dead, cut off or lying, tells its gap after ten minutes and two hearings, where it took one hearing (11 to 60 s).
Meanwhile it is `stale`, its ordered stream waits, and new blocks and tips come as ever. The wait ends sooner if that relay returns or leaves the roster. A restart of the client begins it again.

A relay that has the blocks and sends one every ten minutes keeps the rest open for as long as it does so.

## Tests that were replaced

They demanded a gap beside a relay that had not denied the blocks.

| Test | Was | Is |
|---|---|---|
| `Cases.dead_relay_holds_back_gap` | A gap within 40 s beside a dead relay | None for 25 s, and one within 40 s of the relay's return or removal |
| `Cases.gap_despite_late_neighbour --restart` | Its set-up got a gap from a hijack | From a roster without the keepers. The verdict is the same. |
| `Anchors.ADeadRelayAndANeighbourWithoutTheHistoryOnlyDelayItsGap` | A gap within 15 s | None for ten minutes, and one within 15 s more |
| Ten stories of `gaps_test.cpp` | A gap within a limit, in seven of them only as the set-up | None for ten minutes, and one within twice that limit, once for each hearing |
