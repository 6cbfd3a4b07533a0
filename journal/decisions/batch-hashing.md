# Hashing 16 records at a time

## Problem

Each freed byte is hashed 7 times for proofs and once on arrival. SHA-256 was 27 to 30% of an old node's CPU in a join wave, at 1.4 GB/s per core with the SHA instructions.
Those are limited by their latency, because each round needs the last. The records of a batch are independent.

## Options

| Option | Verdict |
| --- | --- |
| A faster digest: GMAC or Poly1305 keyed by the nonce | Not built. It is a sound proof of retrievability, but with a public key it has no collision resistance, and it changes the log format and every verifier. |
| Keyed BLAKE3 | Not built. Its parallelism is within one message, in chunks of 1 KiB, and the median record has two. |
| `minio/sha256-simd` | Not built. It exports its 16 lanes only through a server goroutine with channels and a timer, and has no HMAC midstate. |
| **Own AVX-512 kernel with 16 lanes** | Chosen. The digests stay the same, and other processors use `crypto/sha256`. |

The kernel has about 1,700 vector instructions per 16 blocks, so at 4 per cycle and 2.6 GHz its roofline is 6.3 GB/s.
Go code refills a lane when its message ends. Messages start longest first, so that the lanes finish together, and one that exceeds a sixth of the remaining bytes goes to `crypto/sha256`.
`Store.ReadChunks` gathers scattered reads into one buffer of 512 KiB, so that there are enough records per call.

## Results

`go test ./internal/batchhash -run '^$' -bench HMAC`, one run, one core of a shared AMD EPYC (Zen 5), GB/s:

| Records | `crypto/sha256` | 16 lanes |
| --- | --- | --- |
| Mixed, without the large ones | 1.41 | 3.76 |
| 1 KiB | 1.15 | 2.90 |
| 4 KiB | 1.35 | 2.66 |
| 32 KiB | 1.17 | 3.24 |
| 256 KiB, two per call, so no lanes | 1.36 | 1.32 |

**The wave gained far less than I expected.** I predicted 9 of 80 CPU-seconds. Switched off, in a single run with a load limit of 3 per core, the wave took 3.88 s and 84.7 CPU-seconds, against 3.78 s and 84.4 with it, which is within the noise.
22% of the mixed bytes are in large records, which get no lanes, and the copy from the page cache and the CRC take as long as the lanes do. `docs/benchmarks.md` has the figure for `prune`, where hashing dominates.

The tests compare both paths with the standard library for every size up to 400 bytes and for seeded batches, and put messages before an unmapped page to catch a read past their end.

## Two lanes with the SHA instructions

A later benchmark machine had no AVX-512 (AMD family 25), and spent 17.5 of a wave's 130 CPU-seconds on serial digests. Most home machines have none either.
A second kernel interleaves two messages. It takes whatever the 16 lanes leave, unless one message is over two thirds of those bytes. The same benchmark, on a busier machine:

| Records | `crypto/sha256` | 2 lanes | 16 lanes, then 2 |
| --- | --- | --- | --- |
| Mixed | 0.88 | 1.71 | 2.39 |
| 4 KiB | 1.23 | 1.70 | 2.44 |
| 256 KiB | 1.12 | 1.91 | 1.90 |

In the wave without AVX-512, hashing for proofs fell from 17.5 to 10.2 CPU-seconds, and all work on digests from 25.6 and 28.5 to 20.5 and 19.0.
2.8 s remain serial: a record that fills a read buffer by itself has no partner.
