# Depositors' receipts

A depositor had only the gateway's word that a filing was saved. The write path's signed receipts could not serve: they have a nonce and a group, no size or time, and only forwarded writes have them.

## Where the holders sign

| Option | Result |
| --- | --- |
| A write mode whose acknowledgement is the dated signature | Not built. It saves a round trip, but each write path (direct, forwarded, scattered, batch) would need it, and a rerun or `import --parent` writes nothing for what is saved, so that would have no receipt. |
| A request of its own, after the write (kept) | No change to any write. It also serves earlier deposits. A holder reads the record again, under the rules of a repeated write. |

A holder could sign from its index without a read, but would then vouch for a copy that has rotted since.
It reads for at most 3 s and signs what it has by then. The entry node keeps the signatures between rounds while the group is the same, and the client repeats a request while any record succeeds.

## What is signed

One signature per record and holder. One over a list would be cheaper on 12 nodes, but among 40,000 a holder has about one key of a request, and a record's receipt could not be separated from the others.

The entry node waits for the sixth and seventh signature as long again as for the fifth, and at least 50 ms, unless those members have stalled. With exactly 5, one key that is later declared stolen would end a receipt.
The time of a receipt is the fifth earliest, so fewer than 5 signers cannot backdate it.

For a tree, signatures of the root alone would say nothing about the content, and a bare list of blocks could not be shown to be complete.
So the receipt has every `dag-pb` block, and the verifier walks it offline.

## Measurements

12 nodes and the client on 2 shared cores, a disk in memory, and a machine with a load average above 200. One run each.

| Deposit | Records | Upload (s) | Receipt (s) | Verify (s) | Size |
| --- | --- | --- | --- | --- | --- |
| `put`, one file | 1 | 0.019 | 0.014 | 0.001 | 4.5 KB |
| `put`, files of 1 KiB | 10,000 | 3.8 | 8.2 | 3.8 | 18 MB |
| `import`, 100 MiB | 404 | 2.6 | 0.58 | 0.33 | 0.73 MB |
| `import`, Go's `src/net` | 441 | 0.33 | 0.42 | 0.19 | 0.83 MB |

For small records the receipt costs twice the upload. By calculation that is Ed25519: each record takes 7 signatures, and 7 verifications on the entry node.
A record that nobody has gets its error after 3.1 s, the time for which the entry node retries.
A signature verified with `openssl pkeyutl` on a message that a script built from the specification.

## Uploads that ask for none

Their only added step is a test for an empty query. `bench upload --interface http --no-scenarios --clients 128 --duration 8s` ran with 12 nodes on 2 cores of a busy Xeon and ext4 in memory. CPU time of all nodes per upload, in alternating runs:

| Size | a6acd1e | ba6b1309 |
| --- | --- | --- |
| 1 KiB, µs | 607, 587, 542 | 624, 631, 577 |
| 4 KiB, µs | 698, 684, 664 | 747, 709, 757 |
| 256 KiB, ms | 10.1, 9.4, 10.0 | 10.6, 9.8, 9.9 |

So an upload costs 1 to 9% more by the medians. That covers every change since a6acd1e, and was not attributed to any.

## Not covered

At first the verifier could not tell whether the signers were the close group. [K116](../bugs/k116-forged-receipts.md) added the notaries' countersignatures.
