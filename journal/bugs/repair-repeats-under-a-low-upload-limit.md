# A repair under a low upload limit sends several times its size

- **Found by** a tester, a model that did not write the code, on real processes at 0b208eb (4 of 4 runs). It is a variant of [the repeats at 1 MB/s](k46-repeats-under-upload-limit.md).
- **Symptom.** 8 members on one ring and on loopback have an `upload_limit` of 150 kB. One is evicted, or restarts with an empty disk. The repair sends 2.4 to 5.8 times what it stores.
  After 245 s, the emptied member had fetched 106 to 129 MB, had stored at most 19 MB of its 40 MB, and did not vote.
  One run each gave a factor of 4.0 for a share of 104 MB at 1 MB/s, 1.8 with round trips of 40 ms, 1.4 on 32 rings, and 1.0 without a limit.
- **Cause.** Not established. At a short round trip a part has up to 256 KiB, and a source's initial window has 8 parts, so 7 receivers can request 98 s of its uplink at once.
  In the simulator, replies then expire after 30 s, and `dropHolder` discards the received parts of a batch that has no other holder. But a longer timeout does not reduce the traffic.
- **Test.** `TestRepairUnderAnUploadLimitRepeatsFewTransfers` covers the eviction, with a model of the limiter's queues.

These experiments are one run each of that test, whose repair has 10.6 MB:

| Change | Bytes sent per byte | Expired replies |
| --- | --- | --- |
| None | 3.9 | 274 |
| `requestTimeout` and `stageTimeout` of 300 s | 4.1 | 0 |
| `maxPartSize` of 32 KiB | 1.5 | 0 |

**Fix.** Parts start at 32 KiB, and then have the size that the latest replies deliver within 500 ms. The test now sends 1.04 bytes per byte, and 1.00 at 1 and 5 MB/s, with no expired reply.
A fast link has the full size after its first reply. The runs on real processes were not repeated.
