# A shaper's saved credit was taken for the line's speed

`BehindABucket.AShaperDrawsFewCopies` drew 2.1 copies of each block once other timing had changed. A line that was measured at 3 Mbit/s had never overflowed, so it had no ceiling. After a pause its first
three replies passed on saved credit. That moved the median of the samples to the wire's rate, and the client asked for 630 KB at once.

Now a well-measured line of under 8 Mbit/s whose peak leaps eightfold is treated as if it had overflowed at its old rate. The ceiling grows from there by what does come, and is forgotten after a minute.
The client asks for 0.9 to 1.14 MB of each block of 1 MB. A line that really has become fast needs a second or two of traffic to be believed. A faster shaper is still found only by its first overflow.
