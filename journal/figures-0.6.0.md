# The figures of 0.6.0

The seeds were fixed before any run: 9311 to 9315 in virtual time, and 9311 to 9313 in real time and for `whole-network`.
Where there is time for fewer, the lowest are taken.
