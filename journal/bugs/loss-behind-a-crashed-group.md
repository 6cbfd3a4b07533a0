# A loss behind a crashed group raises an alarm (open)

- **Found by** other seeds of `TestHalfOfANetworkKeepsVoting`: 2 of 6 failed at c80ea2a7 in the build of `campaign.sh`.
- **Symptom.** 5 of a group crash while a nearby member outside it is destroyed. The cell waits for that member, and after its eviction raises `possible_loss` until a revocation.
- **Cause.** Rule 3 counts every nearby eviction, also of a member that was never in the group. So twice as many members can stall a cell as the limit of the fault model needs.
- **Tried and undone.** 09c8511f disregarded an evicted member that no source names, and that is behind 7 original founders. That [gave 404 for saved records](restored-founders-hide-a-successor.md): restored tables show evicted founders as original.
- **Rejected.** Covered activations are no such evidence either. A failed upload can leave a copy on that member alone before a newcomer displaces it, and the repeated upload can then be lost in a restore of the group, which would give 404.
- **Untried.** Disregarding the member only if a source in the group has kept running. One that was cut off has also missed the founders' evictions, so that needs a further argument.
- **Test.** `TestKnownBugLossBehindACrashedGroup` is expected to fail.
