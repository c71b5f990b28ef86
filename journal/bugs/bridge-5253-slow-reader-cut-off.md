# bridge-5253: an answer that was read slowly was cut off

- **Found by:** a model tester.
- **How it showed:** Of 8 MB, read at a steady 20 KB/s, 3.9 MB came.
- **Cause:** Only a finished write counted as headway. The kernel takes 4 MB at once, and more only when a third of that has left, which took over 30 s.
- **Fix:** The socket's queue is looked at each second, and any change is headway.
- **Not chosen:** `TCP_NOTSENT_LOWAT`, which would cut every large template into many more writes.
- **Test:** `HttpConnection.AnAnswerThatIsReadSlowlyComesWholeAndAnUnreadOneEnds`, which failed before.
