# deadline-48: a small head lowers the lanes' rate for minutes

**Found by** a virtual run of four withheld blocks under a hijack, at an eighth of the size. One home client had the last after 6.4 s.

**Cause.** Two copies of a 64 KB head seemed to have lost over a third, which counted as a flood. What had come in those few milliseconds became the line's
ceiling: 10 Mbit/s of 50, at nine home clients of 787. A former parent then pushed a stripe of each withheld block on the old terms. The client took those,
asked for the rest at the low rate, and held back its requests.

**Fix.** Only an object of several stripes can show a flood. An object that is too large for the present terms is declined, so requests bring it at the rate that they find.
The run's last client then took 3.9 s.

**Wrong guess.** That the trains had been taken as slow samples of the link.

**Test.** `Lanes.KeepTheirRateWhenASmallBlocksTrainsAreLost`.
