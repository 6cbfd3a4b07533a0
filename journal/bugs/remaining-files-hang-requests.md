# The allowance file, the token list and the prune log hung requests

Found by a tester, a model that did not write the code, at 702b80dc, on frozen and hung filesystems. [The earlier fix](k127-gateway-files-and-forwarded-ports.md) had missed these files.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| On a node with an allowance, 64 of 64 uploads had no response after 60 s, and then every POST got 429. A devnet has no allowances, so no flood had shown it. | Each upload wrote `uploads-1` without a timeout. | The write has 5 s. While one is overdue, new uploads get 503 at once and are not charged. | `TestHungDiskRefusesUploadsAndChargesNothing` |
| After a change of the tokens, no anonymous request was answered, not even `/healthz`. | The list was read under the mutex that those requests take. | No I/O happens under that mutex, and a request without a token never reads the list. | `TestHungReadOfTheListBlocksNoRequestWithoutAToken` |
| The dashboard and the prune log's routes never answered, and later requests for them got 429. | They read files without a timeout. | The dashboard reports `prune_log_error` after 5 s, and the routes answer 503 after 20 s. | `TestDashboardAndPruneLogAnswerWhileTheDiskHangs` |

All use `sched.CallLimiter`, which was the gateway's own. The first two tests failed without their fixes. The third marks a call as overdue by hand, so it does not compile without its fix. The tester's three scripts now pass.

**Cost.** One more task for each upload of a node with an allowance, and one copy of each byte of a downloaded prune log. Neither was timed. An fsync of `uploads-1` that takes over 5 s now refuses uploads until it ends.

## Saves of the allowance file queued behind each other

- **Found by** another such model, at 53f9a603. With an allowance of 100 MB and a disk of 5 IOPS, 45 of 64 concurrent uploads of 1.5 MB got 503. Before the timeout, all were saved within 23 s.
- **Cause.** The 5 s include the queue, and each sixteenth of the allowance in it took its own fsync, although the first had written every charge.
- **Fix.** A save returns without I/O if a successful write has started since it was requested, so it waits for at most 2 writes. Those must take under 5 s together. A power loss still takes at most a sixteenth of the allowance from the count.
- **Rejected.** Skipping a write only if no change is pending. Under steady arrivals one always is, so each waiting save would still take an fsync.
- **Tests.** `TestConcurrentSavesShareAnFsync` and `TestFailedWriteServesNoWaitingSave`.
