# Power loss on real machines

## Problem

SIGKILL keeps the page cache, so it cannot show a missing fsync. The simulator drops unsynced writes, but from its own model of a
filesystem. The claim to test on a real kernel: after any power loss, every acknowledged record is on 5 disks, and every deletion is in a log.

## Method

Commit 201ca4d. Twelve virtual machines with 1 core (AMD EPYC) and ext4, and a thirteenth for the recorder. A power loss kills a machine's processes without
closing their sockets, and discards every write to the data volume that was not synced. A loss of all twelve takes effect within 0.8 s.

```sh
fenwick devnet create --dir net --hosts HOSTS --nodes 12 --spares 24 --hour 2m --tuning 'prune.batch_count = 8'
fenwick devnet start --dir net --host HOST     # on each machine, and again after each loss but the last
fenwick devnet add --dir net                   # on each machine in turn, 1 to 3 s apart, to keep the nodes pruning
fenwick-check record --gateways URLS --token TOKEN --hour 2m --preload 5000 --writes 150 --reads 50 --duration 90s --read-back=false --history history.jsonl
fenwick-check verify --history history.jsonl --network net/network.json --disks disks
```

- Every run ends with a loss of all machines under load, and the disks are listed without a restart. A restart would let repair replace a missing copy before the checker saw it.
- Batches of 8 keys make audits many and long, so that a loss lands inside some of them. An audit without an outcome was cut between its intent and its outcome.
- Each control is a build with one fsync removed, by `go build -overlay`: the store's in `disk.sync`, or the prune log's after an append.

## Results

| Run | Power losses | Acknowledged writes | Deletions | Audits without an outcome | P1 violations | P5 violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | All machines | 7,596 | 1,245 | 4 | 0 of 52,378 | 0 of 46,414 |
| 2 | All machines | 7,555 | 1,447 | 0 | 0 of 52,097 | 0 of 46,803 |
| 3 | One machine 3 times, all machines twice | 16,992 | 60,751 | 24 | 0 of 117,240 | 0 of 114,204 |
| 4 | As run 3, with 7 adjacent founders on one machine: that whole close group twice while the rest ran | 8,609 | 10,889 | 7 | 0 of 59,409 | 0 of 81,377 |
| Control: no store fsync | All machines | 8,202 | 639 | 6 | **44,726** of 53,541 | **49,194** of 49,892 |
| Control: no log fsync | All machines | 7,023 | none left in a log | 0 | **919** of 48,418 | **1,143** of 43,283 |

P3 and P4 held in runs 1 to 4, and P7 in runs 3 and 4, which have restarts. Runs 1 and 2 and both controls ran at the same time on the same machines, and so did runs 3 and 4.
The first four had `--preload 8000 --duration 30s`, and the loss came near the end of the preload, with the machines saturated. No change to the product was needed.

## What this does not show

- P2 and P6 are untested. The deployment mode has no fault timeline, and the newcomers' gateways were not in the list.
- The disks are listed only after the last loss. A copy that an earlier loss dropped and repair restored would go unnoticed.
- These disks never tear a 4 KiB block, and any fsync also saves all pending creations and renames. A missing fsync of a directory is therefore left to the simulator.
  Networks that share a filesystem also commit its journal for each other; the controls show that this does not hide a missing fsync of data.
- In run 4 most requests failed between the first loss and the end. The machine with the close group ran up to 12 nodes on one core at 93% load, and lost power
  three more times, 21 to 27 s apart. That run says nothing about the time to recover.

## Migration and 32 rings

Commit 8a09f1b, on one virtual machine with 8 cores and ext4. Two networks of 12 founders lost power together, 5 times. One had 32 rings; edc7aa7 had created the other.
A migration takes milliseconds, so a script froze the nodes with SIGSTOP on inotify events, and the loss followed within 40 s. A control file, written without fsync after each freeze, was empty or missing each time.

| Loss | Network of edc7aa7 | Stores in format 1 afterwards | Network with 32 rings |
| --- | --- | --- | --- |
| 1 | Pruning and uploads under edc7aa7 | 15 of 15 | Pruning and uploads, after 3 joins |
| 2 | Each node after 1 to 10 file events of its first start | 11 | The same |
| 3 | The same in its second start, which also hit the member table's migration | 3 | The same |
| 4 | Each node after 1 to 10 events on segment files, some during the sort | 1 | The same |
| 5 | Pruning and uploads, after 3 joins | 0 | The same |

This time the disks were listed after every loss, before the restart. Every acknowledged or earlier listed copy was present or had a logged deletion, and all logs verified.
No record had fewer than 6 copies. Of 53,868 logged deletions, 517 had no outcome. At the end all 13,862 records were readable and had 7 provers.
