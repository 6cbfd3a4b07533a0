# K55: anyone could add a forged eviction to a departed member's record

- **Found by** a tester, a model that did not write the code, at 42cce5c. A key that was never admitted turned a member that had left into an evicted one, in every table.
- **Cause.** The votes of an eviction were not verified if the receiver already had that incarnation as departed.
- **Fix.** Votes are always verified. The new order of records, in which a finished leave outranks an eviction, and the refusal of third-party records from non-members each stop the reported case too.
- **Test.** `TestForgedVotesDoNotEnterTheRecordOfADepartedMember`.
- **Cost.** None.
