# Two restores on slow links made each other fail

- **Found by** a tester, a model that did not write the code, at c80ea2a7. Two users restored 40 files of 4 MiB at 6 Mbit/s each: 22 and 14 of the 80 files failed in two runs.
- **Cause.** Each restore kept 32 reads in progress, which held 128 of the gateway's 192 MiB and got 23 KB/s each. The second user's reads were refused, so the gateway closed
  the slow responses. The client started each record again from byte 0, until its retries were spent.
- **Fix.**
  - `restore` starts with 4 reads, and adds one for each that has finished in about the last 10 s. `restore --cid`, `check --cid` and `export --car` had no such limit for chunks, and now have that of `export`.
  - `Get` continues an interrupted record with `Range`, and hashes the whole. An attempt with 32 KiB of new bytes resets the count of failures. This also serves `get`, other programs,
    and a restore whose limit has risen on small files before the large ones start.
  - A response in progress counts as a success when the client decides whether its own requests explain a 429.
- **Tests.** `TestCommandsStartWithFewConcurrentReads` and `TestGetResumesAnInterruptedDownload`, which failed before the fix, and `TestConcurrentReadsOfRecordsFollowTheirDuration`.
  The tester's case passes in 244 s, of which the bytes need 224 s. So do 4 users at 10 Mbit/s each, in 161 s.
- **Cost.** About 3 round trips at the start of a restore. Medians of 4 alternating runs, with 7 nodes and the client on the same 3 cores:

| Restore | Before | After |
| --- | --- | --- |
| 80 × 4 MiB, loopback | 1.17 s | 0.88 s |
| 1,500 × 100 kB, loopback | 1.15 s | 1.02 s |
| 80 × 4 MiB, 50 ms round trip | 1.05 s | 1.13 s |
| 1,500 × 100 kB, 50 ms round trip | 2.81 s | 2.84 s |

The runs of one binary differ by up to a factor of 2 for the large files, which is more than these differences.

## A test that depended on the scheduler

Beside heavy load, `TestCommandsStartWithFewConcurrentReads` counted 14 reads instead of 12. It counted after it had cancelled the command. A cancellation reaches the files' contexts
one by one, so a read that had ended let one of another file start. The test now runs in virtual time, and counts before the cancellation.
Virtual time does not advance while a goroutine waits for a mutex, so the locks of `restore`'s paths are now semaphores.

## Two regressions

A second tester, a model that did not write the code, found both.

- **`restore` took 62 s instead of 13 s to give up on a gateway that is down.** Failures did not raise the limit, so the 100 failures ran 4 at a time. Now every finished read raises it.
  A slow link causes few failures, because a read that advances does not fail. Test: `TestRestoreStopsSoonIfTheGatewayIsDown`.
- **An interrupted `Get` failed behind a proxy that answers `Range` with 400, 403 or 501.** Only a 416 made it start again from byte 0. Now every permanent refusal of a range does,
  which costs one request if the refusal is real. Test: `TestGetResumesAnInterruptedDownload`.
