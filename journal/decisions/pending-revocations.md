# A revocation does not declare a disk lost

**Problem.** A revocation needs no quorum, so its members can go on voting behind a partition. With 3 or more in a group, each side answered 404 for the other's new records.
[The argument that no rule avoids that](../bugs/k8-revoked-side-loses-writes.md) assumed that "destroyed and revoked" and "cut off and revoked" are the same signed record. They need not be.

## Design

All evidence is signed and in the member table, so restarts, empty disks and newcomers need no rule of their own.

- **Kind.** The authority signs it in the revocation's `sequence`, which was always 0. So 0 is "loss accepted", old records keep their meaning, and no file needs a migration. The order is plain < loss accepted < stolen < both.
- **Stage.** The revoked member signs "notified" and then "handed over" beside a plain revocation. Any later kind supersedes that, so a thief cannot keep a hand-over that it signed before `--stolen`.
- **Rule.** `rules/revocation` finds the pending revoked members that can have been in a key's group. With 3, nobody votes absent. With 3, 4 or 5 that are not notified, a write needs 6 receipts, needs 7, or fails.
- Comparisons treat a pending revoked member as an evicted one, so even a single one keeps a record "unavailable" if it may have the last copy.

## What each part gains

Each row is one mutation, which its test detects.

| Without | Wrong answer |
| --- | --- |
| The rule on absent votes | 404 for what the revoked side saves. The rule on comparisons does not cover 3 or 4 revoked members. |
| The larger write quorum | The unaware side answers 404 for what the others save. It cannot be told anything, so the only fix is to acknowledge no such write. Those writes also failed before the revocation. |
| The same margin in the confirmation of newcomers | With 3 of 5 cut-off members revoked, newcomers displace the other 2 and give all the receipts. |
| Counting only founders as displacing a revoked member | Replacements, which operators are told to start first, end the rule. |
| Not even those, if the revoked members are as many | 21 of 28 evict the other 7, and save records in a group without any revoked member. |

## Options that lost

- **Former holders in the ledger instead of the table.** A complete member goes on voting absent, and each way of losing the ledger would be another bug.
- **The key range at the time of the revocation, signed by the authority.** `revoke` has no table without a gateway, and replacements that joined during the partition would already have narrowed the range.
- **Refusing every write from 3 revoked members on.** Simpler, but 3 stolen keys or 3 dead members would stop uploads that cannot be denied.
- **One stage.** Revoking 5 connected members would stop writes for the whole hand-over, which lasts at least a lease.
- **A bound of 64 active members in place of 14.** By estimate, 50 pending revocations among 40,000 members on 32 rings would give about 5 unrelated triples in place of 0.25.

## Costs and limits

- Outside the founders, the table cannot show who was in a group at the time of a partition. So 3 pending revocations nearer than the 14th active member count, even if they never shared a group.
- A revoked disk stops counting once 14 active members are nearer, as P3 says of an evicted one. [Newcomers beside a revoked quorum](../bugs/growth-outlasts-pending-revocations.md) are not among those.
- `--accept-loss` for members that are only cut off brings the old behaviour back, by the authority's decision. They still hand over after the heal.
- A node looks the holders up only for a miss or a write, and only if the table has a pending revocation: 19 µs with 1,000 of them among 40,000 members (`BenchmarkFindHolders`).

**Wrong guess.** The first test expected 404 once the loss of 3 of 5 destroyed members was accepted. The other 2 may have the last copies, so 503 is right until all 5 are.

**Found by** a tester, a model that did not write the code: a plain revocation superseded a finished leave, so 5 members without any record caused an alarm and 503s.
The first fix accepted the loss of a member that the gateway listed as having left. A cut-off gateway then had a rejoined member declared lost, so `revoke` now refuses and names the flag. Without a gateway, or with an archived tombstone, the alarm asks for the flag.
