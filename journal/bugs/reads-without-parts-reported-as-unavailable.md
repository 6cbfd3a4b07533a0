# Reads without a part got 503 on a full downlink

- **Found by** a tester, a model that did not write the code, at 9f7c061. With 40 concurrent reads of 256 KiB at 3 to 6 Mbit/s and a round trip near zero, 1 to 2% got 503 after 25 s.
- **Cause.** A failed download counted as overload only if it had received a part, and was still running at the deadline.
- **Fix.** It also counts if the downlink is saturated when it fails.
- **Test.** `TestLargeReadWithoutPartsOnAFullDownlinkIsBusy`. On processes, none of 600 reads got 503 (1 run).
- **Cost.** A large read whose holders all hang gets 429 instead of 503 while other reads fill the downlink.
