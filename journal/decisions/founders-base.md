# Founders named by a signed hash

## Problem

The network file listed every founder: 45 MB for 40,000 on 32 rings. Every node and command parsed it, and a registrar sent it in one message of 4 MiB.
Among 40,000 real founders, a registrar of 216cdb68 answered `the network file has 40343096 bytes, and a message at most 4194304`.
The [mapped member table](member-base.md) did not help by itself, because each node still parsed the list, encoded it and wrote its own base.

## Decision

Above 1,000 founders, `network init` writes `founders.base` and a network file of version 4. That file has the base's SHA-256, size and count, the 3 founding notaries and 61 evenly spaced
contacts, all under one signature of the authority. That signature replaces the checks of the records, as `founders_signature` did, so nobody new is trusted.

- `membership.New` refuses such a file without its base. The 64 listed founders would otherwise be a valid table, with groups and panels of their own.
- Version 4 and `founders_base` require each other, so no release takes the listed founders for all.
- The rules for emptied founders are unchanged. They depend on `first-start`, and not on where the founders' records come from. `founders.base` is outside `membership/`.
- A node that lacks the file asks its contacts and the listed founders at once for an empty page, and downloads from those that answer, one at a time. With 14 of 40,000 running, asking in turn would wait for dozens of dials.
- Only certified keys get pages. The list is public, but 29 MB for each request of a stranger would fill a home uplink.

## Options

| Option | Result |
| --- | --- |
| Always two files | Rejected: a network of 10 would copy a second file, and lose 216cdb68, to save milliseconds. |
| Inline up to 1,000 founders, a base above | **Chosen.** 1,000 take 1.1 MB, and their invited node started in 0.06 s. |
| Inline up to the message limit | Rejected: the limit depends on the addresses, and 4,000 would still cost each start 0.14 s and 62 MiB. |
| Users copy the base by hand | Only for the first node. A damaged copy would otherwise need an operator. |
| `join` fetches the base from the registrar | Rejected: one uplink would serve every newcomer, and the node needs the same code for a damaged file. |
| Start without the base, and fetch it in the background | Rejected: every rule about the founders would get a third state. |
| Wait for a source without end | Rejected: the gateway does not answer yet, so an exit with the remedy is clearer. |
| Hard-link the file beside `--network` | Rejected: its owner may write it in place. Only `devnet` links, and operators may. |
| Convert the file of an existing network to version 4 | Not built: nodes of 216cdb68 would refuse it. |
| A registrar of version 1 to 3 sends the founders in pages | **Chosen** for existing networks. The volunteer repeats its request with an index, and verifies the whole file. It must ask for pages, because 216cdb68 would take the first for all. |

The revocations of founders had the same limit. A registrar now omits those of founders that are not notaries, as a last step, if the abridged file still exceeds a message.

## Measurements

A founder of `devnet create --nodes 40000 --hour 1h` on 32 rings, alone, with `GOMAXPROCS=1`, on a busy host with ext4 in memory. CPU is until `node started`, and memory 3 s later.
Ranges are of 3 nodes. Own disk omits hard-linked files. The peak includes the shared executable and, in version 4, the shared base.

| | 216cdb68 | Mapped table, version 3 | Version 4 | 12 founders |
| --- | --- | --- | --- | --- |
| First start, CPU-s | 0.78–1.07 | 0.68–0.97 | 0.13 | 0.02 |
| Later start, CPU-s | 0.74–0.82 | 0.49–0.69 | 0.04–0.05 | 0.02–0.03 |
| Peak resident, MiB | 174–196 | 192–248 | 65–67 | 36–37 |
| Anonymous, MiB | 106–138 | 96–167 | 8–10 | 7 |
| Own disk, MB | 39.8 | 31.0 | 2.2 | 2.2 |
| Shared files, MB | 45.3 | 45.3 | 0.07 + 28.9 | |
| `devnet prepare` of 40 nodes, s | | 0.7–1.0 | 0.16 | |

The base's hash takes about 20 ms. What remains for each founder is a pass over the base's rows, and at the first start `ListAffected`, which is half of its profile: it hashes every
member's panel points to find those on whose panel the node is. `bench members --founder` gives `disk_mb` 2.2, and 10.5 after a mass event shortened to 5 s.

Invitations, with the registrar, its panel and one more founder running on loopback. One run each. No invited node could become active, because its own panel was not running.

| Founders; file | Registrar | Volunteer | `join` | Start of the node |
| --- | --- | --- | --- | --- |
| 40,000; version 4 | New | New | 0.11 s | 0.29 s, with the download |
| 40,000; version 4 | New | 216cdb68 | Refuses the version | |
| 40,000; version 3 | New | New | 1.2 s, in 105 requests | 0.78 s |
| 40,000; version 3 | Either is 216cdb68 | | Refused for the size, as before | |
| 1,000; version 3 | Either is 216cdb68 | | 0.08–0.09 s | 0.06 s |

A network of 210 running founders with a base and the real `hour` passed the cluster test's steps on 1 and 32 rings: a damaged file, an invited node that became active,
and receipts and both log verifiers with the network file alone.

## Independent test

By a model that wrote none of the code. [The member table's tests](member-table-tests.md) have the runs and the set-ups.

| Finding | Fix |
| --- | --- |
| A directory of a version 4 network started with another network's file and certificate, and its table was overwritten. The table named a base that was now absent, and so was dropped as damaged before its authority was checked. | The authority is checked first, also before `founders.base` is replaced. |
| With no founder left, a node that had lost the file exited, although its table named running members. | It also asks 64 random members of its saved table. |
| A symbolic link to the file was refused, unlike one to `network.json`. | It is read, and replaced by a copy. |
| SIGTERM during the fetch gave exit code 1, and blamed the missing file. | Exit code 0 |

39 nodes fetched the base of 40,000 at once from one source, without a failure. `client.VerifyReceipt` works with the network file alone.

Not fixed, and from reading only: a download starts again at offset 0 when its source fails, and a source that takes almost 30 s for each of 110 pages holds a start for 55 minutes.
Liars were only run in the unit tests.

## Recovery snapshots

They have no such limit: nodes fetch them in pages, and the gateway takes 64 MiB. With the same 40,000 founders, one has 19 MB and parses in 44 ms. It has room for 1.4 million other members,
at 34 bytes each, and fewer with their addresses. Above that, signing fails with the sizes. After a recovery, each node keeps and parses its own copy.
