# A loss behind a crashed group raised an alarm (partly open)

- **Found by** other seeds of `TestHalfOfANetworkKeepsVoting`: 2 of 6 failed at c80ea2a7 in the build of `campaign.sh`.
- **Symptom.** 5 of a group crash while a nearby member outside it is destroyed. The cell waits for that member, and after its eviction raises `possible_loss` until a revocation.
- **Cause.** Rule 3 counted every nearby eviction, also of a member that was never in the group. So twice as many members could stall a cell as the limit of the fault model needs.
- **Fix.** Rule 3 disregards an evicted member that no source names, and that is behind 7 original founders. Every table has those, so no node has ever sent it a record of the cell.
- **Open.** Covered activations are no such evidence. A failed upload can leave a copy on that member alone before a newcomer displaces it, and the repeated upload can then be lost in a restore of the group, which would give 404.
  An old network has no founders, so `TestKnownBugLossBehindACrashedGroupOfNewcomers` is expected to fail. Checkpoints of evictions accept the same gap, so closing it this way would be consistent, but it would be a new wrong answer.
- **Cost.** None measured.
- **Tests.** `TestLossBehindACrashedGroupOfFoundersRaisesNoAlarm`, `TestNamedEvictionUnderRule3`, and two mutations.
