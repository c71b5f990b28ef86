# deadline-182: silent listed servers hid those that worked

**Found by** a model tester.

**How it showed.** With six of eight silent, a first tip took up to 14 s, and over 30 s through a
proxy.

**Cause.** There were two places, and each was held for a whole dial.

**Fix.** While there is no way the places double every 650 ms, up to 16. The best two stay. The tip
then took 2.4 s at most, on loopback.

**Cost.** A client with no way holds up to 16 connections. If the first 16 of a longer list are all
silent, the rest wait for those dials.

**Tests.** `Fallbacks.SilentOnesHoldUpNoOtherAndOnlyTheBestStay`,
`Cases.dead_listed_servers_hide_live_one`.
