# Invitations and registrars

## Problem

A join took an exchange of files and the authority's key, about 100 times an hour at the target size. `admit` reads and
rewrites its whole ledger: 0.28 s at 8,000 entries.

## Certificates

| Option | Verdict |
| --- | --- |
| List the registrars in the network file | An auditor with an older file could not verify a log. |
| Embed the delegation in each certificate | Chosen: 129 bytes and one more signature check. |

The new fields are one signed byte string, so a certificate stays comparable, and a later release can append to it.
Verification reads no clock. So expiry and the serial range bind an honest registrar, but a thief can backdate and repeat
serials. Refusing the second certificate with a serial would make the table depend on the order of gossip. The remedy is
a statement that voids every certificate of the key but a list. Revoking only the known ones would miss those signed later.

The first rule refused only *present* members with a void certificate, so that their evictions still spread. That let
the thief sign a departure at an honest member's position. It now also refuses any record that replaces another certificate.

The authority's serials are at least the time in microseconds. A counter would repeat after a restore from a backup.

## Codes

| Option | Verdict |
| --- | --- |
| A signed code, and a set of the used ones | A registrar that loses its disk would accept every code again. |
| One file per invitation | Each start measures every file of the data directory. |
| The code has the index of a fixed-size slot with its hash | Chosen: no index in memory, and a lost disk fails safe. |

An admission first points the invitation at the next slot of a second file, and then writes that slot. The code is used
only if the two name each other, so a crash at any step leaves it usable. The same key gets the same certificate again,
which covers a crash of the volunteer.

The code has both public keys, so the ordinary handshake authenticates the registrar and the network, and no HTTP port is
exposed. It is 218 characters long with one address.

Two registrars with one table would choose the same widest gap on every ring. Each takes the gaps whose hash selects it,
and the selection rotates hourly, so that an idle registrar's gaps are filled too. Its effect on balance was not measured.

## Recovery

A recovery needs every certificate, and the authority's ledger no longer has them all. A registrar therefore reports its
count to `network recover`, which refuses if it knows fewer, and can read the registrar's files. If the registrar has lost
those too, and no running member reveals the gap, invited members that are stopped go unnoticed.

## Speed

`BenchmarkAdmission` times the first admission of a process, on 32 rings, with up to 1,000 admitted nodes yet to start.
It ran on 3 cores of a busy AMD EPYC and an ext4 in memory, so a real disk adds its syncs: two, and three more at the first.

| Members, ledger entries | Change | Time |
| --- | --- | --- |
| 40,000, 1,000,000 | The planner with a radix sort | 113 ms |
| | Scores summed offset by offset, and positions sorted first | 82 ms |
| | Prefixes read member by member, and a discount without a branch | 85-93 ms: no gain above the noise |
| 8,000, 8,000 | All of those | 22-29 ms |
| 100, 100 | | 2 ms |

Nearly all of that is placement, which depends on the members and not on the ledger. Keeping the planner between
admissions would save a third, at the price of tracking the table. The whole `join` command took 46-55 ms among 30 local nodes.

With domains, `raiseRepairs` took a quarter of the time among 4 of them, probably in mispredicted branches. 3804a7fe counts the short spans without those, reuses the buffer of the scores, and builds no ring for the identities. The positions are the same.
Means of 20 admissions at 40,000 members, in ms, on 2 cores:

| Version and machine | 10,000 domains | 10 | 4 |
| --- | --- | --- | --- |
| Before; a busy Xeon, ext4 in memory | 71 | 70 | 88 |
| After; dedicated AMD EPYC, with a disk that a deposit was filling | 150, 138, 75 | 84, 61, 71 | 83, 69, 63 |
| After; the busy Xeon | 105, 91, 95, 119, 107, 109 | 98, 83, 80, 88, 88, 124 | 86, 79, 81 |
| Before, alternating on cores that other jobs used | 127, 90, 80 | 78, 149, 73 | 193, 106, 117 |
| After, in those runs | 72, 155, 212 | 149, 164, 136 | 165, 73, 217 |

No gain shows through that noise, and the limit of 100 ms is not met reliably. Why the first case is the slowest is unknown; on the EPYC its syncs shared the disk with the deposit.

`admit` was as slow as before, until [its ledger was divided](old-member-table.md#the-authoritys-commands). `admit --file` took 46 s for 8,000 keys, against 50 s.
