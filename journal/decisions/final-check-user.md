# The manual, the installation and users' files, checked as a user

The first pass is of b43605b3, on 2 cores that other work shared. The [second](#the-second-pass-at-f9a6f465) is of the final code. Each check ran once unless stated.

## The cut of the manual

The README and 32 pages had 34,610 words, and several pages described one subject. 59fa3395 has 23 pages and 28,048 words.
Shortening every sentence was rejected, because the text was already too dense. The cut removed what `--help`, `openapi.yaml` and the comments of `config.toml` say, and thresholds that the code and this journal have.
The promises' conditions and `prune-log.md` did not change. `test/docs` checks every relative link.

| Earlier pages | Now in |
| --- | --- |
| `pruning`, `large-records`, `bulk-transfer` | `timing` |
| `devnet`, `simulator`, the use of the checker | `testing` |
| `allowances`, `failure-domains`, `upgrades`, `rings` | `authority`, `operating` and `architecture` |
| `disk-checks` | `health` and `storage` |
| Revocations and recovery in `authority` | `recovery` |

## The commands of a6acd1e's documentation

| Check | Result |
| --- | --- |
| The 519 flags of all its commands | All still exist. |
| 55 steps: devnets, the archive commands, curl, rclone, prune logs with both verifiers, a network founded by hand with a join, a leave and a revocation, `sim`, `bench load`, `peak` and `preload` through a gateway, `fenwick-check record` and `verify` | All succeeded. |
| `bench prune`, `read` and `upload` at small sizes | Valid |
| `fenwick-check run --seed 7` | P1 to P7 held. |
| `bench churn --check` with 30 nodes, then `fenwick-check verify` | P1 to P7 held. The run was **void**, with a read p99 of 272 ms. |
| The 2-core command of `bench reclaim` | **Void** in 4 of 4 runs, with a read p99 of 256 to 660 ms. |

Three of those `reclaim` runs alternated with a6acd1e, at a load average of 220 to 800 on 32 cores. a6acd1e was void in 2 of 3, with a read p99 of 208, 485 and 43 ms, and took 8.8, 10.6 and 68.8 s against 15.1, 15.4 and 14.9. That load permits no comparison.

Not run: the systemd commands, the Go client's example, `bench return`, `home`, `starvation` and `churn --emulated`, the soak, the comparison with Garage, and the `go test` commands, whose new paths the changelog gives.

The changelog had two entries twice, and three fixes that repeated an upgrade step. It lacked the steps for the authority's binary and for `admit --capacity` with a known key. Three steps for earlier releases no longer worked: `revoke` without `--accept-loss`, twice, and a `first-start` file written by hand.

## Installation

`scripts/release` built 4 archives with correct checksums. The demo passed in 6.9 s from the unpacked linux/amd64 archive, and in 6.9 s after `go install` in a fresh clone, both outside the checkout.
The archive lacked `journal/`, to which the manual links. It now has it.

## Users' files

Each sample was written again with other line ends, encodings, white space and values.

| File | Variants | Same result | Refused | Other result |
| --- | --- | --- | --- | --- |
| Manifest, through `check`; `restore` | 12; 12 | 11; 10 | 1; 1 | 0; 1 |
| Receipts, 3 samples | 70 | 35 | 35 | 0 |
| `network.json` | 48 | 17 | 31 | 0 |
| `certificate.json` | 16 | 12 | 4 | 0 |
| `config.toml` | 29 | 13 | 16 | 0 |
| Invitation code | 10 | 9 | 1 | 0 |
| List of founders | 11 | 10 | 1 | 0 |
| Denylist | 12 | 11 | 0 | 1 |
| `admin.token` | 10 | 9 | 0 | 1 |
| `tokens.json` | 49 | 33 | 11 | 5 |

Every refusal is of a file that is empty, malformed or altered, and none crashed. The other results are intended: `restore` keeps a name's trailing space as `sha256sum` does, an empty denylist withholds nothing, an empty `admin.token` is replaced, and `tokens.json` had other values.

The denylist's sample itself showed a fault. `/ipfs/CID/annual report.pdf` was read as the path `annual` and a hint, so it **withheld nothing, without a message**. A field after a path that is no `NAME:VALUE` hint or comment now makes the line invalid, and the error says to write `%20`.
Taking the rest of the line as the path was rejected, because the format allows hints there.

## Duplicates

Among 1,612 source files, the 25 largest of 863 similar pairs have at most 18 lines in a run. They are import lists, declarations, wiring and test setup, so nothing was merged.

## The second pass, at f9a6f465

A model that wrote none of the code followed the docs, on 2 cores of a machine with a load average of 100 to 200 on 32. No record or log entry was lost, and no answer was wrong.
The later change of relay reservations, 0b66a197, is not covered.

### Upgrades

Each release's own `devnet` stored 1,800 files and a tree on 10 nodes, added 4, and evicted one. The new binary then started the other 13, as the changelog says, and added 2.

| Written by | edc7aa7 | 42cce5c | a6acd1e |
| --- | --- | --- | --- |
| Files that `check` gives as 7/7, after the upgrade and after the joins | 1,800 | 1,800 | 1,800 |
| `restore` and `export` equal the input | Yes | Yes | Yes |
| Earlier deletions, equal in the old and the new `verify` | 3,567 | 3,712 | 3,569 |
| Earlier log files whose bytes are intact at the end | 13 of 13 | 13 of 13 | 13 of 13 |
| Later deletions, all with a verified group in both verifiers | 1,759 | 1,706 | 2,608 |
| 100 missing keys while the member is evicted | 503, with `possible_loss` | The same | 404 |
| The same after `revoke --accept-loss`; for a6acd1e, after the member's return | 404 | 404 | 404 |

The 503 is a documented upgrade step. The earlier deletions are valid and unverified, and the digests of all deletions match the records.

### The commands of a6acd1e's documentation

All 528 flags of its 57 commands exist. The only changed default that the help shows is `bench peak --hour`, which the changelog now has as an upgrade step.

| Check | Result |
| --- | --- |
| The archive commands, curl, rclone, the Go client's example, devnets on one and two addresses, a network founded by hand with a join and a revocation, `leave`, `store list`, `sim` for at most 24 hours, `fenwick-check record` and `verify` | All succeeded. A leave that would have left 6 members on some rings was refused. |
| `bench load`, `peak`, `preload`, `prune` and `starvation` at small sizes | Valid |
| `fenwick-check run --seed 7` | P1 to P7 held. |
| `bench churn --check` with 30 nodes, then `fenwick-check verify` | P1 to P7 held. The run was **void**, with a p99 of 270 ms over all reads. |
| Its 2-core command of `bench reclaim`, with 7 newcomers and 32 rings | **Void** by read p99 in 4 of 4 runs |
| `prune-log verify` after `devnet restart --empty` | Fails, because the notaries have the heads of the erased log. The changelog has this change. |

Three of those `reclaim` runs alternated with a6acd1e, which was void too. The new binary took 12.4, 5.8 and 8.6 s with a read p99 of 500, 240 and 292 ms, and a6acd1e 9.5, 11.0 and 11.1 s with 489, 286 and 464. The fourth took 12.1 s with 315.

Not run: the systemd commands, `bench return`, `home` and `churn --emulated`, the control builds, the soak, the comparison with Garage, and the `go test` commands.

### Installation

`scripts/release linux/amd64` in a `file://` clone built an archive with a correct checksum, in which the 238 relative links of the manual and the changelog resolve. The demo passed in 8.0 s from that archive, and in 8.0 s after `go install` in the clone, both outside the checkout.
The present 2-core command of `bench reclaim` was valid in 3 of 3 runs: 1.04, 1.19 and 1.20 s, with a read p99 of 24, 23 and 22 ms.

### Deposits with two nodes down

Of 10 nodes, one was killed and one paused, and neither was evicted. The gateway's rows ran through nginx, with the documented configuration.

| Job | Result |
| --- | --- |
| Receipts of a file and of a tree of 3,058 blocks | Valid offline. Another file and an altered size were refused. A block takes 1.5 KB, where the guide said 1.8. |
| The page in Chromium at 375 px | A wrong code was refused. 6 MiB were deposited and downloaded intact, and the receipt verified. The link, and the receipt on another gateway, showed 5 of 7 holders. |
| A nightly import with 1% changed | `--parent` sent 32 blocks in 92 ms, against 775 for the first import, and gave the CID of a full import. `export` resumed. |
| CAR files with Kubo 0.40.1 | Equal CIDs and bytes in both directions. A truncated file was refused. |
| Tokens and the denylist | 401 without a token and after its revocation, 429 past a quota, and 451 for a listed key and path, while another gateway served that key |
| Rate limits | Checks without a token, receipts, batch reads and CAR files each got 429 with `Retry-After` past their bursts. `receipt create` and `export` then succeeded. |

### An audit

12 founders had 5 joins and a leave, while one node was killed and one paused.

| Case | `prune-log verify` and `verify_prune_log.py` |
| --- | --- |
| The two are silent, but not yet evicted | Not run: `fetch --all` exits 1 with 2 failures. |
| They are evicted | Both: 7,906 deletions verified and 679 lost, also with `--strict` and `--gateway` |
| They have returned | Both: 11,595 verified, none unverified or lost |
| A first audit after a member has removed its log; a missing network log; an altered byte | Both reject each. |

### Small faults that remain

- `fenwick leave` can return just before the node has exited, so an immediate `store list` found the directory in use.
- After an upgrade from edc7aa7, the status shows the earlier deletions as `Freed 0 B in 407 deletions`.

### The guides

Every `fenwick` flag, test name and guard function that they name exists. The rate limits stood on two pages, and are now one table. `timing.md` lacked the 5 s after which a request gets 503, and the longer wait for a member that catches up.
The changelog listed two fixes as a feature and a speed-up. `invite`, `join`, `network delegate`, `snapshot` and `upgrade --dry-run` worked as described.
