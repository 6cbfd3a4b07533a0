# K166: a clean restart counted as a crash

Found by `container_restart_is_unclean.py` and `root_marker_blocks_clean_starts.py`, at 216cdb68. With one member absent, every missing key then got 503. [Clean stops](../decisions/clean-stops.md) has what each marker protects against.

| Case | Cause | Change |
| --- | --- | --- |
| `chown -R` | The seal was bound to the table's change time | `membership/stopped` has a third stamp, of which either it or the first must match: the inode, birth time and link count of that file itself, and those and the modification time and size of its directory and of the table. A filesystem without birth times has the old rule. |
| One run as root | `/dev/shm` is sticky, so root's marker could not be replaced | The new marker keeps its temporary name. A start removes every marker of its key that it may, so root's removes the user's. |
| macOS | It has no tmpfs | The marker is in `/private/tmp/fenwick-BOOT_UUID`. This is only compiled. |
| A new `/dev/shm` | Nothing outside the disk remains | **Unchanged.** The start logs it, with the setting that keeps the marker. |

## Options that were rejected

| Option | Why |
| --- | --- |
| No stamp for the table | The boot marker can be outdated, as after a run on another machine. A restore by `cp -a` would then give 404 where it gives 503. |
| The inode and the modification time | `cp -a` restores the time, and ext4 reuses the inode. |
| The table's birth time alone | `cp -a` in place keeps it. Each start removes `stopped`, so its own birth time shows the restore. |
| The boot ID in place of the marker | It does not show a snapshot that is restored within one boot. |
| `/run`, System V objects, the kernel's keyring | A container gets new ones, or may not use them. |

## Review

A tester, a model that did not write the code, stopped 9 processes, ran them with another `/dev/shm`, stored records, and returned 8 to their first state.
The table has the answers for the records of the stopped ninth, about 50 in each run.

| Return to the first state | 216cdb68 | First third stamp | Now |
| --- | --- | --- | --- |
| The files are linked back into the same `membership/` | 503 | **404** | 503 |
| The files are moved back into it | 503 | **404** | 503 |
| The first directory is moved back (the known bug) | 404 | 404 | 404 |
| The same, and then `chown -R` | 503 | 404 | **404** |

The stamp now also has the link counts and the modification time of `membership/`, so it is appended after the marker's rename. `cp -al` restores that time, so a start also empties a marker that has links.

## What gets weaker

The last row: a `chown` no longer hides the known bug. Every disk and `/dev/shm` is then as after a clean stop and a `chown`, so no stamp can give 404 for one and 503 for the other.
Files that are moved back also pass if the time of `membership/` is then set back to the nanosecond. A run of 216cdb68 does not remove a boot marker that has kept its temporary name.
A release before this one reads the third stamp as a part of the second, so a start after a downgrade inherits nothing as a witness.

**Tests.** `TestStopMarkerOutlastsOnlyAChangeOfOwnerOrMode`, `TestStartVoidsTheHardLinksOfAStopMarker`, `TestBootMarkerWorksBesideThatOfAnotherUser`, `TestRestartIsCleanAfterAChown`, `TestStartReportsALostBootMarker`.
