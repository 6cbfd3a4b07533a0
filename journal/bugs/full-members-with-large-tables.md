# Full members with large tables confirmed no join

A regression of the fix of [K124](k124-full-node-frees-nothing.md).

- **Found by** aged simulator seed 300106 at 8370bc39, 1 of 200. A model that did not write the code classified it.
- **Symptom.** All filesystems are full, and a newcomer stays unsynchronized: "more than 2 earlier members have not confirmed the take-over". The others log "cannot save the member table". It ends when they have space.
- **Cause.** Since 9e97868a, node state may use only half of the `reserve*` files. A rewrite of the table needs its whole size, which here exceeds that half, 256 KiB. A table above the whole of them failed before that too.
- **Fix.**
  - A replacement may borrow the part for compactions, if its growth fits outside that part, apart from an overdraft of 64 KiB. The rename returns the space, and the files are allocated again at once. This serves directories that are full at the upgrade, up to the earlier limit.
  - `reserve.state` follows the size of the table and its log, so the state's part has room for a table of any size. A start keeps the file.
  - 256 unsaved changes request a save, because only saved members size that file.
- **What failed.** The first two alone. In the test, 450 KB of tombstones still waited for the periodic save when the filesystem filled, and growth may not borrow.
- **Cost.** `reserve.state` takes what the table and its log exceed a quarter of the other files by, rounded up to one of them. With 64 MiB of those, that is nothing up to 16 MiB, and 8 MiB for the 17.4 MB table of 40,000 members and 9,000 tombstones. While a copy borrows, a compaction can get `ENOSPC` and is repeated, and another program can take the borrowed space.
- **Limit.** A directory that is full at the upgrade, with a table above all of its `reserve*` files, needs space once, as before.
- **Tests.** `TestFullMembersWithLargeTablesConfirmAJoin`, `TestGrowingFileIsReplacedOnAFullFilesystem`, `TestGrowthOfAFileCannotTakeTheReserveForReclamation`, and the mutations `replacement`.
