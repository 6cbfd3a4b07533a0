# Lost tables were not recovered after a revocation

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** Of 10 founders, 3 were destroyed and 4 started with replaced disks. After the revocation of the 3, nobody voted until the 4 were restarted.
- **Cause.** A node compared its sources with the size of its panel only when it added a source, and not after the panel had shrunk.
- **Fix.** Once its sources would suffice for the smaller panel, it forgets them and copies the tables again, as after a restart. So a revoked source does not count.
- **Tests.** `TestRevocationCompletesTheRecoveryOfLostTables`, which failed before the fix, and a mutation. The tester's case passed 3 of 3 runs.
- **Cost.** One more table exchange with each source.
