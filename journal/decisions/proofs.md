# Proofs and the prune log

Timings are from `go test -bench . ./internal/proof ./internal/prunelog` on 8 cores of a machine with other load. Treat
differences under 30% as ties. Options without a figure were rejected on argument and not built.

## The proof message

A batch has up to 8,192 keys and 7 provers, and the log may spend 100 bytes per deletion.

| Option | Cost per deletion | Verdict |
| --- | --- | --- |
| One signature per record and prover | 6 × 64 B of log, and 6 × 25 µs to sign plus 6 × 50 µs to verify, against about 20 µs for 8 hashes of 4 KiB | No |
| Each prover sends its digests | 6 × 32 B of log if they differ by prover; if they do not, a prover can relay an honest holder's reply | No |
| One signature over a hash of all `(key, digest)`, digests never sent | 64 B and 7 bits | Chosen |
| One digest for the whole batch | 32 B, but one missing record voids a prover's whole proof, and an auditor needs every record to check one | No |

The pruner hashes the list once per distinct bitmap, so usually once. Verifying 6 proofs of a full batch took 1.5 ms, or 0.2 µs per key.

## The log's size and speed

For 700,000 deletions with 6 proofs each, on an in-memory filesystem for `append` and `open`:

| Keys per batch | Bytes per deletion | Append | Open | `verify` | `show` |
| --- | --- | --- | --- | --- | --- |
| 8,192 | 65.1 | 0.18 s | 4 ms | 0.27 s | 0.24 s |
| 256 | 71.2 | 0.45 s | 11 ms | 0.67 s | 0.26 s |
| 32 | 115.7 | 2.9 s | 11 ms | 2.6 s | 0.63 s |

Small batches are dominated by signatures and by the 896 bytes of group certificates. A per-file table of certificates would
halve their overhead, but an intent would no longer be checkable by itself, and the target holds from 50 keys on.

## Torn tail or tampering

After a power loss the unsynced sectors survive in any combination, so a hole can precede intact entries. That looks exactly like an
altered entry in the middle.

| Option | Problem |
| --- | --- |
| Truncate at the first bad checksum | One flipped bit discards every later durable entry, and a restart erases the evidence of tampering |
| Never truncate; start a new file after each crash | A restart still turns damage into an accepted "torn" file |
| A durable length, overwritten in place in the header | A reader that takes the size first and the header later (an HTTP server, rsync, tar) sees a length past the end, and reports tampering on an honest running node |
| A marker appended after each fsync | Chosen. Bad bytes before a marker were durable, so they are damage. It costs one 16-byte write and no fsync |

The marker is a constant. Uploaders choose keys, but placing 16 chosen bytes in a SHA-256 takes 2^128 work. The marker also lets a
reader resume after damage, so one bad sector hides one group commit and not the rest of the file. A flipped bit in the *last* marker would pass for a
torn tail; the rule "exactly 16 bytes, none zero" closes that, and a test alters every byte of a file in turn.

What remains: if a power loss drops the last marker *and* the entry before it is damaged too, recovery removes that entry. Anyone with
the disk can also cut entries off the end. Only an earlier copy exposes that, which is why `fetch` never overwrites a committed entry.

## Outcomes stay in their intent's file

References across files would spare rotation a wait, but then the oldest retained file has outcomes without intents, an archived file shows false
unconfirmed deletions, and the dashboard needs two files. Rotation instead holds back new intents until the open ones have outcomes: a few fsyncs per 8 MiB.

## Retention without a wall clock

File times or entry times would let one forward step of 90 days delete the whole log, as would entries written while the clock was in the past.
Each entry carries the node's total running time from the monotonic clock, and a file expires 90 running days after its successor's header.
That clock can only lag. The price is that a node which is up half of the time keeps 180 days.

## Wrong guesses

- **A group can be checked against its keys.** The plan was to reject keys that cannot all have the logged group. There are none: in a network of only those
  7 and a leaving pruner, every key has that group. Even "the pruner is farther than all 7" is false for leaving and joining pruners. It became the
  notice `nearer_pruner`, and the provers' signatures over the group are the evidence.
- **A random chain ID is enough to group files.** The author of the second verifier noticed that a node can copy another's ID, and so make an honest log
  fail in a shared directory. Files are now grouped by the pruner's certificate too.

## Checks

- 59 logs, 6 valid and 53 tampered, most of them re-signed and re-chained by the pruner. The Python verifier, written from the format page alone, agrees on all.
- 60 seeds of 7 kills or power losses each, at random disk operations, with failed writes and fsyncs in between.
- Two fuzzers ran for 20 s each (670,000 inputs) without a finding.
- Mutations. The tests caught: no fsync, no marker, no fsync after the seal, retention by wall clock, and rotation without waiting. They missed
  a dropped directory sync at recovery, which now has a test. They still miss dropping the rewrite of unsynced bytes at recovery, because
  the in-memory filesystem does not model pages that stay readable but are marked clean after a failed fsync.
