# Revocations and joins just after failures blocked evictions

- **Found by** a tester, a model that did not write the code, at 5dd9ac7. 5 of 17 members fail, one is revoked and 8 newcomers join: the other 4 stayed active. So did 2 failed members if 3 long-evicted ones were revoked. Without a revocation, newcomers waited for 5 silent members, and one more failure stopped evictions and joins. 42cce5c recovers from each.
- **Cause.** The rules of [K9](k9-revocation-splits-network.md) and [on newcomers](newcomers-evict-lease-holders.md) assume that any number of evicted members may grant the silent ones leases, because nobody knew which evictions those had seen. A revoked member counted as leased even if it had been evicted before.
- **Fix.** A heartbeat carries a digest of the sender's table and tombstones. Each panel member counts, and saves, the evictions and revocations since the last equal one. With the silent members, that bounds every grant that the subject can get.
  If 3 panel members find that bound short of a lease, the eviction assumes no hidden grants, and a newcomer's survey may leave out 5 members.
- **Rejected.** Confirming with 5 unaware members and refusing the eviction later: by then, later failures cannot be told from evicted members that grant. Saving each subject's panel would also cover 7 or more lost members of which only some are revoked, at 8 kB for each entry of the log. The authority revokes them all.
- **Tests.** `TestRevocationsAndJoinsDoNotBlockEvictions`, `TestNewcomersDoNotWaitForFiveLostMembers`, `TestGrantorCountsMissedRemovals`, `TestThreeGrantorsExcludeALease`, `TestActivationNeedsTheAffectedMembersOrAllButFive`.
- **Cost.** Up to 9 bytes per heartbeat and one peer method (protocol 5), and about 40 bytes per grantee in `membership/`. A member that is lost before a heartbeat with an equal table falls under the older rules.
