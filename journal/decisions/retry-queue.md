# One retry queue for the commands and the Go client (K176)

**Problem.** A real network always has a few groups with 3 silent members. With 0.9% of the keys unwritable, an import of 1 GB at 216cdb68 failed in 3 of 4 runs, `receipt create` in 5 of 7, and `check` in all 4. Three loops retried in their own ways: `send` 6 times, `GetReceipt` until a request brought nothing, and the check without a delay. One blocked record also held its window, and a command ran only 2.

## The design

- **`client.retryQueue` has every record whose group has failed it.** It is generic over the request: single and batched writes and reads, checks and receipts. Each `Start` method returns after the first attempt, and the blocking methods wait on top of those.
- **A failure of a whole request stays in `send`, and blocks its caller.** No other request would pass an unreachable or busy gateway, so that is the right backpressure. Both use `isRetryExhausted`: the count of `--retries` and 1.5 departure timeouts, which the gateway states in a header.
- **Records that await the same members share one probe.** They take turns as that probe. Any other result releases all, merged into batches again, and each gets a last attempt of its own at its deadline. A gateway of 216cdb68 names no members, so there every record is retried, every 0.5 to 3 s.
- **Only a gateway that has answered gets the long wait,** so a mistyped URL fails in 2 s. After one such wait has timed out, it counts as unknown again, or each fallback would add 15 minutes.
- **A window admits the next once its requests have started.** Its results wait for their turn in the output, and a record's bytes are freed at its own result. Both count towards 192 MiB, which is acquired in input order, so it cannot deadlock.
- **The gateway fails a stalled group's records at once if another record of the batch has succeeded.** A request with only blocked records still gets the node's retries, and so ends as soon as the members return.
- **An upload that 3 times the slots have overtaken passes its slots on.** A timer would fire on a slow link too, where the slots are needed.

## Options not taken

| Option | Why not |
| --- | --- |
| More attempts in `send` | The record keeps its slots and its window. |
| A goroutine that retries each record | A blocked chunk is uploaded again every 6 s for 15 minutes, and 200 blocked checks become 200 requests against a limit of 16. |
| Printing results out of order | A manifest would differ from run to run. |
| Spilling the waiting results to disk | It would lift the limit of about 80,000 receipts per stall, which is 130 a second in one of 10 minutes. Not built. |
| Leaving the Go client's default at no retries | 168 of 20,000 `Put` calls failed with it. Only the calls about records have changed. |
| Retrying every failed receipt | A missing record would take 15 minutes to fail. A record without any signature is read once, which tells 404 and 451 from a stall. |

## What each change gained

The first pass of `put --retries 0` on 30 nodes, 3 of them paused, with 3 cores. One run each, unless two are given.

| Input | Nodes | Client | Seconds |
| --- | --- | --- | --- |
| 4,000 files of 4 kB, 2% blocked | 216cdb68 | 216cdb68 | 34.3 |
| | 216cdb68 | New | 17.9 |
| | New: a batch returns early | New | 0.7 |
| 1,600 files of 256 KiB, 2% blocked | New | 216cdb68 | 40.9 |
| | New | New windows, without overdue slots | 11.0 |
| | New | New | 11.7 |
| The same, 6% blocked | New | Without overdue slots; with them | 13.0 and 13.8; 12.6 and 10.4 |
| 30,000 files of 4 kB, 0.25% blocked | 216cdb68 | Without overdue slots; with them | 24.1; 18.2 |

Overdue slots gain less than expected, because these runs lack processors and not slots. They stay for the last row: a batch that goes through forwarders, as above 200 members, also waits for its blocked records.

## Results

`bench paused-deposit --large-size 500MB` was valid in 2 runs of each workload, with excesses from -10.6 to 1.5 s. `docs/benchmarks.md` has the second. With the binary of 216cdb68 it is void, because `check` fails.

- With 3 members paused for 25 s, `put`, `check` and `receipt create` of 3,000 files took 25 to 27 s: on 1 ring, on 210 nodes, and on nodes of 216cdb68.
- With 3 members killed and a departure timeout of 20 s, they took 23 to 24 s.
- All six commands outlasted a gateway that was killed for 10 s.
- An endless stream into a network with every group stalled stopped at 194 MiB of input and 250 MiB of resident memory.

Without pauses, on the same 12 nodes and 3 cores, in median seconds. The first two columns have 3 alternating runs, and the last two have 7.

| Command | Client of 216cdb68 | New | The commit before the queue | The queue's commit |
| --- | --- | --- | --- | --- |
| `import`, 30,000 files | 1.80 | 1.95 | 2.15 | 2.12 |
| `export` | 1.50 | 1.70 | 1.82 | 1.96 |
| `check` | 1.92 | 1.99 | 1.97 | 1.97 |
| `put --force` | 2.17 | 2.15 | 2.08 | 2.30 |
| `restore` | 1.72 | 1.62 | 1.86 | 1.81 |
| `receipt create` | 9.98 | 9.41 | | |
| `import`, 400 MiB | 4.47 | 4.22 | | |
| `export`, `check` and `receipt create` of that | 0.95, 1.46, 1.06 | 0.95, 1.36, 1.02 | | |

In the last two columns the ranges overlap, and the client's CPU time is equal within 4%. The [review](#review) measured the first two again.

## Wrong guesses

- The first rule took every transport error for an outage. A listener that failed to prove the node's token was then retried for 15 minutes, as a wrong certificate would have been. It now lists socket errors, timeouts and truncated responses.
- A slow stream can deliver its first window after the gateway has gone down, so that the gateway had never answered. A command now contacts it at its start.
- A write that the flow controller refused for a stalled group named no members, so its records shared no probe.

## Review

A model that did not write the code read it, and used it on real processes with the real `hour`, on 3 cores of a busy machine.

### Found and fixed

| Fault | Evidence | Fix |
| --- | --- | --- |
| **After a stall, an import on a slow uplink failed.** Retries had 16 MiB in transfer beside the 16 MiB of first attempts, so all missed the gateway's minimum rate. | 64 MiB at 10 Mbit/s take 54 s. With 5 of 12 members paused for 40 s, the command sent 208 MiB, and failed with 408 after 175 s. | Retries share the uploader's slots, and take at most half. It then sent 87 MiB, and ended after 73 s. Fewer slots for retries would only have moved the limit, and slowed the end of a stall on fast links. |
| **A restart behind a port forwarder failed a command.** Such a forwarder closes each new connection, which `net/http` sometimes reports in an error of its own. Any one failure that showed no outage ended a wait. | 1 of 13 commands failed after 2.6 s of an outage of 30 s. | That error is an outage, and other failures count only in a row. |
| **One stalled file could stop an export.** With no free slot, a directory wrote its next entry itself. | 31 of 47 other files were read, in a test. | The directory goes on once any slot is free. An export of 400 files of 400 kB takes 0.40 s, against 0.41 s. |
| A check with unreadable records took the gateway's link for itself, for 30 s at a time. | With 8 of 12 paused for good and `--retry-timeout 20s`, it had not ended when it was killed after 150 s. In a test, a healthy key waited 59 s. | It shares the link if silent members used up its time. That run still takes 154 s. |
| A gateway that stayed busy failed an upload after 60 minutes, because each fallback waited again. | A test | 15 minutes |
| `restore` from a closed port took 17 s, as at 216cdb68. | | It stops at the first dial whose retries end. |

### What held

Each scenario ran 15 commands at once: `put`, also with `--receipt`; `import` of small files, a large one, stdin and `--into`; `rm`, `diff`, `ls`, `receipt create`, `check` of a manifest and a CID, `export`, also `--car`, and `restore`.
After exit status 0, a search of the nodes' files found each file's chunks on at least 5. Manifests and verdicts were complete and in order, downloads equal, and receipts valid.

| Scenario | Outage ends after | Last command ends after |
| --- | --- | --- |
| 1 ring, nginx, 8 of 12 paused, and the gateway killed for 8 s | 25 s | 30 s |
| The same with 32 rings and nodes of 216cdb68, without nginx | 25 s | 31 s |
| 210 nodes, 36 paused, the gateway killed for 5 s, and 1,000 concurrent calls of the Go client | 40 s | 47 s |
| The gateway paused | 63 s | 66 s |
| 3 orderly restarts behind nginx | 16 s | 19 s |
| 3 restarts with the node's own token, and also `import --car` | 25 s | 28 s |
| All notaries paused | 25 s | 26 s |
| 1 ring, 3 of 14 killed for good, so that the network must evict them | 600 s and the takeover | 633 s |

- SIGINT ended each waiting command within 0.2 s. A read of an idle stdin delays that, as at 216cdb68.
- Full groups and an exhausted quota failed within 4 s. Retries used none of a quota.
- `bench paused-deposit` with its default of 1 GB was valid, with excesses from -16.3 to -0.5 s. The other scenarios shared its cores, and it preceded the fixes.
  After them, its large workload with 300 MB was valid, with an excess of at most 2.6 s. A run before that was void with 507, because other clusters had filled its filesystem.
- For 30,000 files of 4 kB, in medians of 9 alternating runs against the client of 216cdb68, `export` takes 1.90 s against 1.86 s, and `import --force` 2.72 s against 2.62 s. The import's 0.16 s of further user time is mostly the search for private keys, which has 7% of its profile. An export of 3,000 directories takes 0.82 s against 0.75 s, probably for [their sync](../bugs/k163-unsynced-output-names.md).

## Limits

- An export pauses while 32 large files or directories wait, because each holds its read-ahead and descriptors. A read stalls only if all of its holders are silent.
- The 5 retries of `--retries` outlast a short `--retry-timeout`, because an attempt on a stalled group takes 5 to 30 s. With 20 s, the other commands failed after 31 to 110 s.
- `get` has only its counted retries: it has no other record to go on with, and no progress to lose.
- A gateway of 216cdb68 does not report holders that it knows to be down, so `check` can still say `low` there without waiting.
- The memory of a waiting result is an estimate for each kind, and only that of records was measured.
