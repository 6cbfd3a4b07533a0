# A kept copy with a zeroed tail passed the audit

- **Found by** a tester, a model that did not write the code, at f30fe8d.
- **Symptom.** With the last 8 KiB of one keeper's copy zeroed, `fetch --all` and `verify` exited 0 without 7 of 234 deletions.
- **Cause.** The zeros parse as a torn tail, which is valid, and the size was right.
- **Fix.** The auditor takes the copy with the most intact bytes, and compares it with the manifest's digest.
- **Test.** `TestFetchAllComparesCopiesWithManifests`.
- **Cost.** Each fetch hashes the mirror's files of leavers.
