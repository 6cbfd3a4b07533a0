# K148: one `admit` of a6acd1e corrupted an upgraded ledger

- **Found by** a model that did not write the code, with `old_authority_binary_corrupts_ledger.py`.
- **Cause.** Certificates gained terms while the ledger stayed at version 1, so a6acd1e rewrote it without them. `admit` and `revoke` then used the damaged certificates unchecked.
- **Fix.** Every saved ledger has version 2, which a6acd1e refuses and aa26e3ce reads. `admit` and `revoke` verify a certificate before they use it, and a gateway's table replaces a damaged one.
- **Tests.** `TestSavedLedgerIsRefusedByReleasesWithoutTerms`, `TestTableRepairsTheLedger`, with mutations.
