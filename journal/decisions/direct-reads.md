# Long direct reads, shared among challenges

## Problem

Since proofs [come from the device](../bugs/k12-proofs-from-page-cache.md), an emulated return read 1.6 MB per seek instead of 3.4, and a join wave read 7.1 bytes per byte freed.

## One hard disk

`go test ./internal/lab/emulation -run '^$' -bench Proofs` reads 400 MB in challenges of 40 MB from an emulated disk of 150 MB/s and 150 seeks/s. Two runs each.

| | Alone: MB/s; MB per seek | Beside 2 uploads a second | ms per upload |
| --- | --- | --- | --- |
| Before | 95 to 97; 2.5 | 93 to 95; 2.5 | |
| Two reads queued, one descriptor, no copy | 105; 2.6 (one run) | 100; 2.6 | |
| No block read twice, one read at a time | 129 to 131; 9.1 to 10.5 | 119 to 122; 7.0 to 7.8 | |
| Both | 131; 8.5 to 8.9 | 128 to 129; 9.1 to 10.5 | |
| Both, with 1 ms between two submissions | 135; 12.9 to 13.3 | 130 to 133; 11.4 to 12.9 | 250 to 261 |
| **The same, pausing for writes** | | 126 to 129; 10.1 to 11.0 | 57 |

**My first guess was wrong.** I blamed the empty queue between reads. A trace of the requests showed that each read began one block before the end of the last, because records do not end at blocks, and the model charges a seek for that.
A real drive may serve that block from its own cache, so it may gain less; none was available. The reads of a batch now share no block: the last one of a buffer is copied to the next.

With a full queue, each request of an fsync waited 100 ms. The stream now lets running writes finish, in at most half of its time, and only where a read takes 5 ms.

## A return

`fenwick bench return --rings 1 --node-size 600MB --hour 10m`, on 21 cores shared with other work. The first two rows alternated. Every run was valid.

| | MB/s | MB per seek | Hand-off, s | Small reads, p99 ms |
| --- | --- | --- | --- | --- |
| a6acd1e | 77, 78, 78 | 1.6, 1.6, 1.6 | 4.1, 3.6, 4.0 | 267, 354, 254 |
| Without the pause for writes | 89, 91, 89 | 2.9, 2.9, 2.9 | 4.8, 4.5, 4.7 | 362, 380, 329 |
| **With it** | 92, 92 | 3.0, 2.8 | 4.2, 4.3 | 355, 386 |

Small reads wait longer behind the fuller queue. **The target of 160 MB/s at 6 MB per seek is missed, and no change of the read path reaches it at this size.**

- *Time.* 160 MB/s is 3.7 s. The roofline of 2.9 s assumes that every disk starts at once. But the first proof is read after 1.7 s (`first_proof_seconds`): the start, a lease, comparisons and the first missed records, over round trips of 80 ms.
  That alone limits the rate to 130 MB/s. The last cell is taken over only after 4.2 s, and then needs a survey, a read and a commit. Why fetching 12 MB of missed records takes that long is not yet known, and is the next thing to examine.
- *Seeks.* 6 MB per seek is 710 seeks. In one run with 1,428, the challenges of over 2 MiB had 261 runs in sorted or bulk segments and 309 recent uploads, which are not sorted yet. Clients made about 250 reads. Those 820 alone give 5.2 MB per seek. The pruners' own reads come on top, and so does the way back after each upload.

**One paused and one slow neighbour** gave 68 MB/s against 93, in one run each whose logs were not verified. A group with an impaired member has no prover to spare, so the returner, which is in every group, read 562 MB: at least 4 s of its disk, against a roofline of 2.9 s with a choice.
That follows from needing 6 of 7. The roofline of `--impaired` now counts it.

## Huge pages

`go test ./internal/storage/store -run '^$' -bench 'Read$/Proof'` on ext4 on a virtio disk, in alternating runs. **The last row is a property of this virtual disk**, whose queue takes a slot for each scattered page.

| | MB/s |
| --- | --- |
| Before | 847, 1,005, 1,097 |
| The read path above | 1,362, 1,589, 1,367 |
| With huge pages | 2,184, 2,155, 2,271 |

The buffers are mapped outside the Go heap, where `MADV_HUGEPAGE` would outlast them, and are unmapped after 2 s without a proof. The scrub does not use them, so an idle node has none.

## Shared reads

A read computes the digests of every challenge that was waiting for the same records when it began, after the node has canceled its own audits of them. Each challenge then reads only what it still lacks, so none waits for another, and a canceled one harms none.
The pruner's own digests use the page cache, and serve no challenge. Three mutations check these rules.

`fenwick bench reclaim --records 80000 --read-rate 190 --upload-rate 47` on 3 cores, one run each. All were limited by the processors and void by read latency, so only the bytes mean anything.

| Each adds to the previous | Provers' bytes per byte freed | CPU seconds |
| --- | --- | --- |
| Before | 6.03 | 84 |
| The read path | 6.01 | 85 |
| Own digests from the cache | 6.02 | 93 |
| Shared reads | 5.67 | 77 |
| Huge pages | 5.64 | 88 |
| Not kept: lowest cell first, and each challenge waits 100 ms | 5.56 | |

The least is 2.6. **Sharing saves only 6%, because the pruners of a cell challenge at different times.** Each has about 120 cells and a window of 2 to 16, so a common order does not make them meet.
They need a common trigger: a prover that is challenged could tell the other former members of the cell to audit it now. [Starting all small audits together](grouped-audits.md) later did that.

All of these together, in alternating valid runs of `fenwick bench reclaim --baseline 3s` on a dedicated VM with 32 cores. The share of huge pages in this gain was not measured apart. Sharing saved 10% there.

| | 757bbdc | 94beaf4 | Target |
| --- | --- | --- | --- |
| Seconds; the corrected roofline is 2.9 to 3.1 | 14.7, 14.9, 17.1 | 11.1, 10.6, 10.9 | 5 |
| CPU seconds | 218, 217, 243 | 176, 168, 174 | 110 |
| Disk bytes read per byte freed | 7.1 | 5.5 to 5.6 | 3.5 |
| Read p99, ms | 10.6, 10.2, 10.0 | 11.4, 9.4, 11.8 | 50 |
| Upload p99, ms | 132, 139, 137 | 183, 82, 82 | 50 |
