# K50: a gateway kept the rate of a link that had become slower

- **Found by** a tester, a model that did not write the code, at 42cce5c. `stale_link_rate.py`: most large reads of each burst got 503.
- **Cause.** The estimate falls only while a transfer waits, and at the old rate none had to.
- **Fix.** Beyond the minimum, the bytes in progress are at most twice those that the link carried in one of the last two intervals of a second.
- **Test.** `TestRateOfEarlierBurstAdmitsNothing`.
- **Cost.** A burst after 2 s of idleness starts from the minimum again. If a link slows down within a burst, what was already admitted can still time out.
