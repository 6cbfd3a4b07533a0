# Large uploads collapsed on slow disks

- **Found by** a tester, a model that did not write the code, at 9f7c061 and 42cce5c. With an fsync of 1.5 s on 4 of 8 processes and 500 clients, 836 to 876 of 1,000 uploads of 256 KiB got 503.
- **Cause.** A large write was repeated after 4 s and 12 s while its members were storing it, so each disk queued it up to three times. With only [the status corrected](overloaded-disks-reported-as-unavailable.md), 873 got 429.
- **Fix.** As for a small write, an attempt that a quorum is storing is extended instead of repeated.
- **Test.** `TestLargeWriteIsNotRepeatedWhileAQuorumIsStoringIt`. On processes, all 1,000 were saved (1 run).
- **Cost.** If a needed receipt is lost after its member's report, and that member still answers pings, the write fails after 25 s instead of being repeated.
