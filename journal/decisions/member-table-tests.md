# An independent test of the member table's bases

By a model that wrote none of [the table](member-table.md) or [the founders' base](founders-base.md), on real processes, on a host whose load average was 450 to 1,000.
A "stress build" has `DefaultMinBaseCount` = 1 and `DefaultMaxListedCount` = 5, through `go build -overlay`. Its small networks have a file of version 4, and compact after a few changes.

## Findings

**A full filesystem stopped the saves of a table of constant size.** A changed record of the base was added to the table file, and a compaction got no reserved space.
With 1 GiB of capacity, saves failed after 3,200 of 8,000 records had changed; 216cdb68 saved all. A base that was damaged at run time could not be written again at a full quota either.
`reserve.state` now covers a node's own base, and its replacement may use the reserve. That costs up to one base of disk.
A table that is still based on `founders.base` gets no such room, because that would cost each founder most of what the sharing saves. That is a known issue.

**A paused process outlasts its lease.** 40 of 40,000 founders shared a base, 4 were paused, and `dd` overwrote it. The writer waited 45 s, and the running nodes kept a private copy.
After SIGCONT, at least two of the paused ones dereferenced nil in other code before the handler of SIGIO had ended them, so they had used the damaged table. No wrong answer was seen. All 4 fetched the file at their next start.

| Option | Result |
| --- | --- |
| Let the kernel kill the process, with `F_SETSIG` | Rejected: any `cp` onto the file would end every node of the machine. |
| Share only a file with several links | Would make the default safe, and take no more memory, because the pages are locked anyway. Not built: `private_mib` would then count the base. |
| Keep it as a known issue | Chosen |

**`private_mib` leaves out a base that no other process shares**, which is 28 MiB of locked pages among 40,000. By reading, a node whose `RLIMIT_MEMLOCK` is the usual 8 MiB has a private copy, and the systemd units do not raise that.

**Not explained: a late alarm after a recovery.** Among 209 with the real `hour`, `network recover --force --assume-stopped` was followed by kills of half of the nodes, and by `accept-loss --silent`.
4 minutes later, 82 of the 107 nodes that had not restarted raised `possible_loss` for those 9 members, and 6% of unwritten keys got 503. It cleared by itself within 2 minutes, and all 7,125 records were read back.
The alarm's text fits comparisons that still used the state from before the statement. The cores were overloaded. With 14 nodes and an `hour` of 3 minutes, neither release shows it, so it has no test and may not be new.

## What held

| Run | Result |
| --- | --- |
| 210 nodes on 32 rings with the real `hour`, upgraded from 216cdb68 one at a time under load. Every third was killed twice as it started. | No wrong answer in 18,223 reads. All 7,125 saved records were read back. |
| Then 11 rounds of new addresses on 76 nodes, with 42 kills as a base was created, renamed or removed | No killed node reported a damaged file. One observed node kept 1 mapping, 22 to 27 MB of anonymous memory and 178 kB of files. |
| Bases truncated, overwritten and removed at run time and while stopped; an older `membership/`; an older `table` alone | A node without its base copied the table again. All 209 tables ended equal. |
| 6 nodes destroyed during those restarts | Evicted within 6 minutes after the restarts had ended, as the known issue of rolling restarts says |
| 216cdb68 on an upgraded directory | `newer format: version 6`. Without `membership/`, it voted within 10 s. |
| ext4 on a loop device whose FUSE server was stopped for 100 s, after `POSIX_FADV_DONTNEED` | The base stayed resident. Reads, the member list and the status answered within 0.2 s, and the node reported `disk_failed`. |
| All 209 killed, of which three quarters lost `membership/` or their base | All had leases within a minute, without a recovery. |
| 210 nodes on 1 ring with the real `hour` and a file of version 4, under load. 3 joined, the shared base was truncated, and 70 restarted with new addresses. | All 70 fetched the base. All 1,363 records were read back. |
| Stress build with `-race` and `GOGC=10`: 17 leaves, evictions and revocations, until no founder was left; 8 snapshots; lost tables and `network recover` | No race or fault, and at most 3 mappings. All 737 records were read back, and unwritten keys got 404. |
| `fenwick-check run` with the stress build: 11 scenarios, and 4 random runs on 1 and 32 rings, one with `-race`. Both scenarios of an upgrade from 216cdb68. | No violation |
| The simulator's scripts of revocations, recoveries, retirements, backups and disks, with `-sim.min-base 2` | Passed |

Not run: a node without root, macOS, a compaction of 40,000 records on real processes, and the new reserve with a base that exceeds the ballast on a real filesystem.
