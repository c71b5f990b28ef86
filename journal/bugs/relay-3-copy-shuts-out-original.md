# relay-3: a reader of a client's datagrams cut it off

**Found by** a model tester.

**How it showed.** Copies behind a `carried` head with a random voucher reached the relay first. The client
had no block in 20 s.

**Cause.** The gate did not check the voucher, and recorded the copy as seen. User space refused the copy, and
the gate the original. The same held for a head of the other family or with a field that user space refuses,
for a bare copy of a poll without a pass, and for a copy sent to another of the relay's addresses.

**Fix.** The gate checks the voucher and the head as user space does. It records the path by which a datagram
is answered, and lets in a repeat by another path, uncharged, on the budget of those over a share. User space
tells local addresses apart too.

**Cost.** The gate's table takes 16 MB, where it took 8. While a flood uses up that budget, an original that
comes second may still be dropped.

**Tests.** `Cases.wrapped_copy_silences_client`; `GateTest.NoCopyThatComesFirstShutsOutTheOriginal`,
`AVoucherDoesNotPassAHeadThatUserSpaceRefuses`.
