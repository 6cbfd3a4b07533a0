# `network status` counted 5 live copies of records that had none

- **Found by** a tester, a model that did not write the code. 5 members of a group replaced their disks while the other 2 were down. The status was "warning", with "at least 5 live copies".
- **Cause.** A member reported an incomplete cell as held. It reaches that state once it has what the reachable members have, even if they are as empty as it is.
- **Fix.** An incomplete cell counts only if that disk has been complete there.
- **Cost.** A newcomer in an undecided cell counts as no copy, although it may have every record.
- **Test.** `TestEmptiedMembersAreNoCopiesOfWhatStoppedMembersHave`, with a mutation.
