# Uploads failed for 19 s after `network recover`

- **Found by** a tester, a model that did not write the code, on real processes: 7 of 9 members on 32 rings. A script gave 21.45 s until all voted.
- **Cause.** Unanswered members keep every comparison incomplete, which is enough for receipts. But the [window of 2 rings](../decisions/ring-catch-up.md) took that for a failure, and kept each slot for 1 s. So no comparison was running when the tester looked.
- **Fix.** Only keys that do not vote keep a slot. That applies to any start of a whole network with a silent member.
- **Second cause.** The gateway's node enters the generation first, so its first heartbeats fail. It then slept for the 3 s to which its backoff had grown without a table. A new generation now resets the backoff.

| Build | Simulated time until all vote |
| --- | --- |
| Before | 21.45 s |
| With the first fix | 3.47 s |
| With both | 0.17 s |

`TestRecoveredMembersVoteOnAllRingsBesideSilentOnes` detects the removal of either.
