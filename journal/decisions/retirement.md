# Retiring old departures: a design that is not built

## Problem

A year's tombstones take 544 MB on each node, and a newcomer downloads 669 MB ([measurements](old-member-table.md)). A tombstone has four jobs:
it refuses its member's old records, names a possible holder for rule 3, supplies an old signer's key, and tells an audit whose log to expect.

## What exists

The [recovery's](network-recovery.md) snapshot has a signed header with a generation and a sequence, a body that readers extend by key, a paged download and a durable file. Only sequence 0 is in use.

## Design

1. **An ordinary snapshot** has a higher sequence. It ends no lease and replaces no table. Its body has the highest covered serial of each issuer, and the positions of the covered members that are *not* retired: 1.3 MB for 40,000.
   Certificates without a serial count as serial 0. A registrar can repeat a serial after losing its ledger, so coverage also needs an issue time before the snapshot's.
2. **Its header travels as a statement**, which a registrar may sign. Each body names the digest of its predecessor, and retires a superset, so two signers' snapshots cannot undo each other.
3. **A covered member that is not listed is retired.** A node deletes its tombstone, and refuses its records. An omission never removes a member that is present in the node's table.
4. **A retired member returns** by a `joining` record that names that snapshot or a later one. That needs one signed field, behind a feature level. A present member that finds itself omitted signs the field too, so tables converge.
5. **A leave is retired** after the retention of its kept log.
6. **An eviction is retired** once 3 members of the present group of each cell near it report a [checkpoint](range-checkpoints.md) that covers it. The signer collects signed reports, so that one gateway cannot make them up.
7. **P3 must not get weaker.** Rule 3 no longer names a retired member. So once any eviction is retired, rule 3 needs a checkpoint or a history from after that snapshot. A range with neither answers 503 until the authority accepts its loss.
8. **Archive files** are rewritten once half of their tombstones are retired. Tombstone digests are compared only between nodes with one sequence.
9. **A recovery** lists only the members of the last snapshot and later certificates. A later snapshot lists only the members that are still unanswered.

The first such snapshot also ends [the revival of forgotten members](../bugs/outdated-view.md) without a recovery.

## Options

| Option | Why not |
| --- | --- |
| Retire only leaves, which need no checkpoints | It needs all of the above but 6 and 7, and volunteers that go for good are mostly evicted. |
| List every eviction in the snapshot, as a certificate | Still about 300 MB a year. |
| Expire by age | A member with a last copy may return after any time. |
| Keep only 8 bytes of a distant tombstone, and fetch the record from its neighbours on demand | No authority is needed, and by arithmetic a year takes 25 MB. It still grows, and an eviction is forgotten once its neighbours lose their tables. |
