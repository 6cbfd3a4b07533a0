# A restored authority could undo the voiding of a registrar's certificates (partly open)

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** `network delegate --revoke` without a gateway, from a directory that lacked the voiding, signed a later statement without a body. Once that spread, the thief's certificates were valid again.
- **Cause.** The two are one kind of statement, and only the time orders them.
- **Fix.** For a registrar, the command requires `--gateway`. It imports the gateway's statements first, and then signs nothing if one revokes that registrar.
- **Cost.** An offline authority cannot end a registrar's role. The error first advised `revoke --admitted-by` with `--except`, and no longer does.
  A model that did not write the change followed that advice: the ledger lacked 20 invited members, the command voided them without a warning, and 50 of 50 writes got 503 until it was repeated with a gateway. That voiding was as in aa26e3ce. The command now needs `--gateway` or `--force` (`TestRestoredAuthorityUndoesNoVoiding`).
- **Tried and undone.** In 4311b37c a voiding outranked every plain revocation. Nodes of aa26e3ce kept the old order, so another model split the tables of a mixed network: 12 members against 15, and 72 of 200 writes failed with no node down. That order must start at a feature level.
- **Rejected.** Sequences in separate ranges: nodes of aa26e3ce read the sequence as the time from which the registrar's snapshots stop counting.
- **Open.** The voiding is still undone if the gateway lacks it too, or if the authority runs aa26e3ce offline. All nodes then agree, and repeating `revoke --admitted-by` restores it.
- **Tests.** `TestRestoredAuthorityUndoesNoVoiding` and `TestRegistrarRevocationsAreOrderedBySequence`. `TestKnownBugUninformedAuthorityUndoesAVoiding` is expected to fail.
