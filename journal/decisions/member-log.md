# A log in place of rewrites of the member table

Each confirmation rewrote the table. It now appends the changed records to a log. `BenchmarkWideTable`, 40,000 members, on a busy machine:

| Save | Time | Bytes | Disk operations |
| --- | --- | --- | --- |
| Rewrite | 337 ms | 21.4 MB | Create, write, fsync, rename, fsync of the directory |
| Append | 0.29 ms | Under 512 for one record, plus about 40 for each panel that the node is on | Open, write, fsync |

The first save of a process, and the one after a failure, rewrite the table under a new random generation. So no entry follows a torn one, and a stale log is ignored. The effect on `bench home` was not measured.

Loading the member log stopped silently at a damaged entry, and so dropped confirmations that other nodes rely on. It now searches for the next valid entry, and warns.

## Overwriting

With 1,000 nodes on one ext4 filesystem, thousands of threads waited for its journal from the first evictions on. Each append changed the log's size, so each fdatasync needed a commit. An entry has 3 to 10 kB with 32 rings, so a table of 400 members was also rewritten after about 20 saves.

The log now doubles when it is full, by at most 256 KiB of written zeros, and is overwritten from its start after a rewrite. Stale entries have another generation, and always lie behind the current ones. A new process, or a failure, still truncates it.
`fallocate` would not do, because the first write to an unwritten extent needs a commit too.
The table is rewritten once the log has twice its size instead of half, and requested saves are 5 ms apart for each member, from 1 to 5 s. Saves that a reply waits for are not delayed.

| 100 writes of 5 kB with fdatasync, on ext4 on a loop device; kB per write | Append | After `fallocate` | Over zeros |
| --- | --- | --- | --- |
| Written to the device | 35 | 21 | 9 |
| Counted by `/proc/PID/io`, and so by `disk_written_mb` | 9 | 9 | 65, probably whole large folios |

`TestLogOverwritesItsBlocksAfterARewrite` allows 8 changes of size in the first 100 saves, and none after a rewrite. The effect on 1,000 nodes was not measured alone. The votes file is still replaced, on 16 nodes per eviction.
