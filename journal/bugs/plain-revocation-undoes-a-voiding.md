# A restored authority could undo the voiding of a registrar's certificates

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** `network delegate --revoke` without a gateway, from a directory that lacked the voiding, signed a later statement without a body. Once that spread, the thief's certificates were valid again.
- **Cause.** The two are one kind of statement, and only the time orders them.
- **Fix.** For a registrar, the command requires `--gateway`. It imports the gateway's statements first, and then signs nothing if one revokes that registrar.
- **Cost.** An offline authority cannot end a registrar's role. The error first advised `revoke --admitted-by` with `--except`, and no longer does.
  A model that did not write the change followed that advice: the ledger lacked 20 invited members, the command voided them without a warning, and 50 of 50 writes got 503 until it was repeated with a gateway. That voiding was as in aa26e3ce. The command now needs `--gateway` or `--force` (`TestRestoredAuthorityUndoesNoVoiding`).
- **Tried and undone.** In 4311b37c a voiding outranked every plain revocation. Nodes of aa26e3ce kept the old order, so another model split the tables of a mixed network: 12 members against 15, and 72 of 200 writes failed with no node down. That order must start at a feature level.
- **Second fix.** The gateway can lack the voiding too, and aa26e3ce signs offline. So the top two bits of the sequence now rank a voiding above every plain revocation. Every release orders by sequence, so no table splits.
  `--admitted-by` outranks `--stolen`, and of two from `--stolen` the earlier applies, because an uninformed gateway can list the thief's members as ones to keep.
- **Its cost.** aa26e3ce reads that sequence as a negative time, so the registrar's snapshots stop counting there at once, and not at the next one. That was the reason for rejecting this earlier. By reading, such a node never returns to a lower floor: it keeps its snapshot, and after a restart only its marker, as if it had lost its statements, until the next snapshot.
  A voiding that an earlier release has signed has no rank until it is repeated. A later `--admitted-by` still replaces the list of an earlier one, which is its purpose.
- **Tests.** `TestUninformedAuthorityUndoesNoVoiding`, which fails with its mutation, `TestRestoredAuthorityUndoesNoVoiding`, `TestRegistrarRevocationsAreOrderedBySequence` and `TestSelectSnapshot`.
