# Full members with large tables confirm no join (open)

- **Found by** aged simulator seed 300106 at 8370bc39, 1 of 200. A model classified it.
- **Symptom.** All filesystems are full, and a newcomer stays unsynchronized: "more than 2 earlier members have not confirmed the take-over". The others log "cannot save the member table". It ends when they have space.
- **Cause.** Since 9e97868a, node state may use only half of the `reserve*` files. A rewrite of the table needs its whole size, which here exceeds that half, 256 KiB.
- **Test.** `TestKnownBugFullMembersWithLargeTablesConfirmNoJoin`. The same script shows no symptom before 9e97868a.
- **Not tried.** A reserve whose part for state grows with the table.
