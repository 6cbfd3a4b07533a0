# K18: a partial copy of a leaver's log passed as complete

Found by a tester, a model that did not write the code, at 42cce5c. After an outage of 3 s, or with a log above 2% of the keepers' capacity,
`leave`, `fetch --all` and `verify` exited 0 with up to two thirds of the deletions gone.

**Cause.** The leaver tried once and ignored the result, a keeper kept whatever prefix had arrived, and any prefix of a log is a valid log.

**Fix.** A copy starts with a durable manifest of the whole log, and `fetch --all` exits 1 unless the copies together cover every manifest.
A keeper refuses a log that does not fit before it takes any byte. The leaver retries failures for an hour, and does not depart before a member has at least its manifest.
It does not wait for space, because a network of small members may never have any: it then departs with an alarm, which `leave` prints.

Fixed with it:

- A kept log went on to 1 member. It now goes to 2, which depend only on the pruner. Otherwise every keeper's leave would double the copies.
- A member that was leaving itself could accept a log after it had passed on its own. It now refuses.
- A chunk of 512 KiB timed out under an `upload_limit` of 20 kB. It now has 128 KiB.
- K76: one member could fill the allowance. A sender now gets 3/4 of what the others have left, and 1,024 logs.

**Tests.** `TestLeaverHandsOverItsLog`, `TestFetchAllReportsPartialCopyOfLeaversLog`, `TestOneSenderLeavesSpaceForOthers`, and the `handover` mutations.

**Cost.** One more request and one block per copy, 4 times as many chunks, and peer protocol 5. One log may take 1.5% of a keeper's capacity instead of 2%.
Copies that were made without a manifest are [judged by their last file](truncated-log-without-a-manifest.md).
