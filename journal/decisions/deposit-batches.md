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

A confirmation is a random read where a first import appends, so a rerun is about as fast as the first import, not faster.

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

## CAR files

go-car reads and writes the format. boxo's gateway package would have served it too, but it brings its own routing, path resolution and memory use, and the gateway's budget must bound a tree that repeats its subtrees.
The blocks and their order equal those of Kubo 0.40.1's gateway for 25 requests, which cover scopes, byte ranges, duplicates and sharded directories. Kubo imports and pins the exported tree.
**The IPFS gateway conformance suite was not run**, because its module was not available. Paths through dag-cbor, which it tests, are not supported.

## Alternating runs

50,000 files of 1 KB and one of 100 MiB, 12 nodes on 6 cores that other work shared, ext4 in memory. Seconds, in the order of the runs:

| Command | a6acd1e | Now |
| --- | --- | --- |
| `import` | 12.2, 16.0, 12.2 | 4.8, 5.4, 3.9 |
| `export` | 25.3, 18.8, 16.3 | 6.0, 5.0, 4.8 |
| `restore` | 22.9, 23.7, 23.4 | 4.4, 8.0, 4.5 |
| `check` | 49.2, 40.0, 45.0 | 12.7, 8.1, 8.9 |
| `import` with 1% changed | 45.2, 36.7, 42.7 | 6.4, 4.6, 4.0 |
| The same with `--parent` |  | 1.5, 2.3, 1.2 |
