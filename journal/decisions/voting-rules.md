# Voting rules per cell

## Problem

Four range sets, nine flags and lists, and a function with eight counters decided whether a node could vote absent. [lost-disks.md](lost-disks.md) shows the result: each new script with lost disks found another wrong 404, and each fix added a case.
One case was documented as a limit: snapshots from the last minute of a run, with the other holders evicted. Four scripts of it gave a wrong absent vote on **12 of 12** seeds.
Evictions, absent holders and the loss flag also settled only when a node's whole range was complete, which with 224 cells and deferred repair is never.

## Options

| Option | Verdict |
| --- | --- |
| Send the progress mark more often | Shortens the window and leaves it. Not built. |
| Save a mark on the panel before each receipt | A round trip and an fsync per write, and the panel can be restored too. Not built. |
| Tell the panel when the store is clean, as a write-intent bitmap does | A node of the target network stores 3 records a second, and is never clean when it crashes. Not built. |
| Treat every restart as a possible loss, and count | Chosen. |

If all members but one are restored to one moment, and that one stays away, every disk and message is as after a power loss with one destroyed member. So no rule answers 404 in the second case and is right in the first.

With that, detecting a rollback has no use. The progress marks, the raised sequence number, the loss flag, the 5 "established" members, the timeout after which empty disks stopped counting, the check for a split and the exception for 7 nodes are gone.
Three rules remain. A process that has only lost its lease cannot have been rolled back, which the old rules did not use: a healed partition now completes by rule 2, also beside a dead member.

Three lists (unsettled evictions, absent holders, and a joiner's former holders) became one: a member that leaves a group is a former holder until a later comparison completes. An epoch on each span replaced the registry of running comparisons.

I planned to move the old rules first and change them afterwards. The new ones shared almost no state with them, so I replaced them in one step, under the existing scripts and guard tests.

## The model

`internal/voting/model_test.go` runs real ledgers, and knows where each copy is. A verdict does not depend on the records, so one run follows all 21 write quorums at once.
It enumerates 50,388 combinations of 13 fates, each with an intact, a silent and an empty entrant, in about 30 CPU-seconds. It requires that no complete verdict lacks a surviving record, that fewer than 5 faulty members never block, and that the cell completes once all are back.
It has one cell and one view at a time. At first it skipped the combinations in which no member remembers any former holder. 200,000 random histories passed on the first version.

**The model passed while three wrong answers remained**, because it lacked their fates. The simulator and a review found them:

| Fault | Found by | Fix |
| --- | --- | --- |
| A whole group restarts during read errors, and rule 3 takes disks as listed that were not read yet | 4 simulator seeds | A report says so, and rule 3 waits. The model has the fate now. |
| One dishonest source claims to have the records of 7 evicted members | 1 of 4,000 seeds | Only the node's own ledger resolves an eviction. That removed two message fields. |
| A holder loses its disk and then leaves. I had assumed that a leaver has handed everything over. | A review, and 2 simulator seeds | It counts as a lost copy, like a revoked member. |

One wrong 404 remained, which [forgotten-evictions.md](forgotten-evictions.md) closes. If an evicted member has the last copy, and all 7 that remember it are destroyed over 3 departure timeouts later, nobody names it. 1 of 80 seeds of a script aimed at it did that.

## Price

`bench churn --nodes 100 --records 20000 --read-rate 100 --upload-rate 25 --hour 1m --duration 3m --idle 0`, one run each, with 16 departures and about 200 pauses:

| Machine, rings | Missing keys without a 404, of about 9,000 | After the last fault, of 451 |
| --- | --- | --- |
| 8 idle cores, 1 | 0.011% | 0 |
| 8 idle cores, 32 | 0.011% | 0 |
| 32 overloaded cores, 1 | 0.088% | 0 |

None needed a revocation. Random simulator seeds overlap up to 5 faults in a network of about 10, and need one far more often:

| Rules | Seeds with a revocation |
| --- | --- |
| Old ([join-confirmation.md](join-confirmation.md)) | 13 of 19,800 |
| First version | 37 of 2,000 |
| With own resolution only, and 6 more kinds of disk fault | 166 of 8,000 |
| With leavers as lost copies, and another join | 150 of 6,000 |

Of 81 such runs, 63 had a destroyed member and at least 4 more that had stopped, which no rule can decide. In 9, members had been evicted, or had assumed so, without a restart. They might be trusted, but a forgotten eviction is why they are not.
In 9, a restarted member counted as suspect because it was named for a cell of which it had held only a part. Reports now name the keys, and 7 of the 81 no longer needed a revocation.
Two earlier changes did not visibly lower the rate, though neither was measured by itself: ending the suspicion of a start once the range is complete, and not counting a newcomer's empty store as a loss.

## Tests that changed

| Test | Change |
| --- | --- |
| `TestFinishedDiskReplacementsLeaveNoLossAlarm` | It expected 404 after a power loss with a destroyed member, which is the wrong answer above. The member is now evicted first. `TestDestroyedMemberNeedsARevocationOnlyAfterFourRestarts` checks both sides of the boundary. |
| The simulator's revocation | Also allowed if the destroyed, restarted and evicted members are 5. |
| `TestSilentNewcomerPreventsAbsentVote` | Confirmation covers its old case, so it now restarts the group. |
| Three tests of the progress mark | Removed with it. |
