# A node gave receipts for a copied store that was not on its disk yet

- **Found by** a model that did not write the code, on ext4 and XFS.
- **How it showed.** A stopped node's directory was copied with `cp -a`, and the node started. It was one of the 5 named holders of 20 repeated uploads, and had none of its 300 records after a power loss, which breaks P1.
- **Cause.** A start synced only the segments without a footer, because a footer follows an fsync. That does not hold for a copy. A direct read writes the pages back, but does not commit the file's extents.
- **Fix.** A start also syncs each segment whose stamp, of its inode and change time, is not the logged one.
- **Cost.** One fsync for each such segment: all of them after a move, and the recently changed ones after a crash.
- **Test.** `TestStartSyncsACopiedSegment`.

## The other files

- **Found by** a second model that did not write the code. `node.key`, the certificate and the configuration were empty after a power loss 12 s after the copy, so that the node did not start, although all its records were there (3 of 3 runs).
- **Cause.** Nothing synced the files that a node only reads.
- **Fix.** Before the node starts, `datadir.SyncTree` syncs every file and directory of the data directory except the segments, the targets of its links, its ancestors on that filesystem, and the denylist. `EIO` there fails the disk, because the kernel reports a failed writeback only once. Other errors are warnings, so that a full node starts.
- **Rejected.** `syncfs`, which waits for all writes of other programs. Detecting a copy by a marker, which misses one restored or edited file.
- **Cost.** One fsync for each such file at each start, 16 at a time. Logs have a file for each day or 8 MiB. A clean file writes nothing.
- **Limit.** The content of a linked directory, and files that are edited while the node runs, are left to the kernel's writeback.
- **Test.** `TestStartSyncsACopiedDataDirectory`, on ext4, and `TestSyncTreeCoversFilesDirectoriesAndLinkTargets`.
