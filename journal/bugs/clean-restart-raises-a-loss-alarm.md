# A clean restart with one member missing raised a lasting loss alarm

A model that did not write the code found both triggers on real processes, with SIGTERM alone. aa26e3ce has them too.
No start was [confirmed](../decisions/clean-stops.md), so one missing member left `possible_loss`, and 503 for unwritten keys.

## A join just before the stop

With under 17 members, every witness forgets its subjects when a newcomer enlarges the panels. The next heartbeats came up to three intervals later, and a stop before them left no witness.

A node now sends a full round as soon as it has the new view. It repeats that with a doubling delay for one heartbeat interval, because a witness may forget later.
No rule has changed: a round could always be full. It costs about 7 full rounds per member and join, only in those networks.
A last round at the stop would not do, since the witnesses are stopping too. `TestCleanRestartAfterAJoinRaisesNoAlarm` fails without the fix.

## A second stop before the confirmation

5 of 12 members started, got no lease because the others were still stopped, and were stopped again. Each sealed its suspicion, and dropped what it had inherited as a witness.

Passing on only that knowledge would have left those 5 suspect. It is also unsafe: a witness on a restored disk would escape its refutation by one more restart.

A process that stops while it still awaits its testimony now **passes on its claim**. Its seal names the same predecessor and panel, its own keys, the ledger as a confirmation would leave it, and itself as an intermediate process.
A witness removes the intermediate processes from its list when it adds the claimant.

- **The successor is the same process after a pause.** It has that process's keys and state, is suspect until the same claim has 2/3 of the same panel, and loses its inherited knowledge by the same refutation.
- **A removal hides nothing.** Only the seal of a process names it as intermediate, and that seal has its records. The claimant takes its place in the list, and refutes a restore of any earlier seal. No seal names an intermediate process as the predecessor.
- **aa26e3ce only refutes more.** It skips the new field of the heartbeat, and refutes if it has heard an intermediate process. The node is then suspect, as it was before the fix. After a downgrade it ignores the new key of the seal, with the same result.

A heartbeat grows by 1 byte, and by 9 for each intermediate process, of which there are at most 8.

`TestEveryHistory` keeps its histories of 6 actions, and adds early stops: of a restored witness in 6 actions, and of both members beside every fault in 5. `TestOnlyTheLastSealedDiskIsIntact` and `TestEarlyStopsOfSealedBackupsDoNotHideAStoppedHolder`
combine early stops with crashes and backups. `TestCleanRestartAfterEarlyStartsRaisesNoAlarm` fails without the fix.

## Still open

With under 17 members, a start is not confirmed if a newcomer became active while the member was stopped, or within a round of heartbeats before that. `TestKnownBugJoinDuringACleanStopRaisesAnAlarm` shows it.
The witnesses must forget, because the enlarged panel can grant a lease without 2/3 of the sealed one. A quorum that grows with the panel was not tried.

A ninth early stop in a row, or a stop after 5 rounds with a lease and no decision, still seals the suspicion.

## Independent check

A model that did not write the fix ran 137 rounds of random restores and 54 of pauses and partitions on real processes. No healthy member was evicted, and `TestEveryHistory` is stricter.

**One known 404 became easier to reach.** 6 of 12 members ran with a private `/dev/shm`, stored records, and returned to a snapshot of their disks, while the seventh holder was stopped. Every build then answers 404, as in `TestKnownBugReturnToRunningMachinesHidesAStoppedHolder`.
Two early stops used to turn that into 503, and no longer do (2 of 2 runs). With one `/dev/shm` it is 503.
The fix stays: early stops are ordinary, and that 404 does not depend on them. Untried: a witness remembers the predecessor that each process has claimed, and refutes another claimant.
