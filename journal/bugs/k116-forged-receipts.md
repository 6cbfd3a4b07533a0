# K116: any 5 former members could forge a receipt

Found by testers, models that did not write the code, at aa26e3ce.

**How it showed.** The keys of 5 members that had left and were revoked signed a receipt for a file that got 404, dated 2001, and `receipt verify` exited 0. Separately, `client.VerifyReceipt` accepted a tree's receipt with 1 of 16 blocks.

**Cause.** The verifier checked only that 5 admitted keys had signed, and the signers chose the date. The client had a verifier of its own, which ignored the root.

**Fix.** After the holders have signed, the entry node asks the notaries. One that has a lease signs which of the signers are the record's group in the table that its network log records, with its own time and a digest of their signatures.
A receipt without such a countersignature is reported as not notarized, and is neither written nor accepted by default. `receipt.VerifyFile` is the one verifier. For that, the scan of a block's links moved to `core/blocklinks`.

| Option | Why not |
| --- | --- |
| Look the group up in the network logs, at the receipt's time | The forgers choose that time. Five neighbours that left were once the group of their range, so they could still sign any key in it. An audit bounds the time with the pruner's head in the log, and a receipt has none. The logs also expire after 90 days, and take up to 184 MB a day. For the same reason, logs cannot upgrade an existing receipt. |
| Holders cite a checkpoint | That shows only that the signature is later than the checkpoint. |
| Exclude departed keys | Every honest receipt would expire with the turnover of its holders. |
| Notaries verify the holders' signatures | 7 verifications per record on 3 nodes for the whole network, and the verifier repeats them anyway. |

**Limit.** A notary that has left counts until the authority revokes it, as in an audit. Offline, nothing shows when a key signed, so that revocation also ends its honest countersignatures. `TestKnownBugDepartedNotaryForgesAReceipt` shows the forgery.

**Cost.** With 16 processes on 3 cores and 5,000 records of 1 KiB, one run each:

| | Before | After |
| --- | --- | --- |
| `receipt create` | 2.5 s | 3.2 s |
| `receipt verify` | 1.6 s | 2.2 s |
| Size | 9.3 MB | 13.4 MB |

A receipt needs one reachable notary of the new release. With all three down, `put --receipt` failed after 2.4 s, and a plain `put` took 0.01 s. The Go client now depends on go-cid and go-ipld-prime.
The format only gained fields, and the earlier release verifies the new receipts.

**Tests.** `TestCountersignaturesDecideWhetherAReceiptIsNotarized`, `TestNotaryCountersignsOnlyAWriteQuorumOfTheGroup`, `TestReceiptNeedsOneNotaryAndAWriteNone` and `TestReceiptWithoutANotaryIsReportedAsSuch`.

## A departed notary: the attempt, and why no offline verifier excludes it

**The attempt.** A prototype of the verifier required 2 countersignatures. In the simulator, with 15 members, of which 2 notaries and 5 others had left:

| Receipt | Present verifier | Prototype |
| --- | --- | --- |
| Forged with the keys of 1 departed notary and 5 departed members | Passes | Fails |
| Forged with those of 2 departed notaries | Passes | Passes |
| Honest, by the remaining notary | Passes | Fails |

It was not kept. It turns `TestKnownBugDepartedNotaryForgesAReceipt` green without ending the bug, because every notary leaves in the end. And it refuses honest receipts while one notary runs,
and earlier ones once 2 of their 3 notaries are revoked, which is the only remedy for the forgery. Requiring all notaries of the network file would end every receipt at the next appointment.

**The argument.** Let an offline verifier be any function of a receipt and the network file. Let the authority be offline, so that the file is the same in these two histories:

1. A record is saved at time *t*. A set *S* of nodes gives it the receipt *R*, and later they all leave.
2. The record is never stored. The same nodes leave, and then run the same code with their own keys, the record's bytes, a clock set to *t*, and the messages that they had received by *t*.

The second yields *R* too, whatever the format and the number of signers, since *R* is a function of those inputs. `TestSignersKeysReproduceAnHonestReceipt` checks that for the present format, signature by signature.
So the verifier gives both the same answer: it accepts the forgery, or refuses an honest receipt. It can tell them apart only by a statement that depends on the record, by a key outside *S*.
That key's holder then belongs to *S*, and the argument repeats, unless it is trusted for good, as only the authority is.

| Further evidence | Why it does not help |
| --- | --- |
| The notary's departure, in a newer network file or network log | The forger dates the receipt before it. To refuse all of that notary's receipts is the revocation, which exists. |
| A recent checkpoint of the other notaries | It does not depend on the record, and old ones are public. It bounds the time only from below. |
| Keys that evolve and are erased | A dishonest notary keeps the old ones. It would help only against a later theft of its disk. |
| The receipt's hash in a network log that other notaries witness | Those join *S*, as in the prototype. The logs also expire, and receipts do not. |
| The authority signs the root of a departing notary's receipts | That works, but needs the authority at each departure, a record of every receipt on the notary, and a Merkle path added to receipts that depositors already hold. |
| The running network | `fenwick check` shows that the record is stored now, which exposes this forgery. It shows no date: the forger can upload the record today. |

**What changed.** `receipt verify` prints a notice if a record rests on a single notary, with what that cannot show. An honest receipt has all notaries that answered, so the cheapest forgery stands out. That is no fix.

**Check of the argument,** by a model that did not write it. It holds for a verifier that has only the receipt and an unchanged network file, against a forger who has every secret that the signers of some acceptable receipt had at its date.
Signing is a function of those secrets and of public data, so the forger reproduces the receipt, and the verifier must give both the same answer. `TestSignersKeysReproduceAnHonestReceipt` passes, and shows that premise for the present format.
No change of the verifier alone ends the bug. The argument proves less than "no fix is possible", in three ways:

- That *one* notary's key suffices is a choice, not a consequence: it follows from accepting honest receipts with one countersignature. A threshold of *k* raises the forger's need to *k* keys, at the cost that the prototype showed.
- It does not cover keys that are obtained only after an honest departure, as from a discarded disk. A separate countersigning key, which the authority certifies and `leave` erases, would exclude those. That needs a new format, and backups that omit the key. It does not stop a notary that keeps its key.
- It does not cover a verifier with fresh input. If the present notaries kept signing a cumulative Merkle root of all receipts, an inclusion proof under a recent root would defeat forgers who have all left. The table's rows on checkpoints and network logs do not refute that. It is a new protocol, and such a receipt no longer verifies offline.

Two remarks, by reading:

- The notice counts distinct notaries, so a repeated countersignature does not suppress it. Its absence does not vouch for the date, which uses the *earliest* countersignature, and no notary checks the holders' times. With one departed notary's key, 5 present holders can backdate a receipt that the honest notaries have countersigned too, and no notice appears.
- "A notary's key and 5 members' keys" need not be 6 parties. The notary can be one of the 5, and a registrar's key can certify the others.

## Found in the fix

A tester, a model that did not write the code, found that a receipt had only the nearest notary's countersignature: the wait for the others was bounded by the first reply, which can be a local call. One revocation then ended the receipt's notarization. The others now get at least 1 s, unless they have stalled. `TestReceiptNeedsOneNotaryAndAWriteNone` delays two of them.

The same tester found that 3,000 records got no receipt at 2 Mbit/s, because the 3 s for the notaries included the gateway's own queue. The timeout now grows by 60 ms for each record, within the request's 25 s. `TestLargeReceiptOutlastsAQueueToTheNotaries` shows it.

## A smaller request to the notaries

Those 3,000 records then took 15.6 s, against 4 s at aa26e3ce, because each claim repeated the keys of its 7 signers. A request now names each signer once, and they take 6.9 s (2 runs each). A notary signs the same bytes (`TestCountersignNamesEachSignerOnce`).
The gain shrinks where a batch's records have few holders in common, as for a small deposit among 40,000 members. No release had the earlier layout.
The CPU time is unchanged: 3 countersignatures are made and verified beside 7 signatures. One for a whole batch would need a Merkle path in each record, and so another format.
