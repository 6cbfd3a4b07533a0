# A keeper replaced a manifest by a smaller one

- **Found by** a model that reviewed d89ba85, which had swapped two offers in `TestOversizedLogLeavesOnlyItsManifest`. The test failed in its old order.
- **Symptom.** A leaver's log did not fit, so the keepers had only its manifest. Any later manifest without files erased it, and with it the evidence of the missing deletions.
- **Cause.** To bound the manifests outside the allowance, the keeper removed all earlier ones of the sender, whatever their incarnation and content.
- **Fix.** A manifest that fits the allowance replaces nothing. Another one replaces only manifests that it includes, after it is durable, and is otherwise refused.
- **Tests.** `TestOversizedLogLeavesOnlyItsManifest` has both orders, and `TestManifestIsReplacedOnlyByOneThatIncludesIt` each field. The simulator's `listKeepers` again requires a directory's exact name.
- **Cost.** A leave waits, with its alarm, if each candidate has an exhausted allowance and another manifest of that node which the new one does not include.
- **Limit.** Digests cannot show that a longer file extends a shorter one, so a keeper without allowance can forget a fork.
