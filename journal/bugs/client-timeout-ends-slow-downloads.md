# The client's timeout ended downloads that were making progress

- **Found by** a tester, a model that did not write the code, at 9f7c061. With 2 or 3 Mbit/s between client and gateway, a default `restore` failed for 22 to 31 of 48 files of 4 MB, after up to 606 MB.
- **Cause.** An attempt had 4 minutes in all. The 32 concurrent downloads reached that together, and restarted from their first byte.
- **Fix.** The 4 minutes restart with each 256 KiB of the response, as the gateway's own timeout does.
- **Test.** `TestSlowDownloadTimesOutOnlyWithoutProgress`. On processes at 3 Mbit/s, all 48 files were restored with 201 MB (2 runs).
- **Cost.** A gateway that sends slowly on purpose can hold one attempt at a record for about an hour.
