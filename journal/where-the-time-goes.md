# Where the time goes

**The question for many machines:** on separate hosts the attacked blocks' medians were 120 to 290 ms later than in virtual time ([many hosts](many-hosts.md)). Is that because the
clients' hosts were busy, or because everyone waited? One machine cannot say, since its 32 cores are full for the whole of each block. So the lab now tells what each host's cores did
until 90% had a block, and the runs get twice as many hosts for the clients.
