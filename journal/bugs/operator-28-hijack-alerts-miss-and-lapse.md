# operator-28: a hijack raised no alert, or one that ended before it did

**Found by** a model tester.

**How it showed.** Ten pools of 4% each were cut off, and no alert fired. With half of the nodes cut off for good, the alert ended
after 15 minutes. Clients on one-way paths showed in no metric.

**Cause.** Each pool was judged alone. The usual count of clients was the median of the last 30 minutes, and a pool's share that of
the last six hours, so both followed the attack. What a neighbour carried counted as heard.

**Fix.** A relay counts carried clients, and times each pool's last direct datagram. `TesseraMiningCutOff` adds up the shares of all
pools that are cut off. Each baseline is a recorded series that keeps its value while the loss lasts. Its highest of six hours
counts, so an attack that grows slowly, or lets go for a moment, does not lower it.

**Cost.** Clients that have left for good look the same, so an operator must accept that loss in the rules, or take the pool off the
roster. A relay's restart ends its own pool alerts for 45 s.

**Rejected.** A longer window only ends later. `keep_firing_for` keeps an alert for a fixed time, and not until recovery.

**Tests.** The last two in `packaging/alerts_test.yml`, which fail with the former rules, and
`OneWay.TheRelaysShowWhoIsCutOffForAsLongAsItLasts`.
