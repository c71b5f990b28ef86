# relay-30: a relay replayed full blocks at 35 Mbit/s on an unlimited link

Rank 2. **Found by** a model tester.

**How it showed.** On a busy machine an emptied relay took over 21 s for 100 blocks of 900 KB, where it has 18 s. Without segmentation offload it took 2.5 s.

**Cause.** A link's rate is timed over the first train of a reply, which was taken to have 54 datagrams. Sealed ones are longer, so a train to a
relay has 53. If those share one time of arrival, the sample was one datagram over the pause between two trains.

**Fix.** Only datagrams that are in the same train at either length are timed.

**Test.** `Link.DoesNotTakeThePauseBetweenTwoTrainsForItsRate`.
