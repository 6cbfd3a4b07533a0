# Failure domains

## Problem

With ten equal domains and positions that ignore them, a quarter of all keys have 3 or more holders in one domain. The
repair model put the chance that the loss of one destroys some record at 11%.

## Choice

Groups must stay the 7 nearest, so only admission can act. A group is 7 consecutive members, so the rule says that each
run with 3 of a domain, its span, is longer than 7. The score of a gap is discounted by the newcomer's shortest span.

4,000 members on 2 rings joined in random order, and then 2% were replaced 50 times. Each cell is the percentage of keys
that break the rule after that, and then with 8% evicted.

| Option | 4 domains | 5 | 10 | 100 |
| --- | --- | --- | --- | --- |
| Ignore domains | 84; 84 | 68; 69 | 26; 26 | 0.28; 0.22 |
| Avoid spans below 8 | 2.1; 15 | 0.31; 7.1 | 0.049; 1.4 | 0.011; 0.011 |
| Also discount by 0.7 for each member below 10 | 1.1; 14 | 0.024; 2.6 | 0; 0.12 | 0; 0 |
| Below 12 | 1.2; 15 | 0.075; 2.3 | 0; 0 | 0; 0 |
| Below 14 | 1.6; 15 | 0.037; 1.8 | 0; 0 | 0; 0 |
| Below 12, and 4 times the score inside another domain's short span (chosen) | 0.18; 13 | 0; 1.9 | 0; 0.013 | 0; 0 |
| The same, 1,000 times | 0.15; 13 | 0; 1.9 | 0; 0 | 0; 0 |

From 10 domains on, the fullest member stays at 1.11 times the mean. With 4 it rises from 1.15 to 1.6, to 2.2 with the
repairs, and to 2.7 with the stronger ones. That is on 2 rings, and more rings average it.

Four equal domains are so near the limit of 2/7 that most layouts have no valid gap: a newcomer in the order ABCDABCD
always makes a span of 6. Its certificate is issued with a warning, and the next newcomers repair most such groups.

Founders are interleaved by domain, and the swaps that separate neighbours across rings then keep the spans. One attempt
failed for 21 founders in 4 domains, where the largest has exactly 2/7, so small networks get several.

A second issuer for a domain gives a warning and not a refusal, because a registrar's successor must be able to continue it.

## Speed

`BenchmarkAdmission`, with 40,000 members on 32 rings and a ledger of a million entries, on 2 cores of a busy AMD EPYC.
It took 88 ms before domains. The runs vary by 15 ms, so the single changes could not be told apart: a span is measured
only for a gap that could still win, the scores and the radix sort reuse their buffers, and the sort has 3 passes.

| Equal domains | Time |
| --- | --- |
| 10,000 | 69-80 ms |
| 10 | 64-79 ms |
| 4, where most gaps are measured | 87-93 ms |

## Keys that break the rule at dea3615

The table has the share of keys that break the rule on 2 rings, after as many members were replaced as the network has
(`go test ./internal/core/placement -v -run CompareDomainCounts -domain-members 40000`).

| Equal domains | Members | All present | 8% evicted | Fullest member, to the mean |
| --- | --- | --- | --- | --- |
| 100 | 40,000 | 0 | 0 | 1.11 |
| 10 | 40,000 | 0 | 0.0013% | 1.08 |
| 5 | 4,000 | 0 | 1.9% | 1.19 |
| 4 | 4,000 | 0.18% | 13% | 2.2 |

No group had more than 4 members of one domain.
