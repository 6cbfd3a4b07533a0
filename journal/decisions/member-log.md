# A log in place of rewrites of the member table

Each confirmation rewrote the table. It now appends the changed records to a log. `BenchmarkWideTable`, 40,000 members, on a busy machine:

| Save | Time | Bytes | Disk operations |
| --- | --- | --- | --- |
| Rewrite | 337 ms | 21.4 MB | Create, write, fsync, rename, fsync of the directory |
| Append | 0.29 ms | Under 512 for one record, plus about 40 for each panel that the node is on | Open, write, fsync |

The first save of a process, and the one after a failure, rewrite the table under a new random generation. So no entry follows a torn one, and a stale log is ignored. The effect on `bench home` was not measured.

Loading the member log stopped silently at a damaged entry, and so dropped confirmations that other nodes rely on. It now searches for the next valid entry, and warns.
