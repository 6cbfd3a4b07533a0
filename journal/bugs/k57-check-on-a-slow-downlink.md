# K57: `check` called healthy records `unknown` on a home downlink

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** The node started reads for 15 s, waited for all of them, and sent no challenge after 23 s. One late read so voided every result, and the client repeated a request only after a partial answer.

**Fix.** Reads start for 10 s, or until the link is busy, and the records that have arrived after 20 s are challenged. After a request without any answer the client asks for 4 keys, then for 1.
Its repeated requests run one at a time, so that its own batches do not take the link from each other.

**Tests.** `TestSlowReadDoesNotVoidOtherChecks` and `TestCheckAsksForFewerKeysUntilTheGatewayAnswers`.

**Cost.** Up to 3 more requests per batch before records that are really unavailable are reported.
