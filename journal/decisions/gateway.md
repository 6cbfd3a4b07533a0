# Gateway, client and the archivist's commands

All figures are from one 32-core AMD EPYC machine that ran other work at load averages of 40 to 160. They are noisy, so
comparisons are alternating runs and every run is listed. Clusters are `fenwick devnet up --nodes 12` on one disk.

## The read path

A 4 KiB read is the hottest request. Measured with `wrk -t2 -c32` against the gateway on an in-memory node with
`GOMAXPROCS=2`, in server CPU per request:

| Variant | Writes per request | CPU per request (µs) | Requests/s |
| --- | --- | --- | --- |
| Bare `net/http` handler with two headers | 2 | 37.3, 40.6 | 49,000, 36,000 |
| Gateway: access check, budget, histogram, nine headers | 2 | 44.7, 45.3, 47.0 | 35,000, 37,000, 34,000 |
| Gateway, header and body in one write (kept) | 1 | 37.1, 38.3, 37.2 | 47,000, 43,000, 44,000 |

`net/http` has a fixed write buffer of 4 KiB, so a 4 KiB record with its header takes two system calls. `coalesce.go`
gathers them, which saves 18%. The route also skips the `ServeMux`, shares constant header values, and uses
`http.ServeContent` only for conditional and range requests; those were not measured separately.

## Bounds on uploads

A limit on the number of uploads is either too low for 1 KiB records or too high for 4 MiB ones, so the budget is in bytes,
with a minimum charge. A request past it gets 429 at once instead of joining a queue. One read deadline would have to
allow for 4 MiB on a slow link, and a stalled client would hold its budget as long; the deadline therefore moves with the
bytes received. Before a refusal the gateway discards a moderate body, because a client that sends first and reads later
would otherwise see a connection reset instead of the 413 or 429.

## Who may write

A token that loopback clients need not send would be void behind a reverse proxy, so a configured token is always
required ([more on proxies](public-gateway.md#a-default-nginx)). Cross-origin writes are left to `http.CrossOriginProtection`. It cannot see DNS rebinding, in which the request
is same-origin, hence the `Host` check. In Chromium against a real node: a cross-site `fetch` stored nothing, a cross-site
form post to `/v1/leave` and a rebound host name got 403, stored HTML and SVG had the origin `null` and ran no script, and
the dashboard could not load a stored `.js` file.

## What a rerun skips

| Option | Result |
| --- | --- |
| `HEAD` each record | Wrong: a failed write can leave a readable record with fewer than 5 copies. |
| A local state file | Not built: it shows what was saved once, not what is saved now. |
| Check every record, upload those with fewer than 5 proofs | Right, but an absent record is looked for on its whole group and the members around it. 10,000 new files of 2 KiB: 2.3, 2.6, 2.6 s. |
| Check large records and 16 small ones per batch; the rest only if one is saved (kept) | 1.5, 1.3, 1.5 s. |
| No check (`--force`) | 1.2, 1.8, 1.3 s. |

With 32, 128 and 512 concurrent uploads the same job took 3.3, about 1.4, and 1.3 s. By calculation, 128 chunks of 256 KiB
at once on a 10 Mbit/s link would each fall below the gateway's minimum rate, so large records take several of the 256 slots.

With 3 adjacent nodes paused, `put` of 2,000 files first took 156 s to give up, because failures were counted only when
a batch ended. Counting them as they occur made it 38 s.

## boxo

Linking boxo's importer and reader into a program with the gateway and libp2p's host left its private resident memory
within the noise (2.4 to 2.6 MiB without, 2.5 to 2.7 with) and added 1.5 MiB of file pages, which all nodes on a machine
share. Its `gateway` package was not tried: it serves stored HTML as HTML, and only paths, ranges and an index were needed.
The index is written without `html/template`, whose use of reflection stops the linker from dropping unused methods.

CIDs equal those of Kubo 0.40.1 for an empty file, the one-chunk and 174-chunk boundaries, symbolic links, hidden entries,
both sides of the sharding threshold, Go's source tree, and files of 400 MiB and 10 GiB.

Three behaviours of boxo needed guards. A cancelled listing of a sharded directory returns part of it without an error.
The file reader does not compare the bytes with the declared size. It also follows any number of empty blocks, so
readers have an allowance of 32 MiB beyond the bytes that they return. 678,000 fuzz cases of UnixFS metadata found no panic.

## Timings

Three runs, each on a new cluster, in the order of the rows. The tree is Go 1.26's `src`: 11,478 files, 122 MiB.

| Command | Input | Time (s) | Peak resident memory (MiB) |
| --- | --- | --- | --- |
| `put`, `get`, `check`, `import`, `export` | One small file | 0.01 to 0.04 | 21 |
| `put` | Tree | 1.6, 2.2, 2.4 | 101 |
| `put` again | Tree | 1.0, 1.5, 2.3 (13.9 in an earlier run at load 100) | 67 |
| `check` | Tree | 1.0, 4.2, 12.3 | 27 |
| `import` | 400 MiB, random | 2.2, 2.8, 3.7 | 120 |
| `import` again | 400 MiB | 1.3, 2.3, 2.1 | 103 |
| `export` | 400 MiB | 1.5, 1.5, 1.9 | 38 |
| `curl /ipfs/CID` | 400 MiB | 1.2, 1.4, 1.8 | |
| `import` | Tree, whose small files `put` had saved | 4.5, 8.0, 10.2 | 82 |
| `export` | Tree | 3.4, 4.2, 6.3 | 49 |
| `import`, `export -o -` (one run) | 10 GiB of zeros | 58, 16 | 61, 29 |
| `import`, `export`, index page (one run) | 100,000 files in one directory | 23, 22, 1.1 | 193, 99 |

The largest gap is in everything that checks saved records: it could be slower than uploading them again, although it
used 40% of the nodes' CPU time. The node reads each record to verify the proofs. Those reads count as foreground
traffic, so the governor slows the very proofs that the check waits for. With `background.unthrottled` a `check` of the
tree takes 0.4 to 0.5 s. Keeping the check's own network reads out of the governor's samples gave, in alternating runs:

| | `check` (s) | `put` again (s) |
| --- | --- | --- |
| Check reads steer the governor | 5.2, 7.5, 8.5, 1.1 | 8.4, 13.8, 4.5, 1.6 |
| They do not | 2.9, 3.4, 1.5, 1.0 | 2.1, 2.7, 0.7, 0.6 |

That change is `ReadForCheck` in package `replication`. The first table was measured before it.

## Sizes and interfaces

`fenwick bench read` and `upload` with `--duration 3s --no-scenarios`, and `--max-bytes 512MiB` for the large uploads. 12 nodes, one run each on a shared machine, in records per second.
The CLI uses one entry node for `put` and `restore`, and one process per record for `get`. `restore` is the median of 3 runs that write 20,000, 20,000, 1,000 and 64 files to one directory.

| | 1 KiB | 4 KiB | 256 KiB | 4 MiB |
| --- | --- | --- | --- | --- |
| Read, HTTP | 140,000 | 147,000 | 26,200 | 1,110 |
| Read, Go client | 71,600 | 71,600 | 12,700 | 868 |
| Read, `fenwick get` | 855 | 915 | 831 | 251 |
| Read, `fenwick restore` | 5,800 | 5,600 | 2,800 | 323 |
| Upload, HTTP | 24,600 | 22,400 | 578 | 31 |
| Upload, Go client | 23,500 | 18,400 | 538 | 38 |
| Upload, `fenwick put` | 15,400 | 13,100 | 482 | 32 |

The worst gap was `get`: a process takes 24 ms of CPU, about two thirds of it in the start of the runtime and in package initializers, of which none takes over 1.1 ms.
One binary cannot avoid that, and there was no other way to read back the files of a `put`. So `restore` reads a whole manifest in one process. What limits it was not profiled.

The Go client takes 165 µs of CPU per small read, against 46 µs for the generator's connection pool; most of it is `http.Transport`, which stays for its proxy and HTTP/2 support.
Large uploads wait for the disk, whose measured bandwidth varied between 1.1 and 1.8 GB/s: the disk fraction at 4 MiB was 0.50 in this run and 1.03 in the next.
