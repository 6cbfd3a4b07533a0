# An unused second certificate kept a recovered network at 503

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** A key with two certificates was silent in a recovery, and started later. Its other position stayed unanswered, and could not be revoked without the running member.
  If both issuers had chosen one position, `network recover` also asked for a `--registrar-dir` that it had.
- **Cause.** An answer counted only for its position. The import skipped a listed position, so the registrar's count did not add up.
- **Fix.** The snapshot lists the positions that share a key (field 7), and the node's answer counts for all of them, as it does if the node runs during the probe. A skipped certificate of the same key counts for its registrar.
- **Cost.** Nodes of aa26e3ce ignore the field.
- **Tests.** `TestAnswerCoversEveryPositionOfItsKey`, `TestForcedRecoveryListsLoggedMembersAndSharedKeys` and `TestRecoverCountsACertificateThatBothIssuersHaveSigned`.
