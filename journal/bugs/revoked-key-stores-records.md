# A revoked key could store 1/32 of each member's capacity at every start

- **Found by** reading the fix of [K8](k8-revoked-side-loses-writes.md). At 42cce5c a revoked key could store nothing, and acknowledged records were lost for that reason.
- **Cause.** The count of handed-over bytes was kept in memory.
- **Fix.** It is saved in `membership/hand-over` before a record is stored, in 64 steps. An honest hand-over that needs more must not end in a loss, so the member logs the key, and its operator can delete the file.
- **Why a plain revocation keeps the allowance.** A stolen key can use the allowance once. A record that 5 revoked members acknowledged behind a partition is on no other disk, and its only evidence is their keys. Whoever has stolen those keys can send the same messages for any bytes.
  So a rule that stores nothing from stolen keys loses acknowledged records, and a loss is worse than bounded junk.
- **Rejected.** Requiring 3 revoked members in the record's group would stop a single stolen key. It would also refuse the last copy from a member that was revoked after a possible-loss alarm, and then turns up.
  A time limit fails because a partition has none.
- **Second fix.** `revoke --stolen` gives no allowance. It was first rejected because a wrong choice would lose records. Such a disk [now stays a copy](../decisions/pending-revocations.md), and its node asks to keep it.
- **Tests.** `TestRestartRenewsNoAllowance`, `TestStolenKeyStoresNoRecord`.
- **Cost.** Up to 64 small file replacements per revoked key. A restart during a hand-over forfeits up to 1/64 of the allowance.
