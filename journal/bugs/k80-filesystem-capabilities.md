# K80, K81, K89, K92: the node assumed what its filesystem could do

Found by a tester, a model that did not write the code, at a6acd1e. On gocryptfs a node proved a copy that its device had lost (K80). On ext4 with 64 KiB clusters, and on mergerfs over btrfs, pruning reported space that the filesystem never got (K81).
Free space was counted in `f_bsize` instead of `f_frsize` (K89), and `ENOTTY` from a hole failed the disk (K92).

**Cause.** The code listed the filesystems that were known to be bad, and trusted every other.

**Fix.** `deriveCapabilities` grants only what the type guarantees or a measurement shows. Each start measures one file of 32 KiB, which is kept so that this works on a full disk.

- **Device reads.** On ext4, XFS, btrfs, APFS and HFS+ the page cache is the only cache, and on tmpfs it is the device. Another type needs a device number, or must be an overlay, and a direct read of a cached block must raise the thread's `ru_inblock`.
  `init` refuses the rest. A node that is already there raises an alarm, answers challenges with `StatusCannotProve`, and writes a duplicate upload again instead of comparing it. It serves, stores, prunes and leaves.
- **Eviction** precedes each direct read unless the measurement shows that it is not needed. That covers ext4 with `data=journal`, which ignores `O_DIRECT`.
- **Holes** are used on ext4, XFS, APFS and tmpfs, and only if holes of one block lower `st_blocks`. Everywhere else the store compacts and unlinks. `ENOTTY` and `EINVAL` also select that later.
- **`freed_bytes`** leaves out what is still unreclaimed.
- A devnet sets `debug.allow_cached_proofs` if its own directory fails the check, so that the demo runs anywhere.

**One more of the kind.** Btrfs keeps a file of up to 2 KiB in its metadata, whose cache no read bypasses, so the first small record of a segment was proved from memory. Such a segment is now extended to two blocks.

| Rejected | Why |
| --- | --- |
| Timing a read | A fast SSD and a slow FUSE server overlap. |
| The device's or the FUSE server's I/O counters | Other readers raise them too. |
| `ru_inblock` for every type | Network filesystems count a read that the server's cache answers. |
| `statvfs` around a hole | Other writers change it, and btrfs updates it up to 30 s later. |

**Tests.** `capabilities_linux_test.go` mounts ext4 with clusters, XFS, btrfs, overlays and a FUSE server. `TestMetadataCacheHidesNoDamageOnBtrfs`, `TestCachedReadsAreNoEvidence`, `TestNodeWithCachedReadsGivesNoProofsAndLeaves`, and three mutations. ZFS, NFS and macOS were not available.

**Cost.** Overlays and unknown types compact where holes might have worked. Two members of one group on refused filesystems stop its pruning until one moves.
