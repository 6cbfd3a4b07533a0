# A failed large read counted itself as load

- **Found by** a model that read the code. In the simulator, a read of 4 MiB whose holders returned no part got 429 instead of 503, beside one other read per second on a fast link.
- **Cause.** [The check for a saturated downlink](reads-without-parts-reported-as-unavailable.md) included the bytes that the failed read had reserved.
- **Fix.** The read releases them first.
- **Test.** `TestLargeReadDoesNotSaturateTheDownlinkByItself`.
- **Cost.** A read that got no part on a slow link gets 503 if the competing reads have nearly ended by then.
