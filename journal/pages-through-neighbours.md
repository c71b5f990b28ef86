# Pages through neighbours

## The problem and the floor

A hijack ended a client's forecast together with its relays. Of the last 1% of clients under attack, 89% were stranded and had no mempool, so they pulled 1.5 MB down a home
line, which takes 253 ms after a round trip of up to 250. A hidden address does the same, and a stranded pool's node hears of no transaction. With the transactions there
beforehand, the floor of the attack falls from 0.46 s to 0.22.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How pages travel | From one *parent*, by request, behind all blocks. It pushes each page's sketch. | As stripes on the eight lanes. Each relay's pages differ, so stripes from servers of different relays would not combine, and a follower with a mempool lacks only 4% of a page. |
| How the block follows | The parent pushes a recipe for the pages that were reported, with all else in full. | The head alone. In a steady flow the last half second is on no page, so every block would cost a round trip. |
| Too few pages | Under a quarter there is no recipe, and the client asks for the body as before. If the rest would overflow its line, the recipe only names it. | The earlier trial asked for the sketch, which cost the last client a round trip. |
| A large head | No recipe | A model tester saw 334 to 620 KB for a block with 148 KB private, since lanes brought the same bytes. |
| What a relay signs | Each link of a hash chain over the pages' descriptions. One signature proves a list. | One for each page, which leaves a list no room for a sketch. A signed list, which a server could not cut to what each follower lacks. |
| Who is sent signatures | Only those who ask, so released clients keep their forecasts. | |
| Who follows | Every stranded client | See below. |

A signature has no time, so a lying parent can replay an old forecast. That wastes one block's pages, after which the parent is left. A node is told of transactions that were once public.
