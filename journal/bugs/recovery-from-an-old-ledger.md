# Open: a recovery from an old ledger forgets stopped holders

- **Found by** the model that wrote [the recovery](../decisions/network-recovery.md), as its remainder.
- **Symptom.** The authority's directory is from a backup, and every table that named the later members is lost or stopped. Records that only those members have get 404 until they start.
- **Why no rule can tell.** The ledger, the running disks and the messages are those of a network that never admitted those members, where 404 is right.
- **What narrows it.** `network recover` refuses a ledger that lacks any member of the gateway's table or whose registrars are silent, and a table that survives names the omitted members as former holders.
- **Test.** `TestKnownBugRecoveryFromAnOldLedgerForgetsHolders` is expected to fail.

## Independent check: a limit only if the disks are lost

A model that did not write the argument checked it. If the running members have empty disks, and the authority's machine is restored whole, every byte and message equals those of a network that never admitted the holders. No rule can tell.
But the test removes only `membership/`. A notary's network log still names every member, and a prune log names its provers, so a rule that reads those narrows the trigger.

- **Narrowed.** The command reads the latest network log of each running notary, and refuses a ledger that lacks one of its members: `TestRecoverRefusesALedgerThatLacksALoggedMember`. A log has no certificates, so it cannot complete the ledger.
- **Not built.** Earlier network logs, and the provers in every member's prune log. Both can be gigabytes. They would narrow the trigger further, so the row stays an open bug.
- **Rejected, by reading.** Provers in the prune logs would not close the row either: a founder that has pruned nothing since the holders joined has no entry that names them.
