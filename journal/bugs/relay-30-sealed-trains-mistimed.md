# relay-30: a relay replayed full blocks at 35 Mbit/s on an unlimited link

Rank 2. **Found by** a model tester.

**How it showed.** On a busy machine an emptied relay took over 21 s for 100 blocks of 900 KB, where it has 18 s. Without segmentation offload it took 2.5 s.

**Cause.** A link's rate is timed over the first train of a reply, which was taken to have 54 datagrams. Sealed ones are longer, so a train to a
relay has 53. If those share one time of arrival, the sample was one datagram over the pause between two trains.

**Fix.** A datagram that may begin the next train is not timed if all before it came at one time, and it did not. The same replay takes 2.2 s.

**Tried first.** Never timing that datagram. That changed every client's samples a little, and `Crowds.PacketsAt150Percent` fell to 59.97% of 60.

**Test.** `Link.DoesNotTakeThePauseBetweenTwoTrainsForItsRate`.
