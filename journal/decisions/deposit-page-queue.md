# One retry queue for the deposit page

**Problem.** The page retried each request in place, for 120 s in a deposit and 20 s in a lookup. Four stalled chunks stopped an upload, one unavailable block ended a check, and a download was the browser's own, which ends at the first such block. The real network always has a few stalled groups.

**Decision.** `runQueue` in `deposit-queue.js` runs uploads, receipts, checks, downloads and single requests. It tells two kinds of failure apart:

| Failure | Effect | Why |
| --- | --- | --- |
| A record's: `unavailable`, or with `awaited_members` | The item is set aside, and the rest goes on | Other groups work |
| The site's: no response, 408, 429, a proxy's 5xx | The whole queue backs off | Going on would read and fail the whole file against a dead gateway |

- Both are retried for 1.5 departure timeouts, which the gateway states, and at least 2 minutes. The site's timeout restarts at each answer, so a rate limit never fails a check.
- Items are descriptions, and a chunk is read from the file again for each attempt. With 4,096 items set aside, the queue takes no new ones.
- A retry may wait 5 s for its holders, so while new items remain, retries get one further request instead of sharing the four.
- A slow upload switches to one at a time. A wait for holders no longer counts as slow.

**Downloads.** The page walks the blocks itself. Ranges of `/ipfs/` would resolve the path for each piece, and report a later block's failure only as a closed connection. Above 128 MiB it writes to the origin-private filesystem, because a browser may keep Blobs in memory. Where that is missing, the browser's own download remains. A service worker could stream, but needs HTTPS too, and must write in order.

**Private keys.** The page ports the rules of `platform/secrets`, and reads the whole file before it sends a byte. The gateway cannot do that: it sees one chunk at a time, after the earlier ones are permanent. `TestDepositPageRefusesTheSameFiles` runs that package's samples in a browser. DER, TOML and invitations are matched by patterns instead of parsers.

## Measurements

Headless Chromium, 20 nodes, a file of 200 MB, one run each on an overloaded machine. The faults were 3 members paused for 30 s, and the gateway killed for 5 s. The download had only the latter. The receipts verified, and the downloads were equal.

| | Without faults | With them | Peak JavaScript heap |
| --- | --- | --- | --- |
| Upload | 15.8 s | 39.1 s | 77 MB |
| Full check, without a rate limit | 0.8 s | 34.8 s | 10 MB |
| Download | 5.3 s | 9.7 s | 50 MB |

A chunk's first attempt at a stalled group still holds one of the four requests until the gateway gives up, after about 5 s. A deposit keeps a description of each chunk, which its tree needs, and a check up to 100,000 keys besides those of blocks with links.

## Bugs of the page

- **K165.** "Check every part" continued the sample's check, so 64 of 67 results were old, and shown as just proved: green with 3 of 12 nodes killed. Each check now starts empty, and one that lasts over a minute gives its interval instead of "just". It costs 64 more proofs.
- **K170.** A SHA-256 that is no record gave "no such deposit", although the file was there in parts. The page now says what a checksum can find, and the API's 404 has a `hint`.
- **K175.** The full check shows bytes of the total that the root states, which needs no walk in advance, and can be stopped. A typed path is literal, and is unescaped only if that does not exist. Listings and error pages link to the page, for browsers only, because mirroring tools follow links.
- **PDFs** were attachments, for fear of their scripts. In Chromium 156 the viewer ignores the header's sandbox, but runs scripts apart from the page. With a PDF whose button was clicked, `app.alert` and an ordinary link worked, and a `javascript:` link, a `SubmitForm` action and `submitForm()` sent no request to the gateway. In Firefox 153 the viewer has the origin `resource://pdf.js`, and HTML under a PDF's name does not run. The page stores no token.

## A test by a model that did not write the page

Firefox 153 ran against 12 nodes on one ring, 3 of them of 216cdb68.

**A changed file was deposited wrongly, with a valid receipt.** Chromium fails each read of a file that has changed since its choice. Firefox reads the new bytes up to the old size. So it did at 216cdb68, but a wait of 15 minutes makes that likelier.

| Change | Result |
| --- | --- |
| Rewritten between **Stop** and **Continue** | A mix of both versions, whose new parts had no check for secrets |
| Truncated there | A tree of 6 MB whose download ends after 1 MB |
| Saved with more text before **Deposit** | Slices have the new text, cut at the old size |

The first read is now a stream, which has the actual length, and keeps a 32-bit checksum of each chunk. The upload compares each chunk before it sends it. That read takes 5.5 s for 2 GiB, with the search for secrets, and now also runs if secrets are allowed.
`lastModified` does not help, because Firefox keeps its first value. SHA-256 would need HTTPS. `TestDepositPageRefusesAFileThatHasChanged` emulates those reads in Chromium.

**No fault** showed in: files of 0 bytes to 8 MiB at the borders of chunks and windows; a receipt, which verified; **Stop** and **Continue** while 3 holders were paused; renamed copies of `node.key`, `admin.token` and `config.toml`; a token after 2 GiB; paths with `%20`, spaces and `#?`; a download of 141 MB; K170's text.
