# deadline-4400: on one full machine, the attack makes clients late

- **Found by:** a model tester, who timed `world-attack` against 0.5.0 by turns, in real time on 32 cores. **Open.** No test has it, since it needs the full size on an idle machine.
- **How it showed:** With seeds 9311 to 9313, the worst block of 8bd32a72 took 5.4, 19.1 and 5.0 s. The first run broke P2 and P7, and the second was void. 0.5.0 took 2.8, 3.1 and 2.2 s, and held every promise. In virtual time the new code is the quicker one. [The figures](../figures-0.6.0.md#real-time-on-one-machine) have every run.
- **Likely cause:** The cores are 98% busy. Clients with no relay send more than they did, and a late client sends more still: 213 to 304 times for each block, against 169 to 179. [A profile](../short-of-cores.md#the-attack-on-one-machine-against-050) found no single function at fault.
- **Wrong guesses:** The fix of deadline-2900 is not the cause, since 421e3ae0 is older and has the bug too. Sharing the checks of page lists within the swarm, in 8bd32a72, did not end it.
- **Next:** Time the changes from 8be38202 to 421e3ae0 one at a time, beginning with pages through neighbours, spare lanes and hedges. Then have a late client send less.

To see it, run `bench/world/run scenarios/world-attack.toml 9311 real-graph+hidden+no-renting`.
