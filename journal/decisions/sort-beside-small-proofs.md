# A sort yields to proofs of any size

In a join of 100 nodes to 1,000, the disks were at their cap from 20 to 35 s. The newcomers wrote 56 GB and reread 28 GB for 28 GB fetched, because each sorts what it has fetched.
A sort paused only for batch reads of at least 512 KiB, and the average audit had 0.6 MB. So the sort was suspected of competing with the proofs.

The samples of that run refute this. These are the means over the machines, each with one newcomer, 10 other nodes and a disk of 150 MB/s. An idle machine wrote about 15 MB in 2 s.

| Seconds since the newcomer's fetch ended | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The newcomer proves, MB in 2 s | 22 | 44 | 35 | 20 | 11 | 5 | 3 | 2 | 1 | 1 | 1 | 0 |
| The machine reads | 218 | 249 | 237 | 201 | 148 | 99 | 67 | 48 | 35 | 28 | 18 | 15 |
| The machine writes | 15 | 14 | 16 | 20 | 37 | 41 | 52 | 86 | 78 | 74 | 42 | 23 |

The cap is reached by the proofs alone, 6 bytes for each freed one. The sort follows them, because enough of them are large.
Of the writes from 2 to 32 s, idle ones included, 17% fell into intervals in which the newcomer proved at least 4 MB, and 22% into those with 1 to 3 MB.

So the rule first stayed as it was. Receipts use the same small reads as proofs, and a sort that yielded to each would wait for its bound of 30 minutes on a busy node.

**Fix.** The caller now tells the two apart. `ReadChunks`, which only the prover calls, pauses a sort at any size, as a removal does. Receipts and the listing of keys call `ConfirmChunks`, which keeps the threshold.
`TestSortPausesForSmallProofsButNotForReceipts` shows both, with a mutation.

**Cost.** A node that is challenged at least every 2 s sorts up to 30 minutes later. Neither that nor the gain was measured on a network.
