# Open: `revoke` exits 0 when only a revoked member has confirmed it

- **Found by** a tester, a model that did not write the code, at cbdbe8e. 42cce5c has it too. 2 of 12 members were cut off and revoked. A third was revoked through one of them, and kept voting once those 2 were killed.
- **Cause.** `mayConfirm` accepts any peer that regards itself as present, and the command sends only its own revocations, not the earlier ones of the network file.
- **Test.** None yet.
