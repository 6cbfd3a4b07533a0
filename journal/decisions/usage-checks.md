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
