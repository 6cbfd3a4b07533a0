# A registrar gave late starters the same gaps

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** Nodes that were invited 25 hours apart and had not started got the same prefix on every ring, also within one domain, and without a warning.
- **Cause.** A registrar ignored a certificate after 24 hours. [K152](k152-retired-members-and-domains.md) had corrected only the authority.
- **Fix.** Both use `placement.CountsAsPending`: an overdue certificate keeps its gaps, but separates no other domain's nodes.
- **Limit.** A registrar does not record which nodes have started, so it cannot tell a retired member from one that never did. It therefore still forgets a certificate after 30 days.
- **Cost.** A node that never starts, or is retired within 30 days of its admission, keeps its gaps for that time. At most 1,000 do.
- **Test.** `TestLateStartersTakeDistinctGaps`, with a mutation.
