# K162: three ways in which a denylist silently withheld too little

- **Found by** `sshfs_hides_writers.py` and `replaced_denylist_mount_is_stale.py`, at 216cdb68.
- **A rewrite on sshfs.** FUSE grants a lease without asking its server. A granted lease now excludes writers only on a list of local filesystems. Elsewhere a removed rule ends after 5 minutes.
- **A replaced source of a bind mount.** The node cannot reach the new file. It reports a link count of 0 as an invalid list, and keeps its rules. An editor that keeps the old file as a backup is not noticed.
- **The checksum of an imported file.** Nothing maps a file's SHA-256 to its blocks. Hashing each file before its first byte is sent would delay every large download, and leave its blocks readable. The node instead reads the record of each of the last 1,000 `sha256sum` lines once, and reports in its log and health those that are absent. Such a line still withholds nothing.
- **Review.** A tester found that a file which was both `put` and imported stayed readable by its CID, without a report. The node now also looks for the root that an import of the record would have. It looks once for each line, so it misses a later import.
- **Tests.** `TestChecksumOfARecordThatIsAlsoImportedIsReported`, `TestLeaseOnASharedFilesystemProvesNothing`, `TestReplacementBehindAMountIsReported`, `TestChecksumThatIsNoRecordIsReported`.
