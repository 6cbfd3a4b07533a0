# K166: a clean restart counted as a crash

Found by `container_restart_is_unclean.py` and `root_marker_blocks_clean_starts.py`, at 216cdb68. With one member absent, every missing key then got 503. [Clean stops](../decisions/clean-stops.md) has what each marker protects against.

| Case | Cause | Change |
| --- | --- | --- |
| `chown -R` | The seal was bound to the table's change time | `membership/stopped` has a third stamp, of which either it or the first must match: the inode and birth time of that file itself and of its directory, and the inode, birth time, modification time and size of the table. A filesystem without birth times has the old rule. |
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

## What gets weaker

If the table and `stopped` are kept as hard links, and later linked back into the same `membership/`, they now count as a snapshot does, which the boot marker covers. A restored directory of hard links is still a copy.
A release before this one reads the third stamp as a part of the second, so a start after a downgrade inherits nothing as a witness.

**Tests.** `TestStopMarkerOutlastsOnlyAChangeOfOwnerOrMode`, `TestBootMarkerWorksBesideThatOfAnotherUser`, `TestRestartIsCleanAfterAChown`, `TestStartReportsALostBootMarker`.
