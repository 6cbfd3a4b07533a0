# A node gave receipts for a copied store that was not on its disk yet

- **Found by** a model that did not write the code, on ext4 and XFS.
- **How it showed.** A stopped node's directory was copied with `cp -a`, and the node started. It was one of the 5 named holders of 20 repeated uploads, and had none of its 300 records after a power loss, which breaks P1.
- **Cause.** A start synced only the segments without a footer, because a footer follows an fsync. That does not hold for a copy. A direct read writes the pages back, but does not commit the file's extents.
- **Fix.** A start also syncs each segment whose stamp, of its inode and change time, is not the logged one.
- **Cost.** One fsync for each such segment: all of them after a move, and the recently changed ones after a crash.
- **Limit.** The other copied files are left to the kernel's writeback. A second tester found `node.key`, the certificate and the configuration empty after a power loss 12 s after the copy, so that the node did not start, although all its records were there (3 of 3 runs). That is open, and has no test. Syncing the top-level files at a start is untried.
- **Test.** `TestStartSyncsACopiedSegment`.
