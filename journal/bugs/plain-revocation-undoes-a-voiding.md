# A restored authority could undo the voiding of a registrar's certificates

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** `network delegate --revoke` without a gateway, from a directory that lacked the voiding, signed a later statement without a body. Once that spread, the thief's certificates were valid again.
- **Cause.** The two are one kind of statement, and only the time ordered them.
- **Fix.** A voiding outranks every plain revocation, on nodes and in the authority's own file. The order stays total, so merging stays commutative.
- **Rejected.** Sequences in separate ranges: nodes of aa26e3ce read the sequence as the time from which the registrar's snapshots stop counting.
- **Limit.** A node of aa26e3ce still prefers the later statement, and then fetches the voiding after each heartbeat to an upgraded one. Repeating `revoke --admitted-by` ends that.
- **Test.** `TestRestoredAuthorityUndoesNoVoiding`, with a mutation.
