# `--gateway` did not complete a restored authority's statements

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** After a restore and `admit --gateway`, `receipt verify` with that network file accepted a receipt of revoked notaries. `revoke --admitted-by` said that the registrar was none.
- **Cause.** `admit` never imported the gateway's statements, and `revoke` only with `--stolen`.
- **Fix.** Both always do, as the other commands did. That costs one request.
- **Test.** `TestGatewayCompletesTheStatementsOfARestoredAuthority`.
