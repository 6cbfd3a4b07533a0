# K38: two concurrent evictions split the votes for good

- **Found by** a tester, a model that did not write the code, at 42cce5c. When 2 of 8 members failed together, about 1 attempt in 4 evicted neither.
- **Cause.** Only one of the two may be evicted. Both polls succeeded, each signer saved a vote for whichever request came first, and a vote cannot be withdrawn.
- **Fix.** A poll reserves the signer's vote until its collector cancels it or 10 s have passed. The polls' quorums intersect, so at most one succeeds, and a failed one costs no vote.
- **Rejected.** A preference for the lower position: the two silences reach the timeout at different moments on each signer, so the race stays.
- **Test.** `TestConcurrentEvictionsDoNotSplitTheSigners`.
- **Cost.** One more message to the panel after a failed poll (protocol 5). Votes that an earlier release has already split stay so until one of the two members returns or is revoked.
