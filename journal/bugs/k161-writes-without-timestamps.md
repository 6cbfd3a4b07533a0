# K161: `import` trusted timestamps that do not show every write

- **Found by** `mapped_file_on_tmpfs_is_torn.py` and `sshfs_hides_writers.py --import`, at 216cdb68.
- **Cause.** A file whose times were a minute old and unchanged was read once. tmpfs stamps only the first write to a mapped page, and the client of a network filesystem caches the times.
- **Fix.** Times are trusted only on a list of disk filesystems, and there only after `sync_file_range`, which write-protects pages that the kernel has left dirty. Any other file is read twice, on a shared filesystem after dropping its cached pages. The class is cached by device.
- **Options.** A lease shows open writers, but needs the file's owner, does not see a server, and blocks other programs. `AT_STATX_FORCE_SYNC` does not pass sshfs's own cache.
- **Cost.** Wall time of an import whose blocks are all saved, so that reading dominates: medians of 3 to 5 runs on 3 cores of a busy machine. The second column includes the search for secrets, which takes 0.1 CPU seconds for 256 MiB.

| Input | 216cdb68 | After |
| --- | --- | --- |
| 256 MiB on ext4 | 0.39 s | 0.39 s |
| 20,000 files of 2 kB on ext4 | 0.45 s | 0.48 s |
| 256 MiB on tmpfs | 0.43 s | 0.44 s |
| 20,000 files of 2 kB on tmpfs | 0.39 s | 0.37 s |
| 256 MiB on sshfs through a pipe | 0.67 s | 1.41 s |

- **Limit.** A cache in a FUSE daemon can hide a write from the second read too.
- **Tests.** `TestWriteToALongMappedPageIsDetected`, `TestWriteOnTheServerIsDetected`. They failed without the write-back and without the dropped cache, but `test/mutation` has neither edit, because their detection needs a disk filesystem and a FUSE mount.
