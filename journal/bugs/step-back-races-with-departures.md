# A leave or an eviction can race with a step back

- **Found by** reading, by the model that fixed the [concurrent steps back](concurrent-steps-back.md), and reproduced in the simulator.
- **Symptom.** One of 8 members steps back. Before the others hear of it, one of them starts a leave or is evicted, so 6 stay active.
  The leaver cancels and joins again, as after concurrent leaves. After the eviction the ring has 6 active members until a join ends. Writes succeed in both tests, but tolerate only one further failure.
- **Cause.** The leaver and the signers count active members in their own tables, and the poll of a step back reserves nothing there.
- **Fix.** Among up to 17 active members, a step back first reserves its exit on more than a third of the panel, and gives up on any refusal. A leaver and a signer count the reserved exits as done.
  A member can reserve only its own exit, which answers the earlier objection that a dishonest poller could block leaves and evictions: it could as well step back.
- **Rejected.** A timeout for the reservation: in the test the member's new record is lost for 3 departure timeouts. The reservation ends with that record, or with a later heartbeat as an active member.
- **Tests.** `TestUnannouncedStepBackPreventsALeave`, `TestUnannouncedStepBackPreventsAnEviction` and `TestLeaverRefusesAStepBack`.
- **Remains.** A revocation needs no quorum, so `revoke` only exchanges tables first (`TestSyncMembersFindsAMissedStepBack`). A reservation is in memory, and a larger network makes none, although one of its rings may have only 8 members.
