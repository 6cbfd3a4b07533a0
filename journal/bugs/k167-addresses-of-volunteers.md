# Anonymous visitors got every volunteer's address

- **How it showed.** `GET /v1/members` needs no token, and had the address of every member: 40,000 homes, and the 7 machines to attack for any record.
- **The whole kind.** The dashboard's neighbours had them too. The alarm "peers cannot connect" quotes the node's own addresses and its relays', in the status, its problems and `/readyz`. Statements, prune logs, network logs, receipts, metrics and the survey have none.
- **Fix.** Only the operator's tokens get addresses. A named token does not: anyone who deposits has one. Lists come without them, and the status, the dashboard and every error pass through one filter for multiaddresses, so a new text cannot leak one.
- **Loopback is not the operator.** Nothing in a request distinguishes a tunnel, so the dashboard of a default node shows no addresses. A response that lacks any has the header `Fenwick-Withheld`, on which a local command repeats its request with `admin.token`.
- **Rejected: 401 for the whole table.** Auditors need the positions and keys, and have no token.
- **Cost.** `admit --gateway` from another machine needs a token to refresh the contacts of a certificate. Without one it keeps the ledger's, and warns.
- **Limit.** Every member has the table, so anyone who is admitted learns the addresses. The network file lists the founders'.
- **Tests.** `TestOnlyTheOperatorGetsAddresses`; `TestAnonymousVisitorGetsNoAddress` reads a real gateway's documents and all logs.
- **Tested by a model that did not write it.** No address showed in the documents, errors and checks of a gateway with 5 of 12 members down, or in 24 prune and network logs of a mixed network of 204. Pages of 1, 7, 203, 204 and 205 members add up to the table, and a malformed value gets 400.
