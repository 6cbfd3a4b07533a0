# `revoke` said "nothing was revoked" although an earlier command had written the revocation

- **Found by** a tester, a model that did not write the code, at 9a345e2, in 2 of 2 runs.
- **Symptom.** With the gateway down, `revoke --force` writes the network file. A repetition without `--force` said that nothing was revoked, but any node that starts with the file delivers the revocation.
- **Cause.** Since 58a2b8a the command returned before it looked at the file's revocations.
- **Fix.** If the file has revocations of the given targets, the error names their positions, and says only that the command added none.
- **Tests.** `TestRevokeFailsAfterAFailedImport`, by position and by public key.
- **Cost.** None.
