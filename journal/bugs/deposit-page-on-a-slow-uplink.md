# The deposit page failed on an uplink of 300 kbit/s

- **Found by** a tester, a model that did not write the code, at c80ea2a7, with Chromium and `tc`: 3 of 4 deposits of 2 MiB ended with "Your connection is too slow".
- **Cause.** The page reduced its 4 uploads only after a slow success. After a 408 it repeated all 4 together, each again below the gateway's minimum rate.
- **Fix.** After any attempt of 15 s, uploads go one at a time, until one is fast again. The wait for that turn does not count towards the time for retries.
- **Test.** `TestDepositPageAdaptsToTheUplink` runs the page's module in virtual time. 4 of its 6 cases failed before the fix. The tester's case passed twice, in 79 s.
- **Cost.** None on a fast link. A slow one still loses its first round of about 20 s.
