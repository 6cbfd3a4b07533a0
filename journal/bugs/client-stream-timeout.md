# The Go client waited for ever on a stalled stream

- **Found by** a reading of 42cce5c by a tester, a model that did not write the code. A paused gateway stopped `prune-log fetch` and key listings for good.
- **Cause.** Streams were exempt from the transfer timeout, and had no other.
- **Fix.** The timeout of 4 minutes applies to each read.
- **Test.** `TestStalledStreamFails`.
- **Cost.** None.
