# Open: members that missed a recovery restart the earlier generation

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** 7 of 15 members had left, and the others stopped. The 7 were [recovered](../decisions/network-recovery.md) with `--assume-stopped`. The 8 then started with their tables, took leases, and answered 404 for all 17 new records. No link was cut.
- **Cause.** Their tables had every new founder as left, and the new generation dialed no unanswered member.
- **Narrowed.** The snapshot has the addresses that the gateway knew, and two members dial each of them once per heartbeat interval. What remains is the time until then, and members at unknown addresses.
- **Why no rule ends it.** Until a message arrives, those members see an ordinary start of the whole network. The new generation could only wait for them, which is what it does without `--assume-stopped`.
- **Workaround.** They delete `membership/` before they start, and so take no lease by themselves.
- **Tests.** `TestRecoveryReachesMembersThatStartWithOldTables`. `TestKnownBugEarlierGenerationRestarts` is expected to fail.

## Independent check: a limit only behind a partition

A model that did not write the argument checked it. Take 8 old members, 7 that have left, and an authority that is offline.

| Side | Run in which it must go on | Run with the same messages |
| --- | --- | --- |
| The 8 | The 7 are gone for good, and the whole network restarts. | The 7 are a new generation behind a partition. |
| The 7 | The 8 are destroyed, as the authority has declared. | The 8 start later behind that partition. |

The last column is one run, so no rule avoids the 404 there without making every start of a whole network need the authority.
But the row also covers sides that could connect and have not tried. The old side first dials evicted members and bootstrap peers after a lease duration, and never those that have left.
Dialing them all before its first absent vote would narrow that, at up to 8,191 dials for each such start. So the row stays an open bug.

## Narrowed again: the old side dials

At its start each node exchanges tables with up to 16 of the departed members between it and the next present one, and then with one that has left per lease duration. The new generation also keeps dialing the members that are declared lost.
Before, a new generation that lacked the old side's addresses never met it. `TestEarlierGenerationDialsMembersThatHaveLeft` reads from the old side's start on: it got 404 without the change, and gets none with it.

- **Cost.** One dial for each tombstone at a start of the whole network, and at most one for each node and lease duration. No vote waits for them.
- **Rejected, by reading.** Making the first lease wait for the dials. A dial that fails proves nothing, so the wait must end at a timeout, and the 404 then follows as in the expected-to-fail test, which drops every packet of the new side.
  It would only cover dials that take longer than a start, and each start of a whole network with one unreachable leaver would take that timeout.
- **What remains.** The partition of the table above, which includes founders whose addresses the old tables lack, and that race. Each needs a false `--assume-stopped`.

## A prototype of the wait

At a start of the whole network, a member with any tombstone took no lease for a lease duration, which is 5 s in the test. The new side's packets were dropped for the first part of the old side's start, and a client read every 100 ms.

| Dropped for | Reads with 404 today | With the wait |
| --- | --- | --- |
| 0 | 0 | 0 |
| 0.3 s | 4 | 0 |
| 1 s | 17 | 0 |
| 3 s | 29 | 0 |
| 10 s | 97 | 34 |

It was not adopted. With this prototype, every start of a whole network that has ever lost a member would refuse writes for that time, and the wait only moves the bound.

**No wait removes the case.** Let a rule give 404 for an unwritten key at time W after a start of the whole network, with the departed members gone for good. P2 requires a finite W.
Delay every packet between the two sides until after W, which the fault model allows. The old side then has the same disks and messages, and gives 404 for a record of the new side. So the race is the partition, only shorter.
The new side cannot avoid it either: without `--assume-stopped` it already waits, and with it the authority has stated that those members never run. The run breaks the instructions for that flag.

### Independent check: holds

A model that did not write the argument checked it, by reading unless a run is named. P2 bounds the wait, the fault model allows a longer delay, and the old side has the same disks and messages in both runs. No wait removes the case.

Two corrections:

- The refused writes are a cost of the prototype, which delayed the lease. The 404 needs only absent votes. A rule could withhold just those after a start of the whole network, while a dial to a departed member is unanswered.
  P2 allows up to 30 minutes for that, against the 5 s that were tried. Missing keys would get 503 for that time after each such start. It narrows the race, and was not built.
- The fault model says that the authority is honest, not that its statements stay true. docs/recovery.md asks that those members are not running, and that their `membership/` is deleted before they start. The run breaks that instruction, not the fault model.
