# K9: one revocation let the other side of a partition evict lease holders

- **Found by** a tester, a model that did not write the code, at 42cce5c. With 5 of 12 members cut off, revoking one let the 7 evict the other 4, and both sides voted.
- **Cause.** The eviction quorum assumed that whoever has vanished from a panel holds no lease. That is true of evicted members, but not of revoked ones.
- **Fix.** Each vote bounds the revoked members on the panel that the subject knows. Heartbeats carry a digest of the sender's revocations, so a revocation stops counting once the subject has it.
  Until then it counts as a leased grant, under the rule of [the related find](newcomers-evict-lease-holders.md).
- **Failed attempt.** Adding the revoked members to the panel's non-signers is not enough: newcomers are confirmed without revoked members, and then displace the silent ones. The collector therefore pings the whole network, up to 200 members.
  The first version also kept the subjects' acknowledgements only in memory. A tester found that old revocations then blocked an eviction for good after the signers had restarted, so they are saved with the table.
  Counting only the revoked members that would be on the present panel was not enough either: in a simulator script, newcomers displaced all 3, and evicted members that kept leases. Each vote now also counts all the revocations that the subject may lack.
- **Tests.** `TestNewcomersHideNoRevokedGrantor`, `TestDisplacedRevokedMembersStillCount`, `TestRevocationDuringPartitionEvictsNoLeaseHolder`, `TestNoLeaseSurvivesAnEvictionAfterRevocationsAndJoins`, `TestRevocationCountsUntilTheSubjectHasIt`.
- **Cost.** Up to 9 bytes per heartbeat (protocol 5). After a loss of over a third, revoking some of the lost members no longer lets the rest be evicted; the authority revokes them all.
  A revocation of any age counts while fewer than 3 signers have had a heartbeat that acknowledges it. With 1 to 3 old revocations, the oldest members lost half a second after up to 20 joins were not all evicted in 4 of 60 random histories (3 before displaced members counted).
