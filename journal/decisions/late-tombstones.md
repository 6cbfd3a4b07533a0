# Nothing relies on the time of a tombstone

With slow fsyncs, a tombstone follows the decision to delete by more than the proof lifetime, because the outcome's fsync comes between them. The question was whether any rule needs it sooner. The answer is from reading the code and one test.

The deletion takes effect at the decision. `Store.Remove` takes the keys out of the index under the commit lock, in the same step that checks the age of the proofs and the cancellations.

| Between the decision and the tombstone | Why the delay is harmless |
| --- | --- |
| A peer asks for a proof, a receipt or a key list | All use the index, so the copy counts for nothing. An earlier request has cancelled the audit. |
| The record is stored again | It gets a new copy. A tombstone names a segment and offsets, never a key. |
| A rewrite has copied the record | `installOutput` discards the copy of a key that is no longer indexed. |
| The node crashes | The record returns as surplus, and needs a new audit. Recovery never completes a deletion from the prune log. |
| The provers fail | The result equals that of a deletion at the time of the decision. |
| The node leaves | It waits for its audits and for its unreclaimed bytes. |
| An auditor checks the log | `late_decision` uses the logged time of the decision. |

One thing did depend on it: the seal of a clean stop could omit a key whose tombstone was still to come. The next start was then suspect, which is safe but costly. [K140](../bugs/k140-stop-under-load-is-unclean.md) fixes that.

`TestCopyThatAwaitsItsTombstoneBacksNoProofOrReceipt` delays a tombstone by an hour, and checks the first two rows.
