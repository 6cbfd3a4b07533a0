# `put` stopped at its first 408, 413, 429 or 500

- **Found by** a reading of 42cce5c by a tester, a model that did not write the code. The manual allows 100 failures.
- **Cause.** Only "unavailable" and "group full" counted as failures of one file.
- **Fix.** Every response does, except those of a wrong URL or token. If the check for saved records gets such a response, the records are sent.
- **Test.** `TestPutContinuesAfterAnyFailureOfOneFile`.
- **Cost.** None.
