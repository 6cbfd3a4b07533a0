# K149: a restored authority undid an accepted loss, and locked a node out

- **Found by** a model that did not write the code, with `restored_authority_undoes_accepted_loss.py` and `repeated_admit_locks_node_out.py`.
- **Cause.** An import kept the higher of two revocations, although "stolen" does not include "lost". It also compared certificates by key only, so a second certificate with another serial stayed in the ledger.
- **Fix.** An import signs the union of both flags, and takes the table's certificate whenever the ledger's differs. A node that is given the second certificate names the command that prints the first.
- **Limit.** An offline `revoke --stolen` cannot know of a later `--accept-loss`. If a node starts with that network file, missing keys get 503 until the authority repeats `--accept-loss`. Nodes cannot merge the two, because only the authority can sign the union, and keeping both records changes the member table's format.
- **Tests.** `TestImportKeepsBothFlagsOfARevocation`, `TestTableRepairsTheLedger`, with mutations.
