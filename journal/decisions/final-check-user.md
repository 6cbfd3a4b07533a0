# The manual, the installation and users' files, checked as a user

All runs are of b43605b3, once each unless stated, on 2 cores that other work shared.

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
