# Clean stops

## Problem

Every restart counted as a possible restore of a snapshot. So 4 restarts beside one missing member left `possible_loss` until a revocation. After SIGTERM to 20 processes and a start of 19, 40% of missing keys got 503 (K99).
A founder's first start was suspect too, so a founder that never started had the same effect, and every cell of a new network asked all 14 nearby members.

## Options

| Option | Verdict |
| --- | --- |
| A local "clean" flag | Wrong: a backup is usually taken while the node is stopped, and has the flag. |
| A counter of starts on the panel | Wrong: two starts from one backup have the same count, and their leases can have disjoint grantors. |
| Each grantor saves the nonce that followed a seal, before it grants | Not built. It needs an fsync on 16 nodes per start, and misses a process in between that ran on an empty disk and so named no seal. |
| **Each grantor remembers the last processes that it has heard, in memory and in its own seal** | Chosen. A grantor that has crashed may have been restored, and so cannot confirm whatever it has saved. |

A stop rewrites the table, as before, and adds one small file, which the next start removes. A heartbeat and its reply grow by at most 19 bytes.
The seal has a digest of the keys and not the store's generation, so it does not rely on the store's own detection of losses. A stop in the middle of a deletion is therefore not clean.
The digest takes 40 to 45 ms for a million keys, at the stop and at the start.

## The model

`TestEveryHistory` in `rules/cleanstop` runs the real trackers of a subject and its panel of 3, through every sequence of 6 actions from 2 initial states, for 4 kinds of fault. Quorums of 2 share one member, which has the faults.
It was written with the rules, and before any of their callers. `test/mutation` removes each guard:

| Guard removed | Shortest counterexample, after a clean stop with a backup |
| --- | --- |
| The store has the sealed keys | Only the store is restored. |
| 2/3 confirm, each once | The subject votes with 1 and 2, is restored, and hears only 3. |
| No process came in between | It votes with 1 and 2, is restored, and hears 1 and 2. |
| A witness has heard the predecessor | The predecessor reached nobody. |
| A witness has heard its own panel | 1 is restored too, and testifies before its own refutation arrives. |
| A refuted witness forgets what it has inherited | The same, after that refutation. |
| A seal has no unconfirmed knowledge | The restored 1 stops cleanly at once, and its next start is confirmed. |
| A witness forgets a subject whose panel it leaves | 4 displaces 1, grants with 2, and leaves. |
| It forgets all if panels grow | 3 newcomers grant with 2. |
| A witness has a lease | 1 is evicted and does not know it, and 4 grants. |
| It has the incarnation of the sealed panel | The same, and 1 returns. |

`TestConfirmedRestartReportsWhatALapseDoes` checks the other half: a sealed ledger gives the report of a node whose lease has lapsed. That needed the entrants and the former holders of keys outside the range, which a suspect node could forget.

The model assumes what evictions assume: a lease rests on the member's present panel. It also assumes that the panel of a restored witness exposes it.

## A process that reached only 2/3 of its panel

The first version needed witnesses that had heard the sealed process itself. Seeds that stopped a network a second after its start, and lost one member, then stayed unconfirmed: the slowest starters had had no heartbeat yet.
A witness whose last process is the one before has granted nothing since either, so a claim now names both.

## What gets weaker

The first version accepted a copy of a sealed directory. With 8 of 9 processes restored by `cp -a`, all 64 records of the ninth got 404. The marker now has the inode and change time of the table file, or of `first-start`, and they get 503.
So a start is not clean after a move to another filesystem, a `chown` or a backup by hard links, nor is a first start in a directory that was created on another machine.

If all running members return to filesystem or disk snapshots of one clean stop, every disk and message is as after a clean restart. A record whose last copy is on a stopped member then gets 404, where it got 503.
No rule can answer 404 in one case and 503 in the other. [The boot marker](#a-witness-inherits-only-within-one-boot) later closed most of this. It takes the record's other 4 holders, and 2/3 of their panels.
Any other member of those panels that has run or stopped cleanly since refutes the claim, which is why one refutation outweighs a quorum. A liar gains nothing by that: it makes a member suspect once, as a crash does.

## Results

| | Before | After |
| --- | --- | --- |
| 20 processes, SIGTERM to all, 19 start (one run) | 503 for 40% of missing keys, and an alarm | No 503 in 200 reads, no alarm, 0.16 cores while idle against 0.24 before the stop |

Summary requests until 100 simulated members on 32 rings have converged, with 5 to 10 ms per hop (one seed):

| | At one instant | Spread over 3 s |
| --- | --- | --- |
| First start, suspect | 52,187 | 109,789 |
| First start with a seal, and comparisons that wait for up to 5 rounds of heartbeats | 21,722 | 24,264 |
| Clean restart, without that wait | 28,939 | 34,369 |
| Clean restart, with it | 24,839 | 22,262 |

Heartbeats rose from 2,977 to 4,535 and from 7,467 to 9,142 for the first start.

## Not solved

- **SIGKILL and power losses** stay suspect: see [K74](../bugs/k74-undecided-cells.md#after-clean-stops).
- **A stop that outlasts the departure timeout** ends in an eviction, and a returner is suspect for another reason, which is in that entry too.
- After a clean restart of a full group, 1 or 2 of its 6 full members still fetched a refused upload (3 seeds). They compared before the others were confirmed.
- A start is not confirmed if a newcomer enlarges the panels of a network of under 17 first. A process that is stopped before its own confirmation now [passes on its claim](../bugs/clean-restart-raises-a-loss-alarm.md).
  With a permanent loss and a restart of all forced into every round, 79 of 100 seeds need a revocation after crashes, and 15 after SIGTERM. Most of those 15 also have crashes or joins.

**A return to the original directory is the same case.** A rename changes neither the inode nor the change time of the table file. 9 processes ran on copies and stored records, and 8 then got their original directories back by `mv`. All 8 started clean, and 64 of 64 records of the stopped ninth got 404. With `membership/stopped` deleted first, all got 503.

## A witness inherits only within one boot

The two cases above were wrong 404s that a6acd1e did not have. Every disk and message is as after a clean restart, so only evidence from outside the disks can tell them apart.

| Option | Verdict |
| --- | --- |
| A witness inherits nothing | Sound, but it gives up K99: an upgrade of all nodes confirms nobody. |
| A seal expires after 10 minutes | A rollback within that time still gets 404, a slow upgrade loses K99, and it trusts the wall clock. |
| No receipts until the seal has expired | That closes the window, but stops all writes for up to 10 minutes after each restart of all nodes. |
| The change time of the data directory | It misses a renamed parent, a run on a copy at another path, and every snapshot. |
| A file on another disk | A snapshot of a whole machine restores it too. |
| **A file in memory** | Chosen. |

A clean stop creates the empty file `/dev/shm/fenwick-KEY`, and saves its stamp in `membership/stopped`. Every start removes it. A node inherits its knowledge as a witness only if it has removed the file with that stamp.
Its own claim needs no such file, so a node that reboots by itself still starts clean. The model's faults `snapshots` restore a witness together with its own panel, and give a counterexample without this guard.

| 24 simulated members on one ring, one seed | Until all vote |
| --- | --- |
| Clean restart of all processes | 0.42 s |
| Clean reboot of all machines, which waits for 5 rounds of testimony in vain | 2.05 s |
| Power loss of all | 0.35 s |

**Cost.** If over a third of a panel reboots with its subject, that start is suspect until it has compared its cells, as every start was at a6acd1e. With a member missing for good, that needs a revocation.
Each stopped node leaves an empty file in memory until it starts again or the machine reboots; `demo` removes those of its own.
The suspicion also applies to containers that get a new `/dev/shm` at each start, and for macOS.

**What remains.** The nodes run on other machines, or in containers with their own `/dev/shm`, and return to the first ones, which have not rebooted. Those machines then have exactly the state that a clean restart leaves, in memory too, and K99 demands 404 for that.
A snapshot of a virtual machine with its memory is the same case. `TestKnownBugReturnToRunningMachinesHidesAStoppedHolder` shows it.

One machine is enough if the run in between leaves the marker in place. With 9 processes, 32 of 32 records got 404 after a run with a read-only `/dev/shm`, and after one of a6acd1e on a backup from before the upgrade.
A run as another user cannot remove the marker either, which was not tested. No rule of this release can bind an earlier one.
