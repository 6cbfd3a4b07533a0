# Four or more lost disks at one key

The fifth [promise check](promise-checks.md) found two wrong answers:

| Violation of P3 and P7 | Before the fix | After it |
| --- | --- | --- |
| 4 of 5 holders lose their disks, and the fifth is silent while 7 members are active | Wrong absent votes in 11 of 40 seeds with 8 members, and 4 of 4 with 7 | 0 of 200 on 368cf5c |
| The lost disks return 20 s apart, and the later ones answer summaries before they know of their loss | Wrong absent votes in 27 of 160 runs with 8 members, on 368cf5c | 0 of 320 with the change of edf846e |

With the `catch-up` check disabled, clients got "not found" in both. Neither loses a record. The sections below have the causes, and a third case that this check missed:
its script with random return times passed 120 seeds on edf846e, where another one failed 11 of 640. Each new script found a new case, so more may remain.

## A network of 7 did not wait for the last holder

A script of the next independent check gave a **wrong absent vote**, in code older than that day's changes. A record is on exactly 5 of 8 members; 4 of them return with empty disks, and the fifth is evicted.
The alarm is raised, correctly. When the fifth returns it is no longer evicted, but has not answered yet, and the other 7 completed their cells without it: a network of 7 was exempt from waiting, because it can evict nobody.
The same script on 7 members needs no eviction at all.

| Members | Seeds with a wrong vote, of 24 | With the fix |
| --- | --- | --- |
| 7 | 24 | 0 |
| 8 | 8 | 0 |

The exemption now applies only to silent *active* members, and only while they and the known losses are at most 2. Removing it would end 404 in every network of 7 that restarts with one dead member, until that is replaced.
The price is that the limit for snapshots of the last minute needs no eviction in such a network. The random scenarios start with at least 8 founders and lose at most 2 disks in a round, so they did not find this.

## A source that did not know of its loss yet

The same check then staggered the returns: 2 of the 4 lost disks at once, and the others 20 s later, while the last holder stayed away. That gave a wrong absent vote, and a **wrong 404**, with 8 active members.
A restarted member answered summaries before its first heartbeat reply, so it was covered and not yet counted as lost, while the earlier two no longer counted as catching up. Neither count reached 4.
A member now counts only from its first lease. The script fails on 7 of 30 seeds without that, and on none with it. Its records are still fetched before then.

Both faults came from scripts that combine 4 or more lost disks at one key, which the random scenarios never do.

## Lost disks in random order

So I wrote a random script beyond that budget: 7 to 16 members, all but 1 to 3 holders of a record wiped or restored, returns at random intervals, and restarts in between.
**11 of 640 seeds gave a wrong absent vote**, all with 7 members, in spite of the narrower exemption above. I did not trace them. Several came 1.5 departure timeouts after a return, when a node stops counting empty disks;
and with 7 members, the panel that should remember a lost disk is mostly lost too.

The exemption is now gone: with at most 7 active members, a cell is complete only with 3 complete members or an answer from every member. None of the 640 seeds fails, and the limit for snapshots needs an eviction again.
The price is the one that I had tried to avoid. A network of 7 that starts with one member down answers "unavailable" in place of 404, until that member returns or is replaced.
