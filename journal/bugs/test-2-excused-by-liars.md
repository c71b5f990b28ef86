# test-2: the simulator excused too much

**Found by** a model that read the checker. Fixed.

| Gap | Now |
|---|---|
| A sweep showed each seed's first violation, so a missed deadline could hide a wrong answer. | It shows and counts the first of each severity. A crowd's test fails on any wrong answer, also under P8. |
| Any lying relay or garbling client lifted four rules of P8 for everyone. | Under P8 a garbling client excuses only itself. `fresh` is required beside a liar, unless that withholds a block with real work. The rule on isolation always holds. |
| No random seed had a false checkpoint. | `--impostors` is a fifth family, so the other four draw what they did. |

The stricter rules found [deadline-11](deadline-11-old-tip-at-nearest-relay.md) in 2 of the first 2,000 seeds,
and [deadline-13](deadline-13-fresh-under-gross-overload.md). The new family found [deadline-12](deadline-12-made-up-chain-through-a-neighbour.md).

The impostor with a thousand siblings is in no seed. As written, it would name the blocks that a seed has mined ahead, invalid ones included.

**Tests.** `Sweep.*`, `Seed.GivesNoWrongAnswerBeside*`, `Fixed/Seeds.*`.
