# Deposits of many small files

**Problem.** With 200,000 files of 1 KB, a6acd1e took 61 s to import, 87 to export, 149 to restore and 283 to check, on 4 busy cores. A rerun with 1% changed took four times as long as the first import.

`bench deposit --files 40000 --large-size 80MiB` on 12 nodes and 6 shared cores showed where the nodes' CPU time went. Each row is one run, in CPU-seconds of all nodes.

| Change | Import | Export | Check | Rerun |
| --- | --- | --- | --- | --- |
| Before | 31.5 | 11.2 | 126 | 121 |
| One request per member for writes, reads and confirmations | 8.9 | 1.6 | | 12.2 |
| Challenges of one member share a request, but each cell keeps its 7 signatures | | | 119 | |
| One unsigned proof per member | | | 16.3 | |

## Choices

**A batch is only a fast path.** The entry node makes one attempt, with one request and one fsync per member. Each record that this leaves unsaved or unread takes the path of a single record, so retries, errors, hedges and the rule for "not found" exist once. The client does the same.
A batch is skipped on a link that cannot take it within a second, and for a group that would be reached through a forwarder. Among 40,000 nodes a batch has about one record per member, so there it saves only the client's requests.

**A rerun asks for confirmations, not proofs.** Options:

| Option | Result |
| --- | --- |
| Keep the check | It reads each record through the gateway and from 7 disks: 4 times a first import. |
| Upload small records again | Never slower than an upload, but on a slow link an interrupted deposit would start over. Not built. |
| Let the client time both and choose | The output would depend on timing. Not built. |
| Answer from the index | The cheapest, but a rerun would no longer replace a damaged copy. Not built. |
| A write without a body | Chosen. The holder reads its copy from the device, as for a repeated write, and applies the same rule for a receipt. It asks 5 holders first. |

A confirmation is a random read where a first import appends, so a rerun was only about as fast as the first import, until its requests went in key order (below).

**A check needs no signatures.** Nobody logs its proofs, and the connection authenticates the holder. A first design returned the digests themselves. A member without the record could then have passed the challenge on to a holder, so the reply is a hash that includes both positions.

**`--parent` trusts its tree.** Confirming the skipped blocks would cost a whole rerun. But an import used to upload the root even after a failed block, so a readable root meant nothing. The root now goes last, once all else is saved.
The parent's keys are one set in memory, so a moved file is not sent again.

**Small output files share a `syncfs`.** Per file of 1 KB, on ext4 in memory and on a busy virtual disk:

| Method | In memory | Disk |
| --- | --- | --- |
| `fsync` from 32 goroutines | 233 µs | 220 µs |
| `fsync` from 512 | 240 | 440 |
| `sync_file_range`, then `fsync` of 250 files | 117 | 416 |
| One `syncfs` for 250 files | 70 | 138 |
| No sync | 42 | 56 |

`syncfs` also waits for other programs' data, so the writers do not wait for it, and the first 32 files use `fsync`. On FUSE it can do nothing, so only four filesystems use it.

**The local side of an import** took 35 µs per file, which bounds `--parent`. boxo's directory searches all links at each addition (15%), and each file had its own `lstat` (6%) and goroutine (15%). Without those it takes 25 µs, partly in parallel.

## The full size

At 200,000 files and 400 MiB, three targets were missed: the import, `--parent` and the rerun. `perf` on 12 nodes and 2 cores of a busy Xeon gave these floors, as the samples in work that any design must do:

| Command | Necessary work | CPU-seconds, of those measured then |
| --- | --- | --- |
| `import` | 631 MB are hashed 9 times, cross TCP 7.4 times and TLS 6.4 times, and are written and synced 7 times | 16 of 45 |
| `--parent` | 4 system calls for each file, and one hash of all bytes. A modification time would save both, but is weaker evidence. | 1.9 of 5.1 |
| Rerun | The same, and 3.2 GB from the devices. They took a million reads, because a store sorts by key and the client asked in the order of its files. | Not computed |
| `export` | Creating, writing and renaming 200,000 files | 8 of 21 in the client |

Each row adds one change, and is one run on ext4 in memory, with the later steps after the stores had sorted. A cell has seconds, and CPU-seconds of the client and the nodes together.
The machine's speed drifts by about 15%: the last row changes nothing that these steps use.

| Change | `import` | `--parent` | Rerun | `check` |
| --- | --- | --- | --- | --- |
| Before | 22.2; 40.0 | 3.7; 4.5 | 19.0; 29.6 | 30.4; 52.6 |
| Requests in key order | 19.3; 35.3 | 3.8; 5.1 | 7.9; 13.8 | 17.1; 28.9 |
| Files and chunks are read and hashed ahead, across directories | 17.5; 33.3 | 2.9; 3.9 | 7.4; 12.9 | 15.5; 29.4 |
| Directories are prefetched; a batch's results omit the replicas | 16.4; 31.1 | 2.0; 3.7 | 7.0; 12.8 | 14.6; 28.1 |
| Later changes to `export` | 14.8; 28.6 | 2.0; 3.6 | 7.6; 14.3 | 16.1; 31.1 |

**Key order.** The client sorts a window of up to 32,768 keys or 32 MiB, and has two in progress. Adjacent keys share holders, and lie close together on them, so one read covers several.
That needs a deposit which is a fair share of a store. In a large store each record is still a seek, and only the shared messages remain.
Sorting the whole deposit would need a second pass over the input, which a pipe or a CAR stream does not allow. Larger requests would let the holder sort, but only 25,000 keys are dense enough.

The import's peak memory rose from 101 to 309 MiB, and that of `check` is 139.

**One `renameat2` for each exported file**, relative to its open directory, replaced two `lstat`s and three path walks: 10.3, 12.6 and 14.7 s became 8.7, 10.1 and 12.9 in alternating runs.

**No gain:** recycling a holder's request buffers, and hashing a batch in SIMD lanes at the gateway. The nodes took 24.0, 21.7 and 22.4 CPU-seconds without, and 23.6, 21.0 and 23.1 with both. They were dropped.

**Not done.** The 400 MiB file takes about 40% of the nodes' time, in the path of a single upload. Four batches in progress, not two, would overlap more, but on a 20 Mbit/s uplink two of them would miss their admission, by calculation.

**A bug.** With `--parallel` above 256, a request had more than 256 frames. The client took the 400 for a gateway without batches, and sent every record alone.

## Other shapes

Seconds before and after these changes, one run each on the same cores. A store's sort sometimes overlaps the step after an import.

| Command | 100 chains of 100 directories | 20,000 files, 2 in each directory | 100,000 files in one directory | 1,500 files of 300 KB | 50,000 files with 101 contents |
| --- | --- | --- | --- | --- | --- |
| `import` | 1.7, 1.3 | 2.9, 1.5 | 11.4, 6.3 | 14.5, 10.2 | 1.2, 1.1 |
| `--parent`, nothing changed | 3.0, 1.0 | 4.3, 0.7 | 9.3, 5.7 | 1.3, 0.9 | 1.0, 0.9 |
| `ls -R` | 2.4, 0.5 | 2.4, 0.5 | 3.9, 2.6 | 1.2, 0.1 | 0.3, 0.2 |
| `export` | 6.9, 5.6 | 4.5, 2.8 | 12.2, 9.8 | 7.7, 7.2 | 4.9, 4.2 |
| `check` | 5.4, 1.9 | 6.4, 2.3 | 24.6, 12.8 | 3.7, 3.1 | 3.3, 0.5 |
| `import --car` of saved blocks | 1.3, 0.5 | 2.2, 0.8 | After: 3.5 | 1.7, 1.4 | 0.1, 0.1 |
| `receipt create` | 18.0, 10.3 | Before: 25.3 | | 4.8, 3.7 | Before: 0.3 |

With two adjacent nodes killed, or paused, no command on the second tree took over 1.3 times as long. The first checks after a pause wait 4 s for the stalled holders.

Loopback hid the worst gap. This kernel has no `netem`, so a proxy added 40 ms between the client and the gateway; the nodes had no delay.

| At 40 ms | Before | After | Change |
| --- | --- | --- | --- |
| `export --car` of 4,000 files, 2 in each directory | Over 12 | 1.0 | One queue of the next blocks. The read-ahead had ended at each block with links. |
| The same of 10,000 files in one directory | Over 12 | 1.4 | |
| The same of 200 files of 300 KB | 9.3 | 0.7 | |
| `check --cid` of their manifest | 6.1 | 2.9 | Directories are cached. Both runs compare 8 files at once, where there had been one. |
| `receipt create` of the 4,000 files | 8.8 | 4.2 | Directories are read in batches. |

The CAR files still equal those of `ipfs dag export` and of the gateway, byte for byte.
The prefetcher takes blocks in depth-first order, because blocks that the walk needs much later would otherwise fill its 64 MiB. It first cancelled a queued read that the walk asked for, which made single reads of a large directory's shards.

| Records of 1 KB per second, 4 requests at once, keys in random order | Go client | HTTP, responses not parsed | Go client, two nodes paused |
| --- | --- | --- | --- |
| Batch write (single uploads: 4,000) | 20,700 | 28,400 | 24,500 |
| Batch read | 62,300 | 123,400 | 53,000 |
| Confirmation | 62,800 | 58,600 | 60,200 |
| Check | 17,300 | 19,500 | 4,600, with the 4 s |
| Receipt | 1,500 | 1,400 | 2,000 |

**What remains.**

- A receipt costs 0.9 ms of the nodes' CPU for each small record, 11 times its upload, and 0.7 ms to verify. That is [its 7 signatures](receipts.md#what-is-signed). A signature over a list would remove most of it on a dozen nodes, and nothing among 40,000.
- `--parent` is hardly faster than an import where most blocks are directories or shards, because it must read and rebuild them all.
- The gateway's CAR stream reads 10 raw blocks ahead, but no directory.
- `export` resolves each path from its root, so a file at depth 50 costs 5 times one at depth 2.

## CAR files

go-car reads and writes the format. boxo's gateway package would have served it too, but it brings its own routing, path resolution and memory use, and the gateway's budget must bound a tree that repeats its subtrees.
The blocks and their order equal those of Kubo 0.40.1's gateway for 25 requests, which cover scopes, byte ranges, duplicates and sharded directories. Kubo imports and pins the exported tree.
**The IPFS gateway conformance suite was not run**, because its module was not available. Paths through dag-cbor, which it tests, are not supported.

## Alternating runs

Before the work on the full size: 50,000 files of 1 KB and one of 100 MiB, 12 nodes on 6 cores that other work shared, ext4 in memory. Seconds, in the order of the runs:

| Command | a6acd1e | Now |
| --- | --- | --- |
| `import` | 12.2, 16.0, 12.2 | 4.8, 5.4, 3.9 |
| `export` | 25.3, 18.8, 16.3 | 6.0, 5.0, 4.8 |
| `restore` | 22.9, 23.7, 23.4 | 4.4, 8.0, 4.5 |
| `check` | 49.2, 40.0, 45.0 | 12.7, 8.1, 8.9 |
| `import` with 1% changed | 45.2, 36.7, 42.7 | 6.4, 4.6, 4.0 |
| The same with `--parent` |  | 1.5, 2.3, 1.2 |

The full size, with `scripts/time-deposit`, on 2 cores of a Xeon whose load average was 40 to 3,400, and ext4 in memory. No run was on a disk, or on 4 cores as the baseline was.
The script uses each release's own `devnet`, because a6acd1e refuses the configuration that today's `bench --binary` writes. Its `restore` cannot write the large file, so both restore only the small ones.

| Command | a6acd1e | b32e4408 | a6acd1e, second series | e89adca9 |
| --- | --- | --- | --- | --- |
| `import` | 50.6, 59.5, 62.5 | 17.6, 15.9, 16.3 | 72.2, 67.4, 60.7 | 19.5, 16.6, 13.6 |
| `export` | | | 95.7, 89.7, 57.2 | 18.2, 16.9, 13.3 |
| `restore` | | | 85.9, 60.6, 46.5 | 11.2, 10.6, 9.4 |
| `check` | 178, 224, 239 | 19.3, 18.7, 19.9 | | 16.3, 16.5, 13.4 |
| `--parent`, 1% changed | | 2.4, 2.1, 2.6 | | 3.2, 3.0, 1.9 |
| Rerun, 1% changed | | 6.9, 7.2, 7.0 | | 8.0, 8.7, 5.5 |

On 4 cores of a dedicated AMD EPYC VM and its virtual disk, at ba6b1309, while other benchmarks used 8 more cores for a part of each run:

| `import` | `export` | `restore` | `check` | `--parent` | Rerun |
| --- | --- | --- | --- | --- | --- |
| 14.07, 11.56, 11.22 | 17.86, 13.64, 13.03 | 12.41, 9.37, 8.79 | 11.89, 10.63, 13.88 | 1.78, 1.17, 1.44 | 7.95, 4.80, 5.92 |

The whole script took 194 to 244 s. The 3 runs of a6acd1e between them, without the last two steps, reached a limit of 420 s, and their output was lost with it. So there is still no ratio on a disk.

The first of the six pairs of imports on 2 cores misses the target, with 2.9 times; the others have 3.7 to 4.5. One `bench deposit` of e89adca9 was valid, with 20.5, 12.0, 13.7, 16.7, 2.1 and 8.2 s.
