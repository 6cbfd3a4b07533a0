# A killed emulator blocked every `sync` on its machine

## Symptom

Two runs of `fenwick bench home` did not get past `devnet start`. After they were killed, their processes stayed in uninterruptible sleep, their disks stayed mounted, and a global `sync` never returned.

## Cause

The benchmark served its disks through FUSE, and also used their filesystems: it evicts their page caches, edits files and unmounts them.
SIGKILL ends the threads that serve FUSE at once. A thread that waits for the disk cannot exit, and it shares the descriptor table, so `/dev/fuse` stays open and the kernel never aborts the connection.
A panic or SIGQUIT has the same effect. A process that writes to its own emulated disk reproduced it at the first attempt: one thread remained in `folio_wait_writeback` until the connection was aborted through `fusectl`.

`devnet start` then called the global `sync`, which waits for every filesystem of the machine. So one such process blocks each later start. What delayed the first of the two runs is not known.
Any slow or stuck filesystem would have done it, and since 62fc78a2 the command syncs only its own.

## Fix

A child process serves all disks, and never uses their filesystems, so it can always exit. It has its own session, so a signal to the benchmark's group spares it. When the benchmark has gone, it unmounts what is left.
`TestKilledProcessLeavesNoBlockedThreadOrMount` checks both. The nodes of a killed benchmark keep running, as those of any devnet do, but can be killed.

| Rejected | Why |
| --- | --- |
| FUSE's request timeout | go-fuse cannot set it, and the sysctl applies to the whole machine. |
| A watchdog that aborts the connections | Its pipe stays open for the same reason as `/dev/fuse`, and the signal for a parent's death comes after that thread has closed its files, which can block too. |
