# A cascade of evictions overtook the leases behind a partition

- **Found by** the model that worked on [slow evictions](lost-members-stay-active.md#signers-that-reach-half-of-their-panels), by reading, and reproduced in a script.
- **How it showed.** 17 of 54 members are cut off, in layers of 4. Each layer has its leases only through the leased grants of the one before. A member of the fourth layer held a lease after its eviction, against invariant 10. No 404 was scripted.
- **Cause.** "All but 3 have signed" assumes that evicted members give no leased grants. But a grant lasts a lease duration, so each layer keeps its leases that much longer than the one before. Its eviction could follow at once, because a successor on the panel has never heard the subject.
- **Fix.** The collector also counts the members that it has learned to be evicted within a lease duration, if they rank on the panel, as members that have not signed. An eviction by 2/3 of witnesses does not wait.
- **Argument.** By induction, a member's lease has ended at its eviction. So its leased grants have expired a lease duration later. A member that is on the panel both with and without the recent evictions is on every panel in between.
- **Cost.** Each step of a cascade takes up to a lease duration. The entry above has the measurements. In 3 seeds of `runHeavyChurn`, the longest of 108 evictions took 33 s, against 42 s before this and the other fixes. A collector under aa26e3ce does not wait.
- **Test.** `TestCascadeOfEvictionsDoesNotOvertakeTheLeases`, with a mutation.
