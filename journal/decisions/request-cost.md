# The CPU cost of small reads and uploads

## Problem

Against edc7aa7, reads of 4 KiB ran at 0.75 of the rate, those of 1 KiB at 0.88, and small uploads through the command line at 0.85 ([release-comparison.md](release-comparison.md)).

All figures are CPU time, on a machine with a load average of 300 to 500. Builds ran at the same time on the same cores, under one load generator. Peak rates could not be measured there.

## Reads

A read of 4 KiB cost the nodes 176 µs against 138. `net/http` buffers 4 KiB, so header and record took two writes, which also wake the client twice. That is why 4 KiB lost more than 1 KiB.
[plain-runtime.md](plain-runtime.md) had removed the single write together with mechanisms that depended on internals. It is back, on documented interfaces alone: a buffering connection and `Flush`.

| 4 KiB, µs per read | Two writes | One write |
| --- | --- | --- |
| Gateway and client in one process, alternating, three runs | 92, 80, 83 | 74, 66, 70 |
| Nodes in `bench read`, through `client`; edc7aa7 had 216, 212, 227 | 292, 280, 258 | 279, 265, 254 |
| The same through `http`; edc7aa7 had 177, 158, 160 | 216, 256, 216 | 219, 210, 213 |

So the nodes still use a quarter to a third more than edc7aa7 did. The profile shows no large new item, only ordinary system calls and a goroutine for each handler and writer. So that is probably the price of the plain runtime, which a hung disk cannot stop.

## Uploads

`bench upload --size 1KiB --interface cli --records 60000` took 827 µs of node CPU per upload against 696. `perf` attributes these parts:

| µs per upload | edc7aa7 | Now | What it buys |
| --- | --- | --- | --- |
| Go's monitor thread | 27 | 63 | The plain runtime |
| `fdatasync` | 49 | 70 | Not explained |
| The check of the file's path after a sync | 0 | 14 | No receipt for an unlinked file ([disk-checks.md](disk-checks.md)) |

That build had all three options below. Rings matter little: 688 and 736 µs on one, 755 and 761 on 32.

| Option, each with those above; mean of three runs | `put` of 15,000 files, µs | 10 uploads/s per node, forwarded, ms | Kept |
| --- | --- | --- | --- |
| None | 828 | 8.04 | |
| Handlers on reused goroutines, whose stacks have grown | 812 | 7.85 | No: 2%, and idle nodes would keep the stacks |
| `CLOCK_BOOTTIME` read at most every 10 ms | 793 | 7.90 | Yes |
| The path check in two system calls instead of four | 777 | 7.61 | No: it bypasses `os.Root` |

A reading of the clock fell from 430 to 82 ns. Go's monotonic clock needs no system call, and differs from `CLOCK_BOOTTIME` by an offset that only a suspend changes.
A suspend also advances the wall clock, which ends the 10 ms. A backward step that cancels it exactly would hide it for at most 10 ms.

**Wrong guess:** that the path check makes `fdatasync` dearer, because a query of a file's times makes Linux stamp its next write. `statx` without the times gave 1,041, 1,002 and 965 µs against 1,038, 947 and 962.

At the low rate per node of `peak`, nothing large is left in this project's code. Among 40 nodes, 48% of the time is in system calls, 14% in Go's scheduler and 10% in its monitor thread, which overlap, and 8% in signatures.
The 6.2 ms of [upload-cost.md](upload-cost.md) stand.

## Others

- `deep` peaked at 137 MiB against 127 with 500,000 records, and at 170 against 252 with 1,000,000, in one pair each. The peak includes up to 64 MiB of the collector's headroom,
  so it depends on when collections fall. These pairs show no consistent loss. 3,000,000 records were not run again.
- Every command initializes the FUSE library of the emulated disks, which took about 0.5 ms. `fenwick get` of one record pays that each time.
