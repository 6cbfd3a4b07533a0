# Editing stored trees

**Problem.** A records office could add, correct or withdraw a file only by importing the whole collection again from its disk.
Each nightly receipt covered every block, and `export` over an older mirror stopped at the first corrected file and kept the withdrawn ones.

## Directories

| Option | Result |
| --- | --- |
| boxo's `mfs` or `hamt.Shard` | Read, not built. `hamt.Shard` loads one shard at a time, so 2,000 names in a directory of a million would take 2,200 round trips in series. It cannot compare two directories without listing both. |
| **A list of the entries that were read, and of the shards that were not** | Chosen. Each level is one round of batched reads. The shards are rebuilt from that list, so collapsing one needs no rule of its own. The import now uses the same builder, and boxo's remains the tests' oracle. |

The root must equal that of a full import, so a removal must find out whether the directory has fallen to 256 KiB of links.
An unread shard has at least 2 entries. With that bound, one round of 64 reads decides it for a directory of a million.

A directory above 1 GiB of shards cannot be exported, and an edit does not read enough to count that. It takes each unread shard to be as large
as its rewritten siblings, and refuses from three quarters of the limit.

**Merge or replace.** `--into` merges, because replacing would drop files silently when a night adds to an existing directory. `--replace` does the other.
A merge first collects its names in memory, and then edits all directories concurrently. Streaming it would cost one round trip for each directory.

## Mirrors

The first plan was that `--update` touches only the changed paths. A mirror that had missed a night would then be incomplete with exit status 0.
So the default ends with an ordinary export, which verifies every file, and `--changes-only` is the user's claim that the mirror has the old tree.

## Receipts

The verifier has no rule for chains: it requires every block of the tree in the union of the given receipts. `parent` only names what is missing, so nobody signs it.
A receipt with a parent is not the default of `--into`, since it would not verify on its own. The flag takes the parent's file, not its CID, so the user has that file.
Verifying only the new blocks, without the ancestors, is not built.

## Times

12 nodes on 32 rings with the real `hour`, on 8 cores that other work shared, with ext4 in memory. Seconds, 3 runs. "80 ms" is a proxy that delays each request.
The stored tree has a million files: in 500 dated directories, or all in one. The night has 2,000 files of lognormal size.

| | Median 2 kB, loopback | Median 2 kB, 80 ms | Median 10 kB, loopback |
| --- | --- | --- | --- |
| `import` of the night alone | 0.15, 0.26, 0.20 | 0.87, 0.80, 0.82 | 0.48, 0.66, 0.40 |
| `--into` a new dated directory | 0.17, 0.23, 0.22 | 1.09, 1.04, 1.06 | 0.51, 0.96, 0.49 |
| `--into` the one directory | **0.59, 0.64, 0.64** | **2.25, 2.21, 2.21** | 0.76, 0.90, 0.89 |
| `diff`: dated; one directory | 0.05; 0.44 to 0.67 | 0.53; 1.8 to 2.0 | |
| `rm` of one file: dated; one directory | 0.05 to 0.07; 0.06 to 0.08 | 0.60 to 0.66; 0.60 to 0.65 | |

A full import of the million took 23 s. **The target of twice the night alone is missed for very small files in one directory.** Each name is then in another shard,
so the format makes the edit read about 2,200 shards and write as many, beside the 2,000 files. The run with 10 kB at 80 ms filled the nodes, and has no result.

With 60,000 files and one ring, one run each:

| | Whole tree | After the edit |
| --- | --- | --- |
| Receipt | 163 MB, 11.6 s | 5.5 MB, 0.5 s; verifying both takes 10.7 s |
| Mirror, with 2,000 files added and 2,001 removed | 2.8 to 3.1 s | 0.9 s; 0.2 s with `--changes-only` |

## Review

A tester, a model that did not write the code, used real processes with the real `hour`: 9 and 210 members on 32 rings, and 8 of 216cdb68 on one.

| Tried | Result |
| --- | --- |
| 11 seeded runs of 15 to 39 random edits, with odd names, links and directories at the sharding threshold | Each root equalled Kubo's. `diff`, both kinds of mirror, their reruns and the chain of receipts matched a model. |
| 1,615 updates of mirrors with random local files, links and directories | None lost a local change. The 256 that exited 0 had every change of the new tree. |
| Trees that Kubo built with 9 sets of parameters | All were edited, mirrored and read back by Kubo. A rewritten directory loses its mode and time. |
| SIGKILL during `--into` and `--update`; 40 of 210 members paused for 25 s; read-only directories | Each rerun completed, and left no temporary file. |
| 100,000 names in a directory, 30,000 directories, a depth of 256 | At most 8 s and 170 MB, but 370 MB for `rm` of 15,000 paths |

| Found | Change |
| --- | --- |
| After a takedown, `rm --parent-receipt` gave no receipt, and a mirror kept the withheld file or directory. | An unreadable entry is inherited from no parent. An update compares a withheld one with the CID of the local entry. It keeps one that is missing, which may be the last copy. `diff` still reports both as left out, because their kind is unknown. |
| A truncated or unnotarized parent, or one from another network, gave exit status 0 and a receipt that never verifies. | The whole parent is read: 0.6 s against 0.06 s for 61 MB. One that has a parent itself and is cut after a whole line still passes. |
| The temporary file of a killed command could fail `verify` in a directory of receipts. | It is skipped. |
| `export CID/file -o mirror --update CID` replaced the whole mirror by that file. | It is refused. |
| On exFAT, `--changes-only` removed `a.txt`, and with it an equal `A.txt` that the new tree has, with exit status 0. | Names that differ only in case from a changed one are exported too. Looking up the other spelling to test the filesystem broke renames on exfat-fuse, which caches it, so a temporary file is used. If one of two such names gets other content, the conflict may show only in the next full run. |
| Two concurrent updates reported each other's files as local changes. | A conflict is checked against the new tree again. |
