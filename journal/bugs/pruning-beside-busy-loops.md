# Pruning collapsed beside busy loops

- **Found by** a model that did not write the code, before the release of the changes that caused it: 4 nodes join 12 with 30,000 records of 2 KiB and `hour` = 2m, all on one core with busy loops.
- **How it showed.** With 8 loops, 3,128 of 3,133 audits failed and nothing was freed, where 91e15c3b finished in 69 s. A first search on a loaded machine could not rank the builds, because hardly any audit succeeded in any of them.
- **Causes.** Three, which fed each other:
  1. The [wait for the processor](k131-background-work-keeps-the-processor.md) held a prover to about 6 small proofs a second. Pruners at their least window still sent it about 30, and an audit needs 6 provers at once.
  2. That least window did not bound the running audits: an audit stopped counting after a quarter of the proof lifetime, so 2 late audits became 7.
  3. A survey that showed long queues postponed its audit, but also ended the cell's blocked state. The next audit then started without a survey.
- **Fix.** A small proof yields only in the first eighth of its lifetime. During an overload, 2 small audits run at a time however late they are. A refused cell needs surveys until it has deleted a record.
- **Cost.** Under a lasting shortage, small proofs take the processor that they need to stay 7.5 s behind. During an overload, 2 audits whose members answer pings and never finish hold up the other small cells for 52 s instead of 15.
- **Tests.** `TestSmallProofsYieldAScarceProcessorWithoutExpiring`, `TestOverloadedPrunerDoesNotReplaceLateAudits`, `TestRefusedCellWaitsForShortQueues`.

Seconds until no surplus is left, or in brackets the thousands of 54,000 copies that were left after 100 to 118 s. Each figure is one run, sampled about every 10 s, beside other work on the machine's other cores.

| Build | 3 loops | 8 loops | 12 loops | 16 loops |
| --- | --- | --- | --- | --- |
| 91e15c3b | 37, 37 | 69 | 101 | (16) |
| c80ea2a7 | 33, 44 | (54), (54) | | (54) |
| Without the governor's meter | | 82 | | |
| Waits of at most 31 ms; 16 ms | | (51); (34) | | (54); (54) |
| Surveys after a refusal; with waits of at most 16 ms | | (53); (34) | | (54); (54) |
| Proofs never wait; with those surveys | | 47; 50 | | (49); (45) |
| Those surveys, and waits in the first quarter | | 59 | (40) | |
| Those surveys, and waits in the first eighth | 34 | 61 | 91, (39) | (51) |
| **The same with 2 audits at a time** | | | **75, 86** | **101, (5)** |

Short waits gain little, because each one ends with a scheduling delay that is longer than itself. The last change cut the failed audits at 12 loops from 645 and 1,411 to 47 and 90.
