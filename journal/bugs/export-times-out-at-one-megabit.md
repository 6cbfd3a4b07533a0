# An export never finished at 1.5 Mbit/s or less

- **Found by** a tester, a model that did not write the code, at 4e29e7c6 (`export_fails_on_slow_link.py`). With 32 files of 2.7 MB it exited 1 after 4.5 to 10 minutes, and kept none.
- **Cause.** 32 files with their read-ahead opened over 320 connections, each too slow for the timeouts.
- **Fix.** An export has 12 reads in progress, and as many more as it has received chunks in about 10 s.
- **Rejected.** A flag, which leaves the default broken. Halving after a timeout: the first 320 requests would still be lost.
- **Test.** `TestConcurrentReadsFollowTheRateOfTheLink`. On processes, the export at 1 Mbit/s finished in 740 s (1 run).
- **Cost.** On a fast link, the full concurrency takes about 5 round trips.
