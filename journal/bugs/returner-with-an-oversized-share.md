# A full returner stayed joining in a network without a standard capacity

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** A full member with 61% of its share was evicted once, and was still joining 2 scaled hours after its return in 3 of 4 runs.
- **Cause.** The rule that keeps out a node whose share exceeds its capacity preceded that of [K32](k32-full-returner-stays-joining.md), which admits a full node with half of its share.
- **Fix.** The first rule exempts a returner that meets the second.
- **Tests.** `TestReturnerWithMostOfAnOversizedShareBecomesActive`, which failed on 6 of 6 seeds before the fix, and a mutation. The tester's case passed 4 of 4 runs.
- **Cost.** That of K32: the returner refuses writes in its groups again.
