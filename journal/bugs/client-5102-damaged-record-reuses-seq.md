# client-5102: damage to the stream's last record gave one `seq` to two lines

- **Found by** a model tester, from a limit that the journal stated.
- **How it showed:** A bit flipped in the last record of `ordered`, and that block lost a race. The next run printed no `disconnect`, and gave its `seq` to the winner, which the reader skipped.
- **Cause:** A bad last record was taken for a tear, whose line was never printed.
- **Fix:** One byte follows each record once it is synced, so a record that was printed is never the file's end. The next record overwrites that byte, and release 0.6.0 reads it as a tear. A bad last record is also refused if the note counts its line.
  The note alone would not do: a kill leaves none of a pipe's lines.
- **Tests:** `Cases.damaged_record_reuses_seq`, `Ordered.DamageToALastRecord…`. `Ordered.OnlyTheLastRecordMayBeTorn` makes its tears without that byte, as a power cut does.
