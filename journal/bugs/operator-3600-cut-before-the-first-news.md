# operator-3600: a relay that was cut off in a network's first second hid its late blocks

- **Found by:** `Cases.long_cut_hides_late_relay`, once in CI: all three relays reported 299 of 300.
- **Cause:** [A block over 100 below the first height that a peer has told](operator-406-refill-counts-as-mining.md) is the chain's past. Peers tell theirs
  once a second, and only once they advertise. The cut came before that, so the first height was the one after the cut, 301. The relay had just taken block 199, and so left out block 200 alone.
- **Wrong guesses:** A lost datagram of news, and two blocks with one short name.
- **Fix:** The relay's own height counts too, once it advertises and hears peers of which none is higher.
- **Test:** `Cases.cut_at_first_start_hides_late_relay`. Without the fix it has to win the same race, and did in one run of four, with 102 of 600.
