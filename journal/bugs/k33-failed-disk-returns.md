# K33: a node with a failed disk returned after each eviction

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** The node came back as `joining` for ever. It kept rule 3 waiting, and above 200 members it kept the newcomers on its panel unconfirmed, so that it could not be evicted again.
- **Cause.** The return ignored the failure, and the node answered the ping before an activation although it could not save the confirmation.
- **Fix.** `lifecycle.DecideReturn` keeps it out until its disk works. Its reply to a ping names the failure, and counts as silence for a join.
- **A bug of the first fix**, which a tester found: the evicted node accepted a leave and recorded nothing. It now refuses.
- **Test.** `TestEvictedNodeWithAFailedDiskRefusesALeave`, `TestEvictedMemberReturnsOnlyWithAWorkingDisk`, `TestFailedDisksPreventAnActivationThatTheyCannotConfirm`.
- **Cost.** A newcomer that needs that member's confirmation stays `joining` until the eviction. The evicted node's status says `departed`.
