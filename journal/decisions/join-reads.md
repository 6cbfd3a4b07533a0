# Who reads what in a join

## Problem

A join read 8.9 bytes per byte freed on capped VMs, and about 8 in the first release. That figure included client reads, whose share grows with the length of the join, and left out the kernel's readahead.
The benchmarks now also report `background_bytes_read_per_byte_freed`.

## The count

`bench home --nodes 16 --node-size 400MB --seed 1` on emulated hardware, one run each, in bytes per byte freed.

| Reader | Before | After |
| --- | --- | --- |
| Provers; a seventh one accounts for what exceeds 6 | 6.03 | 6.03 |
| Sources, for what they send | 0.97 | 0.98 |
| Further sources, which stage the same large batch to fill the link | Not counted | 0.36 |
| The pruner, for the digests that it verifies the proofs against | 1 | 0.29 |
| Sum | | **7.67** |
| At the disks, with client reads and [readahead](readahead.md) | 14.1 | **8.5** |

## Options

| Option | Verdict |
| --- | --- |
| **The displaced node computes its digests while it hands off** | Chosen. It draws the audit's nonce at the first fetch, and discloses it only in that one challenge. Its digests are no vote: a wrong one can only fail the audit. |
| **Fetch first what a free displaced node can send** | Chosen. In virtual time with 20 sources, those nodes read 93% instead of 74%, and the copy takes as long. |
| Small steps, so that the newcomer and the source still have the bytes in the page cache | Every member receives every step, so a step of a full-size join has up to 32 GB. |
| The pruner reads nothing, and accepts six proofs that agree | It would save a seventh in returns too, but six colluding members would then need no data at all. |
| Provers hash while they receive or send | They would know the nonce before the challenge, and the newcomer would prove memory, not its disk. |

A nonce serves one audit. If a step or a smaller batch covers only a part of its keys, the pruner reads the rest again. That loss was not measured on cells that need several audits.
Records under 16 KiB are left out, and a node keeps at most 65,536 digests.

## The floor

Six members each read every byte after a fresh challenge, and someone must read it before, for the newcomer: **7**. A return has no source but a pruner's read, and measures 7.01.
The remaining 0.67 is the price of a full link with few sources. More pieces at a time would probably lower it. That would also change the order of a return's pieces, and was not tried.
