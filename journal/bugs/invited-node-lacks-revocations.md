# An invited node's network file trusted revoked notaries

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** The file from `fenwick join` lacked revoked notaries, stolen keys and void certificates, so receipts and network logs of those counted under it. A delegated notary's receipts did not.
- **Cause.** The registrar sent the file with which it had started, without statements, and with only the founders' revocations.
- **Fix.** It adds the present statements about notaries, the revocations of registrars, and those revocations of its table that concern a founder, a notary or a stolen key.
  If that exceeds one message, the file omits stolen keys and voidings and is marked as abridged, so that the join succeeds and `receipt verify` refuses the file.
- **Limit.** Like any copy, the file lacks later decisions.
- **Cost.** One more pass over the member table for each join.
- **Test.** `TestInvitedNodeGetsWhatDecidesAReceipt`, with two mutations.
