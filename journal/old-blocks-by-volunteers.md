# Old blocks through a volunteer

## The problem

`bench/features/run watching` times the operators' commands (18 to 73 ms on any chain), a front's start (0.7 s) and drain (5.6 s), and the ordered stream.
From height 1, with 3,000 small blocks and 100 full ones, the stream took 1.9 s by UDP. By TCP it had not ended after 85 s. All times here are real, on a loaded machine.

A trace at the server showed why it began so late. The client asks for some blocks, then reads further back and wants others. The server had room for eight
orders, each counted as the largest block, and kept each for 5 s in case it was requested.

## Options

3,000 empty blocks on loopback, through a server that started after them.

| | First block after, s | Blocks in 30 s |
|---|---|---|
| Before | 12, 12, 28 | 576, 788, 820 |
| A fetched block takes only its own size of the room (chosen) | under 2 | 1,522, 1,728 |
| The same, and an asker is told of it only once a relay's word has come ([patch](old-blocks-by-volunteers.patch)) | under 2 | 1,528, 1,603, 1,652 |

The last was the first guess: told without a word, an asker waits 0.7 s for its own repeat. With more room it gains nothing. The port's rations were not the limit either.

## What remains

With that, the benchmark's stream took 57 s by TCP. On later code, in which answers clock a server's questions for words, it took 21 s, which is twelve times as long as by UDP.
The empty blocks then came no faster (1,584 and 1,719 in 30 s), and the first only after 4 to 6 s. Why was not found. A server takes the highest block first, so the lowest may
fill the asker's window. At 1.5 MB, a volunteer's 200 Mbit/s carry only 16 blocks a second anyway.
