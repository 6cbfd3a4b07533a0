# K130: a lagging node received each member record many times

- **Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md). Merging records took 29% of a restarted node's time, and 16% of the others'.
- **Cause.** Each mismatch of views started an exchange. All fetched the same records, and concurrent merges verified every copy. The node also pushed its stale records to each peer, which answered with the same successors.
  A peer that was ahead fetched those stale records, and pushed its own twice.
- **The profile had a larger cost: views.** On 32 rings, three quarters of 1,000 members are in a node's neighborhood. Each of their records built a view from scratch, and woke every task that follows views.

## Changes

The simulated waves have 32 rings, round trips of 80 ms and 5% paused, and a tenth of the members returns. Each figure is one run, in which the pauses differ between builds.

| Change | Gain by itself |
| --- | --- |
| An exchange claims the versions that it requests, and others wait up to 1 s for that. One lock spans verification and storage. The table remembers the last 1,024 to 2,048 versions that it has replaced. Over 16 records are offered by ID, after a query for tombstones. | `stale_table_repeats_exchanges.py`: 852 to 1,673 kB before, and 143 to 160 after, with the later changes. In the test, 840 records before and 120 after. |
| A pushed arrival waits until the view is 1 ms old for each member, and at most 1 s. | Among 600 members, views took 47 CPU-s before and 38 after, and the repair's passes 27 and 22, although that run lasted 174 s instead of 100. |
| A view recomputes the responsibility and the groups only on the rings that have changed around the node. | Among 300, in two runs with equal traces, views took 9.5 CPU-s before and 5.5 after. `BenchmarkChange`: 1.12 and 1.08 ms with 40 members, 0.81 and 0.37 with 1,000, and 18.7 and 16.7 with 40,000. |
| A step is not announced to the members that are asked to confirm it. An activation that changes no group goes to the panel and 64 neighbors. | Among 300, 53,500 gossip calls before and 42,600 after. |

On 1,000 nodes, with these changes and those of other packages, a return of 100 took 276,000 gossip calls instead of 593,000, and 24,000 exchanges instead of 86,000.

**Why an arrival may wait.** To the node it looks like later gossip, as the changes of distant members always have. A request to confirm, a save of the table and an exchange each publish the view first, and departures never wait.
Those requests build most of the remaining views.

**Another fault.** A record that changed between the comparison and the request was left out, and the exchange still counted as complete. The reply now has its successor.

## Cost

- An exchange with over 16 records for the peer takes a further call for each 64, and one for each 192. A peer that stops answering delays other exchanges by 1 s, or up to 5 under congestion.
- The replaced versions take under 200 kB. No message has changed.
- Most members learn of an activation from relays, a few seconds later.

## Not built

- **A bound on the exchanges,** as in the experiment. A client's retry would queue behind exchanges with slow peers.
- **Fewer calls for a single event.** Among 400 simulated members a join takes 2,175 gossip calls instead of 2,246, of 7,019 in all, so the target of 4,000 is missed. Each of its two records costs one push and up to two offers for each member.
  Leaving out the offers to members that the origin has told would save about 1,000 calls by calculation, but only up to 512 members, and a lost announcement would wait for a heartbeat.
- **A view in constant time.** At 40,000 members the pass over the table remains.

## It returned with the group records

Once [mismatch replies carried the group's records](../decisions/table-exchanges.md#fewer-exchanges), a node that lacked 120 of 180 members and took 50 uploads received 708 to 1,219 kB in two runs, against 149 to 164 at 216cdb68.
Each of 7 holders answered each attempt with about 1 kB of changes, which the node could not use without the newcomers' certificates.

A member now sends records to one sender at most once in 5 s, and otherwise only the group's ID: **262 to 273 kB**. A sender that then still has another group exchanges tables, as at 216cdb68. No message has changed.
**Not built:** sending only the record that explains the sender's group ID, which helps no sender that lacks two changes; and records from only one holder, since the other replies would start exchanges first.

**Tests.** `TestRepeatedMismatchesCarryRecordsOncePerInterval`, `TestConcurrentExchangesFetchEachRecordOnce`, `TestLaggingNodeReceivesEachChangeOnce`, `TestExchangeFetchesWhatASilentPeerWasAskedFor`, `TestRequestForASupersededRecordReturnsItsSuccessor`, `TestPushedArrivalsShareAView`, `TestDerivedViewEqualsANewOne`, `TestFindChangedRings`.
