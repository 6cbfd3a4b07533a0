# One tally for "saved"

## Problem

[K110](../bugs/k110-check-ignores-write-quorum.md) gave every route one threshold, `Holders.IsSaved`, but that took a count. Each route still had to count distinct members of the right group by itself.
Nine comparisons on the write paths also used the constant 5, although pending revocations can require 6 or 7. None of them acknowledged a write. They decided whether to wait, and which error to give:
a write with 4 receipts, 2 members down and 6 required waited for a fifth member's catch-up, or got 429 for its full queue.
A tenth, for stalled groups in a batch, was added while this change was written.

## Decision

`writequorum.ReceiptTally` has the group, the pending revocations and a bit for each member. Direct, forwarded and batched writes, confirmations, checks, receipts and countersignatures add members to it and ask `IsSaved`.
Forecasts ask its `IsQuorum`, and `Holders.IsSaved` is gone.

| Option | Verdict |
| --- | --- |
| Replace the constant by `GetWriteQuorum` | It leaves the counting to each route. One relied on never asking a member twice. |
| A tally of every reply's status | Reads share `attempt.statuses`, and a batch has no statuses. |
| Raise the limits on refusals too, of 2 full or overloaded members | No. More than 2 rule out every quorum. With fewer, the remedy is to end the revocations, and the error says so. |
| Use it in `flow`, `metering` and `health` | No. They estimate delays, count answers and describe members, and decide no record's state. |

## Results

- The non-test code grew by 89 lines. The design review had estimated 250 fewer, but the comparisons were single lines.
- `replicas` of an upload's reply is in the order of the group, and no longer in that of the replies.
- 150 seeds keep their trace hashes. At first 2 did not: a forwarder without receipts sent null in place of an empty list.
- Seven simulated writes with 3 revoked members, slow disks and stopped members ended with the same kind of result before and after. So the changed forecasts have only a unit test, `TestFifthMemberIsAwaitedOnlyIfItCompletesTheQuorum`.
- All 65 mutations of the changed files are detected, 6 of them new. "An extended write counts a receipt twice" now has to break the tally too.
