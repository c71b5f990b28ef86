# deadline-503: small missed blocks came at a few a second under heavy loss

- **Found by:** A model tester.
- **How it showed:** With 42% lost each way, clients lacked up to 125 of 240 empty blocks after 30 s.
- **Cause:** Such a client may ask only about eight times a second, and most questions were for one block. A block was asked for whole only twice, and not at all while its headers were being read. Of the questions that waited for a silent relay, only the last was sent.
- **Wrong guesses:** Any whole block counted at first. The odd one that slipped through a narrow path then put off a `gap` by a minute.
- **Fix:** In a backlog, small blocks are asked for whole for as long as full datagrams of them come, and the waiting questions are joined. In 16 runs in virtual time the 240 took 6 to 29 s, and before from 48 s to over 120 s.
- **Test:** `LossyCatchUp.*`.
