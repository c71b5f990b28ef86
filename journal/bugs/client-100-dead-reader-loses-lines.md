# client-100: a reader of the ordered stream that died lost blocks, or kept a dead one

**Found by** three model testers.

**How it showed.** A reader that died before its first block gave the same `--from` again, and heights 10 to 30 never came. One whose top block lost a race gave the next height, and got a child of the rival with no `disconnect`.

**Cause.** The client took a written line for a read one. The same `--from` meant both "go on" and "begin here", and another one dropped the stored chain. A height cannot name a block.

**Fix.** `--after HASH` names the reader's top. The last 1,024 written lines are kept, so that place is found also if the block was disconnected since. A run that finds its pipe closed has the next repeat them, with their numbers.
A new `--from` keeps the chain below it, and repeats the lines between the blocks that it may mean. A reader that gives the same `--from` after both sides were killed looks like a service that resumes, and needs `--after`.

**Cost.** `ordered` has format version 2, and grows by up to 220 KB. Version 1 is read.

**Tests.** `OrderedReader.*`, in which a reader of each kind dies at every line, `Cases.same_from_skips_unread_lines` and `Cases.next_from_hides_reorg`.
