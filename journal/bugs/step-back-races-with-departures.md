# A leave or an eviction can race with a step back

- **Found by** reading, by the model that fixed the [concurrent steps back](concurrent-steps-back.md), and reproduced in the simulator. **Open.**
- **Symptom.** One of 8 members steps back. Before the others hear of it, one of them starts a leave or is evicted, so 6 stay active.
  The leaver cancels and joins again, as after concurrent leaves. After the eviction the ring has 6 active members until a join ends. Writes succeed in both tests, but tolerate only one further failure.
- **Cause.** The leaver and the signers count active members in their own tables, and the poll of a step back reserves nothing there.
- **Tests.** `TestKnownBugLeaveRacesWithAStepBack` and `TestKnownBugEvictionRacesWithAStepBack`. The control is `TestAnnouncedStepBackPreventsAnEviction`.
- **`revoke`** does not count a member as active whose step back the gateway's panel knows, because the gateway first exchanges tables: `TestSyncMembersFindsAMissedStepBack`. A step back between that exchange and the delivery is the same race.
- **Why it is open.** No fix was tried. An exchange of tables before a leave would only narrow the race. Ordering needs a reservation on each polled member, which a dishonest poller could renew to block leaves and evictions.
  A refused eviction would also keep no more voters, because its subject has no lease.
