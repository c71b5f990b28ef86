# From a history: for each block, the milliseconds from its first announcement to its last client.
map(select(.event == "submit").block)[] as $block
| map(select(.block == $block))
| map(select(.event == "have").t_us) as $have
| if ($have | length) != $clients then error("\($have | length) clients got \($block)") else . end
| (($have | max) - (map(select(.event == "announce").t_us) | min)) / 1000 | round
