# Open: `revoke` says "nothing was revoked" although an earlier command wrote the revocation

- **Found by** a tester, a model that did not write the code, at 9a345e2, in 2 of 2 runs.
- **Symptom.** With the gateway down, `revoke --force` writes the network file. A repetition without `--force` says that nothing was revoked, but any node that starts with the file delivers the revocation.
- **Cause.** Since 58a2b8a the command returns before it looks at the file's revocations. No fix was attempted, and it has no test.
