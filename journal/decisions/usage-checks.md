# Using the product from its docs alone

These were parts of the [promise checks](promise-checks.md).

## First check

From a fresh clone of e762fc8, on a devnet of 12 nodes and a busy machine. "Test" means that the line rests on that test and was not repeated by hand.

| Requirement | Shown by |
| --- | --- |
| The demo in under a minute on 2 cores | 13.5 s under `taskset -c 0,1` |
| All tests pass, and CI calls them | `.ci/run` calls the README's command. It was not run as part of this check. |
| Real files, 12 to 18 nodes, exact placement and logs | `TestGrowthMovesEveryFileToItsNearestNodes` |
| 2 down, 3 down, 5 provers | `TestGroupToleratesTwoFailuresButNotThree`, and the two tests above |
| Tampered logs name the entry and the reason | `TestVerifyTamperedLog`; observed for one altered byte, in both verifiers |
| Bad input | `TestBadInputIsRefusedAndLosesNothing`. Observed: oversized upload, wrong hash, malformed key, CID and JSON, bad sizes and addresses, swapped files, a directory in use; MD5, binary and empty manifests |
| Docs, journal entries, `baseline` tag, `bench reclaim` | Present; the benchmark was not rerun here |
| Volunteer: three commands, one commented file | Active 4 s after the start, with a byte order mark and CRLF in `config.toml` |
| systemd unit | `systemd-analyze verify` objects only to the uninstalled binary. It was never run under systemd. |
| `go install` and the release archive run the demo elsewhere | Both observed. `.ci/run` cross-compiles; the arm64 and macOS binaries were not run. |
| NAT; an unreachable node says so | Tests in `test/nat`. NAT-PMP does not work on Linux. |
| Quota, upload limit, `leave` | `full-quota`; 117 MiB left in 0.7 s with progress and an empty store. Only the limit's configuration was tried. |
| `status` and the dashboard say why pruning is blocked | With 2 members paused, both named them. The page was viewed in Chromium, with every required part. |
| Metrics | `promtool check metrics` 2.42 passes |
| Archivist: `put`, rerun, `sha256sum -c` | 420 files, with an empty one, 4 MiB, and a newline and a backslash in names: 0.5 s, and 0.2 s again. A larger file points to `import`. The progress bar was not viewed. |
| `check` | Plain, `--tag`, a bag, UTF-16, and upper case with a byte order mark and CRLF |
| `import`, `export` | 202 MiB in 3.2 s with 115 MiB of memory, and back in 1.5 s with 44 MiB. The CID equals that of Kubo 0.40.1. |
| Gateway | Range, ETag, caching, `Repr-Digest`, OpenAPI and `?format=raw` with curl; an identical copy with rclone |
| Scripts, other sites, tokens | HTML is served as sandboxed text; a foreign `Origin` or `Host` is refused; `TestStoredScriptDoesNotRunInBrowser`, `TestAccessPolicy` |
| Auditor | 12 logs fetched, 708 deletions verified with their digests by both verifiers, and `show --key` |

Found on the way:

- `--upload-limit 40Mb` meant 40 MB, and `5` meant 5 bytes a second. Both are refused since f536238.
- The Python verifier called an unrelated directory valid. It now refuses it, as the product does.
- `prune-log verify` ignores `$FENWICK_GATEWAY`, and the docs now say so.

## Second check

From a fresh clone: the demo passed in 11.8 s on 2 cores, and `go install`, `devnet up`, `status`, `put`, `get` and `down` worked as the README says. `go test ./...` passed on a1d55b5, on 4 cores.

| Input to `restore` | Result |
| --- | --- |
| 306 files, with an empty one, 4 MiB, and a newline, a backslash and a trailing space in names | Identical tree in 66 ms; a rerun writes nothing |
| CRLF with a byte order mark, UTF-16, upper case on stdin | Identical tree |
| `--tag`, a bag, a bare key, a repeated entry | Restored |
| `..`, or a symbolic link out of the output directory | Refused; nothing was written outside |
| An absolute path | Written below the output directory, as documented |
| An existing file, directory, pipe or dangling link | Reported and kept |
| A missing record; an MD5, binary or empty manifest; a bad line | The message names the cause, and the exit status is 1. Entries before a bad line are restored. |
| A name that starts with a space | **Written without the space**, so `sha256sum -c` failed. Fixed in 73f4ba4. |

## With rings and the health verdict

The founder's, volunteer's, archivist's and auditor's procedures were followed on 8 to 11 processes, with 32 rings and unscaled timers. Systemd, rclone and NAT were not tried.

| Found | Result |
| --- | --- |
| After a leave, a node showed 1 to 4 live copies for 55% of its keys. A departure merges cells, and a member that lacked any part of a cell counted as lacking all of it. | Copies are counted per key. |
| A replaced disk showed "0 B in 65 deletions". | The procedure now restores `prune-totals`. |
| A node that lost both its log and `prune-totals` passed a first `fetch --all`, although the docs said that auditors are told. | The docs state the limit. |
| A joining node that is too small for its certificate was told that it is copying. `admit` asked a founder for a gateway. | Both hints are gone. |
| With every uplink saturated at 2.5 MB/s, 8 nodes saved 166 and 172 records of 200 kB in 30 s, against 470 with edc7aa7. | With 9 s before a relay counts as late or is hedged, one run saved 352. A longer wait before gathering parts, my first guess, gained nothing. |

## Deposits and fleet operation, from the docs alone

A model that had written none of the code did each job on real processes on loopback, from the README, docs/ and `--help`, and read code only after a failure.
It had 4 cores, which the nodes and other work shared, and ext4 in memory. Each time is one run, and good only for comparing jobs.

### Depositor, citizen and gateway operator

There were 9 nodes, one killed and one paused throughout. The times are in seconds.

| Job | 10,000 files of 2 KB | 3,000 directories of one file | 8,000 files in one directory | One file of 120 MiB |
| --- | --- | --- | --- | --- |
| `import` | 0.83 | 0.35 | 0.39 | 1.07 |
| A plain rerun; with `--force` | 0.38; 0.60 | 0.26; 0.30 | 0.27; 0.37 | 0.34; 0.90 |
| `--parent`, nothing changed | 0.20 | 0.46 | 0.26 | 0.18 |
| The same with `--receipt` | 3.9 | 3.0 | 3.5 | 0.44 |
| `receipt verify --file` | 1.9 | 1.0 | 1.2 | 0.25 |
| `ls -R` | 0.09 | 0.31 | 0.12 | 0.03 |
| `export` | 1.3 | 0.76 | 0.73 | 0.40 |
| `check` | 1.4 | 0.63 | 0.53 | 0.60 |
| `export --car`, before and after its fix | 0.71, 0.69 | 2.6, 0.24 | 1.4, 0.67 | 0.69, 0.71 |
| `import --car` of saved blocks | 0.95 | 0.26 | 0.25 | 0.30 |

| Job | Result |
| --- | --- |
| Receipts of 24 awkward files (control characters, Latin-1, 255 bytes, 200 levels, empty) | `put` 0.64 s, `import` 0.33 s. The CID equals Kubo's. |
| Altered receipts and files | Refused: another size, time or root, 4 signers, a repeated one, a dropped block, truncation, a changed file or tree. Accepted: indentation, CRLF, a byte order mark, UTF-16. |
| A nightly import with 1% changed, a rename and two changes of type | 0.33 s and 105 records, with the CID of a full import |
| `export` and `restore` after three SIGKILLs | Identical trees, and no temporary file. A large file continued at 56 of 120 MiB. |
| Kubo's CAR files: CIDv0, no raw leaves, trickle, rabin, buzhash, chunks of 1,000 bytes and 1 MiB, inline blocks, modes, small shards, dag-cbor | Imported and exported. Both the command and the gateway return Kubo's bytes, except that they omit inline blocks. BLAKE2 is refused clearly. Kubo imports all four trees above. |
| Batches from Python | 256 writes in 24 ms, 100 reads in 4 ms, and a clear refusal past each limit |
| The page in Chromium at 375 px, behind nginx with a path prefix | 0.2 s for a small file, with its receipt. Stop and Continue, a wrong code, a quota, a withheld file and a lookup on another gateway work. 100 MB took 4.8 s without nginx. |
| Tokens, the access log and its rotation, nginx with default settings | As documented. A check of 230 blocks without a token takes 19 s, by its rate limit. |
| The denylist, with a byte order mark, CRLF and upper case | 451 or `withheld` on every route of records, batches, checks, receipts and trees. A CAR stream breaks off. An edit applied in 0.4 s. |

A wrong guess: the page seemed to need 16 s for 100 MB. That was under Playwright; a bare DevTools connection gave the 4.8 s.

### Network operator

`fenwick-check record` sent 30 writes and 100 reads per second to 14 founders in 7 domains, for 5 minutes of the jobs below. After the checker's two fixes, `verify` found no violation of P1 to P5 or P7 in
9,911 saved writes, 29,814 reads and 24,379 deletions. Neither did it in a second run, with two registrars and a revocation.

| Job | Result |
| --- | --- |
| A rolling upgrade to the build of `TestRollingUpgradeUnderLoad` | Each node was ready 0.3 to 0.4 s after its restart. `network upgrade` refused with 14, 7 and 1 old nodes. |
| An old binary after the level was raised | It names the cause, is evicted within 30 s at an hour of 2 minutes, and is ready 1 s after its upgrade. |
| `invite` and `join` | 0.1 to 0.2 s each. A reused, expired, truncated or mistyped code, and an exhausted delegation, each get their own message. |
| The registrar killed before 6 joins, and twice at a write of its files | Where the reply was lost, the same directory got its certificate and another was refused. No code admitted two nodes. |
| Two registrars at once; `revoke --admitted-by --except` | Both admitted. Only the unlisted node was revoked. |
| The loss of a domain with 4 of 20 members | `network status` had predicted 4 copies for 1% of the keys, and that happened: 4 uploads failed until the eviction. The rule was broken because about 20 admitted nodes had never started, which the docs did not mention. |
| 3 domains | `devnet up`, `invite` and `network status` warn. |
| An allowance of 2 MB, and a SIGKILL | Exactly 2 MB were accepted, and none after the restart. |

### Faults

| Fault | Cause | Fix |
| --- | --- | --- |
| The checker reported 20,709 violations of P1 and P5 after the first `join`. | It verified a ring assignment with the authority's key. The product and the Python verifier were right. | The issuer's key |
| It reported a violation of P2 for a restart. | The restart fitted between two polls. | Without a fault timeline, a refused connection counts as a sample. |
| The page gave a `put` receipt of 24 files the verdict of the first. | It took the first key. | It says that the receipt lists several files. |
| One withheld or missing entry kept `export` and `ls` from all later ones, on every rerun. | Any error ended the walk. | They report it, continue and fail. |
| At a quota, `put` printed no line and "0 records uploaded", though 20 were saved and charged. | The first refusal cancelled the requests in progress. | It only stops new ones. |
| `receipt verify --file DIR` refused a directory that had the receipt in it. | The receipt counted as content. | It is left out, as a deposit leaves out its own output. |
| `export --car` took a round trip for each block of small directories. | Only raw blocks were read ahead. | Up to 256 others are, each with its first 4 children. For a sharded directory that gave 1.2 s, and 0.67 s once files and shards shared a run. |
| `check` and `export` refused the page's link, which the docs seemed to allow. | They took only its CID. | They take either. |
| A killed `export --car` left 100 MB that no rerun removed. | It did not use `outputfile.Directory`. | It does, and so do receipts. |
| `POST /v1/batch?receipt=true` gave 200 without a receipt; `--receipt -` created a file named `-`; `--parent` refused a byte order mark. | | 400; an error; accepted |

Left as they are, because each gives a right answer:

- The gateway's CAR stream reads no directory ahead.
- `receipt create` for a record that was never saved retries for about 20 s, and then says "close group unavailable", with each holder's reason.
- `receipt verify --file` cannot match a tree from another chunker, because it compares CIDs. The docs now say so.
- `import` names a refused block by its CID, and not by its file.
