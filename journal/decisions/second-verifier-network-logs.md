# The second verifier checks network logs from the specification alone

`tools/verify_prune_log.py` ignored network logs, so only `fenwick` could reject distant provers, an outdated group or a
withheld log, and nothing showed that `docs/prune-log.md` specifies those checks fully. They were added to the script
from that page and `docs/certificates.md`, without reading the Go code. The script stays one file on the standard
library, because auditors get it from the release archive.

## Comparison with `fenwick prune-log verify --json`

Compared: the exit status and, unless a file or a head is invalid, the five counts of deletions.

| Input | Result |
| --- | --- |
| The corpus of the Go tests, 170 cases | The same verdicts on the first run |
| 600 random histories from a throwaway generator: one deletion, 1 or 2 notaries, 1, 2 or 32 rings, and times in steps of *T*/4 to hit the boundaries | No difference. 142 verified, 331 unverified and 92 contradicted groups, and 34 cases with lost deletions. |
| 30 malformed or unusual logs | 2 differences, both for a member whose `prefixes` change between entries |
| 6 fetches from each of two devnets, below | No difference |
| The fifth fetch, with one member's log removed or cut in half | Both reject it, and name the member |

Each devnet had 12 founders, 1,500 records and `--hour 30s`. Every fetched deletion was verified.

| Fetch after | 1 ring: verified, lost | 32 rings: verified, lost |
| --- | --- | --- |
| 3 joins | 2,224, 0 | 2,123, 0 |
| A leave | 2,927, 0 | 2,784, 0 |
| 2 joins and a killed notary | 4,195, 90 | 3,954, 93 |
| 2 joins, with a second notary and a member partitioned | 5,381, 199 | 5,021, 93 |
| The end of the partition | 6,822, 90 | 6,386, 93 |
| The same, into an empty directory | 6,631, 281 | 6,210, 269 |

With only the killed notary's log, both count 3,895 and 3,602 deletions as unverified, and none as contradicted.
For the 2,643 batches on 32 rings the script takes 20.5 s, and `fenwick` 0.9 s on 3 cores.

## What the page left open

- **Which entry's `prefixes` apply.** The guess was the last, which was wrong: `fenwick` uses the first. The script and the page now do too.
- **`expected.json`.** Its counts mean nothing beside a `reason`. One such case says 0 verified, where both verifiers count 10.
- **File names.** The page said "whatever its name", but `fenwick` skips a `*.netlog` that starts with a dot.
- Guessed correctly, and now stated: which entries "may count" refers to; that a period may start below 0 or end after the log; and that the last checkpoint is never stale.
- **The scope of `--strict`.** It passes unconfirmed, lost and expired deletions, even if no deletion is verified. So a present
  member that drops the files with a contradicted group causes only the notice `earlier_files`, however recent their heads are.
