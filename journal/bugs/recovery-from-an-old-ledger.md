# Open: a recovery from an old ledger forgets stopped holders

- **Found by** the model that wrote [the recovery](../decisions/network-recovery.md), as its remainder.
- **Symptom.** The authority's directory is from a backup, and every table that named the later members is lost or stopped. Records that only those members have get 404 until they start.
- **Why no rule can tell.** The ledger, the running disks and the messages are those of a network that never admitted those members, where 404 is right.
- **What narrows it.** `network recover` refuses a ledger that lacks any member of the gateway's table or whose registrars are silent, and a table that survives names the omitted members as former holders.
- **Test.** `TestKnownBugRecoveryFromAnOldLedgerForgetsHolders` is expected to fail.
