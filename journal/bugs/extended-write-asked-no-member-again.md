# A write that waited for hung disks asked no member again

- **Found by** a tester, a model that did not write the code, at 6979674. With 2 hung disks in a group, large uploads that started during a third member's restart got 503 after 25 s.
- **Cause.** 4 receipts and 2 members that are still storing count as a quorum, so the attempt was extended instead of repeated. For large writes that came with [an earlier fix](large-uploads-repeated-on-slow-disks.md); small ones had it before.
- **Fix.** Each extension for disks asks the members again that gave a transient failure. A member never has two pending requests in an attempt, or one after its receipt.
- **Test.** `TestWriteWithHungDisksRetriesATransientFailure`. On processes, all 74 uploads were saved (1 run).
- **Cost.** Up to 2 more requests every 4 s for a write that waits for disks. Such a write takes at least 4 s.
