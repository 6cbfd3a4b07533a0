# A public gateway, and the deposit page

One token without a limit or a name could not be handed to the public, and a browser could neither deposit nor check.

## A default nginx

It adds no header and connects from loopback, so a gateway without a token took its writes. With nginx 1.22.1, the one difference from a local client is HTTP/1.0, which is now refused without a token.
That costs `ab` and `curl -0`. From 1.29.7 on, nginx defaults to HTTP/1.1, so the rule is not complete.

| Other rule | Why not |
| --- | --- |
| Always require a token | It is the only complete one, but breaks every documented `curl` and `put` on loopback. |
| Require that the client's socket has the node's user | The node usually has a user of its own, so this refuses the operator too. |
| Refuse `Connection: close` | Python's `urllib` sends it. |

## Tokens

Commands write `tokens/tokens.json`, and the node writes one usage file of a fixed length for each token, before each upload and without a sync. A periodic save would let a kill reset a quota.
A request with a token costs a `stat`, so a revocation applies to the next one. Revoked tokens stay listed, because an empty list would open the gateway.

Time for a 1 KiB upload through the handler, on a node in memory, in three runs on a loaded machine:

| Variant | µs |
| --- | --- |
| No list of tokens at all | 17.0, 15.6, 15.0 |
| A `stat` of the absent list for each upload | 21.9, 21.1, 18.9 |
| Named token: `stat`, usage file and access log | 44.3, 47.5, 49.9 |

The guess that the `stat` takes 1 µs was wrong, and a hung disk could have blocked every upload in it. So while no list exists, one request looks for it every 20 ms, and `token create` waits that long. Alternating runs then gave 17.1, 14.7 and 15.8 µs, against 14.5, 17.2 and 13.7 without a list.

The access log is written before the record, so a crash leaves no record without a line. It is never rotated by size, which would let a depositor flush it.

## Denylist

It wraps the gateway's node, so a new route has it without any code. With 500,000 rules, a lookup takes 41 ns for keys, 1.1 µs for legacy double hashes and 2 to 3.6 µs for modern ones, and a load 0.4, 0.9 and 1.6 s.
Skipping an invalid line would lift a rule that an edit has damaged, and keeping only the old list would ignore a new rule. So both apply until the file is valid.

## The page

| Option | Result |
| --- | --- |
| One streamed upload, which the gateway splits | Not built: a proxy's body limit bounds the file, and an interruption loses everything. |
| The browser sends chunks of 256 KiB and builds the tree (kept) | No new route. It repeats the UnixFS encoding in JavaScript, so the browser test compares its CIDs with those of `import` at 0 bytes, 1 byte, and 1, 2 and 175 chunks. |

The page takes each key from the gateway: `crypto.subtle` is missing over plain HTTP, and the same gateway serves the script.
The file is wrapped in a directory, so its name is part of the link and of the receipt. A full check of 1 GB would take 8 minutes at the rate without a token, hence the sample of 64 blocks, which the page names as one.

## Rates of batches, receipts and CAR files

Only checks without a token had a rate limit. The other new routes were bounded by memory alone, so one client could keep those budgets full.

| Option | Verdict |
| --- | --- |
| A total for each route | Rejected. The flow controller already finds what the network carries, and many addresses could use up a total. |
| A limit for the operator too | Rejected. That caller can stop the node anyway, and a nightly deposit should take all that the machine has. |
| **A token bucket for each named token or address, by kind of work** | Chosen. It is the limiter of the checks, with the kind as a parameter. |

The rates are chosen, not derived. 20,000 keys/s is above the 12,000 to 19,000 that `import` and `restore` reached on 2 cores, so a depositor keeps the speed of the batches.
A receipt costs 5 to 7 signatures and reads of a device, and gets a tenth of that. An upload with a receipt is charged before its write, so that a refusal uses no quota.
`TestRoutesLimitTheRateOfEachClient` covers each route.
