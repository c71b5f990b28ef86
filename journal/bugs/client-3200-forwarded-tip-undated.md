# client-3200: a block that a neighbour told of first made a client `stale` for a moment

- **Found by:** A trace of `world-attack` at an eighth of its size, in which all 760 spells of `stale` began with a neighbour's first word of a block. At full size, 1,300 to 2,800 clients held deposits for it.
- **Cause:** A relay whose polls are lost may have had a block since its last answer, unless an announcement dates the block later. A forwarded one dated nothing, since a neighbour can hold it up.
- **Fix:** It is dated by its signed time, against those that came straight from that relay. A delay then only makes it look as old as it is. In that run (seed 9104, virtual time) 2 clients held deposits, for 130.
- **Test:** `BehindAServer.ARelayThatHasJustFallenSilent*`, which failed before.
