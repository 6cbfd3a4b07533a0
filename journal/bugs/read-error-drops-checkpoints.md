# One read error dropped a node's checkpoints

- **Found by** aged simulator seed 8400069 at a6ed7d08.
- **Symptom.** Near an old eviction, a group restarted while `checkpoints` gave read errors. Its unwritten keys then got 503, with `possible_loss`, until a revocation.
- **Cause.** A node loaded the file once, treated an I/O error as damage, and overwrote the unread rest with its next append.
- **Fix.** After an I/O error the load resumes, at most every 10 scaled seconds, and appends wait for it. After 30 scaled minutes the node gives up, because a bad sector lasts. Damaged content ends the load at once, as before.
- **Rejected.** Resuming the load without holding back the appends: one for any other cell overwrites the rest.
- **Tests.** `TestTransientReadErrorsKeepCheckpoints`, which was an expected failure, and `TestLastingReadErrorsDoNotPreventCheckpoints`.
- **Cost.** A node with a bad sector in an index of that file saves no checkpoint for 30 minutes after its start.
