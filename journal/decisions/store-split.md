# Splitting the store into packages

At 216cdb68, `storage/store` had 7,634 lines outside its tests. `Store` had 68 fields and a segment 44, and any function could write any of them.

## Result

| Package | Job | Lines | Fields of its main type |
| --- | --- | --- | --- |
| `disk` | Modifications, the sticky failure, temporary files | 338 | 11 |
| `segment` | Format, writer, parser and open files | 1,106 | 6 |
| `index` | Keys to locations | 252 | 4 |
| `catalog` | Segments, live bytes, tombstone log, stamps, epochs, mirror and ends | 2,140 | 23, and 33 for each segment |
| `recovery` | Loading, reloading, verification, salvage and the footer cache | 972 | 14 |
| `compaction` | Removals, reclaimer, planner and rewriter | 2,248 | 31, and 9 for each segment |
| `store` | Lanes, reads and assembly | 1,558 | 22 |

Each imports only those above it. The split added 980 lines: imports, comments, constructors and accessors.

Moving files was not enough, because lanes, loaders, the reclaimer and the rewriter all wrote a segment's fields. Those are now private to `catalog`.
Others read them through 22 accessors, and report a step after its I/O (`lifecycle.go`, `install.go`, `findings.go`). A loader fills a `Findings`, which the catalog adopts at once.
The log's mutex is private too, so every order that depends on it is in one package.

## What is still coupled

- **Four packages share `Catalog.Mutex`.** A removal updates the index, a segment and the plan of a compaction in one critical section, and `GetStats` needs all three at one instant.
- **Some calls go upwards, as functions:** the batch reader, the wait for uploads, the seal of a lane, and the two callbacks of `InstallOutput`.
- **Most tests stay in `store`,** because they crash and reopen a whole store. About 30 constants and 9 methods are exported only for them.

## Rejected

| Option | Why |
| --- | --- |
| A mutex for each package | It changes which states are visible together, so equal traces would no longer show that the change is safe. Only the list of failed unlinks got its own. |
| Five packages, without `disk` | All but `index` need the sticky failure, which is no part of the format. |
| Torn writes in `recovery` | The test for one is a property of the entry format, and needs the parser's buffer. |
| A package for the reads | `Store` would only forward them. |
| Embedding the three components in `Store` | Its callers would see their internal methods. It embeds an interface of each, with 23 methods in all. |
| The compactor's state of each segment in a map by ID | Built and measured: `GetStats` went from 3.6 to 16 µs, and `Remove` from 119 to 168 ns a key. It is now one opaque field of the segment. |

## Checks

Medians of 7 alternating runs on 3 cores of a busy machine, with ext4 in memory. Most single runs vary by 20% or more, so only the last row is a clear difference.
The last three rows are 5 runs of a temporary benchmark: 200,000 records of 100 bytes on `memfs`, with `segment_bytes` of 16 KiB.

| Benchmark | 216cdb68 | After |
| --- | --- | --- |
| `PutClient`, 4 KiB | 24.0 µs | 24.4 µs |
| `PutClient`, 4 MiB | 8.4 ms | 6.4 ms |
| `PutBulk` | 1.49 ms | 1.48 ms |
| `Read/Get` | 3.45 µs | 3.42 µs |
| `Read/Batch` | 4.03 ms | 4.18 ms |
| `Read/Proof` | 14.1 ms | 12.6 ms |
| `IndexInsert` | 643 ns | 646 ns |
| `Open` | 67 ms | 67 ms |
| `Remove`, a key | 152 ns | 164 ns |
| `GetStats` | 4.1 µs | 5.5 µs |

- The 101 mutations that edit or test the store are detected.
- `TestModel` passes 1,000 seeds, and 250 with dropped footers. The packages pass with `-race -short`.
- Four tests wrote private fields. Two now open the store on a filesystem without holes, one logs a catalog entry itself, and one fills the log with catalog entries instead of stamps.
- The simulator's seeds 1 to 40 have these trace hashes, both at 216cdb68 and with only the split on top:

```
02435a679f235c0b a5c751ba6b982a81 4811cc4cb9eeb836 b14e88c92fd39a1f dea09c13008fe5d2 7be2d9955a8faed7 d7fb757fe28648e5 c060166f98c7e04c
e5497a1fdf185404 0c545ce006d03a3f dcdd14e49c4b56bd 2001953939e18214 189e4dac7aef6ccf c94a4d05c9ee77e9 1213024f8a1684e3 6348f98021e35588
288f8ce0bfec061d 728fa731e802032e fc6000233bab2e5e f134fb00a3b8509d 084323cb223a4d3b 704bd97d67a468f2 53568cf14cc23054 3939f7c78c27fee4
0c0e1b0261556567 d22173aaa37408bd 07e66c8630c7fa55 5897f71e60c9cc4a 3d5bbb7ccc6dac38 36f8c0dae67c81b9 13e2328c31d09ebe 8cf46003ed2e1666
07efe459a4aa35d0 7225ccd852f841dc b27e51c9c2c865fa cfc01d596883fefe fb75ba98ea317c7c 6a57134d5e2704f7 0764068293c14a7a 820793b07ed291ba
```
