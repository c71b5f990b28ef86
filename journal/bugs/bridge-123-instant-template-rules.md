# bridge-123: an instant template was given against the pool's own block

**Fixed.** **Found by** a model tester, who also read the lesser faults in the code.

**How it showed.** Word of a rival came just before the pool's `submitblock`, and the next template was on the rival. Three of the reasons
to wait for the node were never logged.

**Cause.** The rivalry was judged once, when the tip came, and only against the pool's last block. Those three reasons took a path that
returned before the log. By the code, a tip could also be lent twice, a spare's refusal ended the wait for the other nodes, a proposal on a
lent tip did not wait, and BIP 23's `expires` was taken for a time.

**Fix.** `Handover` names the obstacle to a loan anew at each change, and logs any reason in one place. It keeps the pool's last 16 blocks
and the last lent tip. `expires` moves only if it is not before the template's own time, as bcoin's.

**Test.** The last six of `Templates.*`, and `Cases.proposal_overtakes_lent_tip`.
