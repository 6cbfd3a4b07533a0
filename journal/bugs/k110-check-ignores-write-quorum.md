# K110: `/v1/check` called a refused upload saved

Found by two testers, models that did not write the code, at aa26e3ce.

**How it showed.** With 3 members revoked behind a partition, a write needs 6 receipts. It stored 5 copies and got 503, yet `/v1/check` said `saved`, `fenwick check` exited 0, and the other side answered 404.

**Cause.** Each route compared its own count with its own threshold, and the check's was the constant 5.

**Fix.** `revocation.Holders.IsSaved` is the one definition. Direct and forwarded writes, batches, confirmations, receipts and checks call it; the commands and the deposit page use the `saved` of a check.
`fenwick check` names the cause for a record with 5 proofs that is not saved.

**Cost.** One lookup of pending revocations per checked record, which returns at once if there are none.

**Test.** `TestEveryRouteAgreesOnSaved`.
