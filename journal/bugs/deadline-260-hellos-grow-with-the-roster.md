# deadline-260: a new client's hellos grew with the roster

**Found by** the simulator's seeds 910003935 and 960300348.

**How it showed.** While eight relays admitted nobody, a new client sent 133 hellos a second. A node may send 100 datagrams.

**Cause.** Each relay got an urgent hello every 60 ms, however many there were.

**Fix.** The relays share 90 a second. Each still gets one every 400 ms, as when nothing is urgent.

**Cost.** With eight relays, each gets 114 tries in 10 s, where it got 167. A new client that reaches only one, and that one flooded, waits longer to be admitted. With five or fewer nothing changes.

**Test.** `Hellos.OfANewClientToEightSilentRelaysKeepItsBoundOnSends`.
