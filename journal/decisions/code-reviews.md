# Reviews of changed code, and the tests that cover it

These were parts of the [promise checks](promise-checks.md). The latest comes first.

## From 61fb993 to 81b6194

No quorum rule changed, and each shorter wait can only lower the number of members that are counted.

| Code | Finding | A test fails without |
| --- | --- | --- |
| `wasStoreEmpty` | It is saved together with the progress mark, and an empty store still never counts as once complete. It lags by one heartbeat, so a stop just after the last deletion still reports a loss. | Its use; its loading |
| Member log | An entry still needs its checksum and generation. Only the current format version was accepted, so the next version would have dropped old entries silently; fd84960 changes that. | The search for the next entry |
| Survey after `surveyDelay` | A short timeout starts the survey and never ends a round. Each member is asked once, so a liar cannot prolong it. | The short delay |
| `LimitOptionalWait`, `isGroupCurrent`, `disagreeingCount` | Skipping the outside sources gives `syncFailed`, which is retried. 3 members that disagree already ruled out a nearby quorum, and 2 liars cannot cause the skip. | Not tried |
| Fetch responders | They change only the order. Every source is still asked before a key becomes wanted. | The check for responders |
| Resend in `measurePiece` | At most 6 in total, whatever the replies say | The resend |
| `VerifyBatch` | It checks the same header and checksum as `ReadBatch`, and passes every failure on to it. | The comparison |

## From 514a596 to 61fb993

| Code | Finding | A test fails without |
| --- | --- | --- |
| Zero prefill | Zeros start after the last entry and never parse as one. A failed append truncates them. A crash before the footer's truncation is durable leads to a scan. | The prefill; the truncation |
| Member log | An entry needs its checksum and the table's generation, and none follows a torn one. Damage in the middle drops the later entries without a warning. | The fsync; the generation check |
| Skipped comparison | Versions are read before the comparison, and counted after records are visible. Only pruning removes records. | The count of puts |
| Forwarding hedge | The receipts of one reply are verified as before. | Not tried |
| `VerifyUpdate` | It skips only a certificate equal to a stored one. The record's signature is always checked. | The comparison of certificates |
| Heartbeat rotation | A lease still needs more than a third of the panel. A majority counts from the older of two rounds. By calculation, a progress mark reaches the whole panel within 50 s. | The count over two rounds |

## Code that the simulator does not run, in the second check

The review found no wrong answer and no data loss.

| Code | Why it is safe | Evidence |
| --- | --- | --- |
| Inline reads | They return only a record whose key, size and checksum match, after the sender and catch-up checks of the ordinary handler. They never vote absent. | A test fails without the checksum. |
| Inline heartbeats | They call the ordinary handler. | Reading |
| `rawio` | A short or failed cached read falls back to `Get`. Partial writes resume. `Fdatasync` returns every error. | Reading, and its tests |
| `batchhash` | Its results are compared with the standard library's. The checker computes its own HMAC for every logged deletion. | 365,000 fuzz cases with AVX-512 |
| Pooled fetch buffers | A buffer is released after `Put` returns, and `Put` has no timeout. | Reading |
| `Store.ReadChunks` | It verifies each record, and falls back to `Get` for one that has moved. | **No store test failed without that fallback.** `TestReadChunksFollowsRecordsThatMoveBetweenChunks` now does. |

A stress test of `GetCached` and `ReadChunks` during reclamation on a real filesystem passed, also under the race detector. It was not kept, because it caught two mutations in only 1 of 10 runs.
