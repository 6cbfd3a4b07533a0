# A restore of large records collapsed on a slow downlink

- **Found by** a tester, a model that did not write the code, at 9f7c061. A default `restore` of 16 files of 4 MB failed for 15, 15, 14 and 3 of them at 2.5, 3, 4 and 8 Mbit/s.
- **Cause.** A large read started while less than 6 MiB was in progress, whatever the measured rate. Up to 10 MiB then shared the link until the deadline, and their parts were discarded.
- **Fix.** For 30 s after a measurement, a read starts only once those in progress need less than 3 s. A rate that was measured while reads waited for disks does not count.
- **Test.** `TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines`. On processes, all 16 files were restored at each of those rates, with at most 73 MB received (1 run each).
- **Cost.** Below 2 MiB/s, fewer large reads overlap, so one with slow holders delays the others for longer.
- **Limit.** The first two reads start before the rate is known, and below about 3 Mbit/s both can need a retry.
