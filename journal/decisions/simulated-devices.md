# A page cache and failing devices in the simulator

## Problem

A node deleted the last working copy of its records on proofs from 7 members whose device had died, and 20,000 seeds had passed. The simulated filesystem failed
a read or an fsync, or nothing. The checks counted any synced file as a copy, whether or not its device worked. Files disappeared only from stopped nodes, and from at most 2 per round.

## Design

- **The filesystem lets everything succeed that a kernel could do from memory.** On a failed device that is cached reads, writes, directory operations and an fsync of a clean file. A health check that only syncs therefore proves nothing.
- **The checks ask what a restart would find.** A failed device holds nothing, and neither does a file without a name. No new check was needed: `possession` and `durable-receipt` then fail on the first false vote, long before a record is lost.
- **Up to 4 members lose data**, if nobody else does or lies in that round. Five receipts then leave a copy, so every check stays unconditional. With 5 or more, a record can really be gone, which would need an exemption in `not-found` and `convergence`. Faults that destroy nothing hit up to every member.

## Results

Failed seeds, with the fault forced into every round:

| Fault | Before the disk checks, of 100 | With them (b509072), of 250 | With the new rule for absent votes (c045745), of 700 |
| --- | --- | --- | --- |
| Disconnected devices | 48 | 0 | 0 |
| Destroyed devices | 45 | 0 | 0 |
| File lost while running | 12 | 0 | 0 |
| File lost while stopped | 0 | 0 | 0 |
| Segment lost on most holders | 2 | 2 | 0 |
| Read errors | 28 | 3 | 11 |

A file lost on a stopped node found nothing by itself, because any complete source supplies the record. The wrong answer needs the last holders to be away too, which the segment fault arranges.
Its 2 failures after the disk checks each had one truncation within the last seconds of a segment, which looks like a torn write.

Read errors found two gaps in the first fix. Both come from records that recovery could not read, and that are intact but not indexed yet: a leaver departed with them,
and a group in which every holder had them voted absent. With both fixed, the same 700 seeds pass.

## Not modelled

- Pages that stay cached after a failed fsync. The node evicts them when the fsync fails.
- A bad sector below a cached page. The node cannot see it until the page is evicted, which docs/disk-checks.md states.
- A rewrite whose output is unlinked between its path check and the removal of its input would fail `logged-first`, and no node could prevent it. An exemption for that was written in advance, needed by none of 2,100 seeds with a file fault, and removed.
