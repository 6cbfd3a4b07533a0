# Two ways in which `revoke --admitted-by` did more than was meant

- **Found by** a tester, a model that did not write the code: the first on real processes, the second by reading.
- **Symptoms.** `--except ""`, as from an unset shell variable, revoked every invited member. And one invited member that had left made the command refuse and advise `--accept-loss`, which then declared the running ones lost too.
- **Causes.** An empty value counted as an absent flag. Former members were among the targets, although their void certificates already keep them out.
- **Fix.** The authority's commands refuse an empty path, key or gateway. Without `--accept-loss` or `--force`, the members that have left or may be retired are no targets.
- **Tests.** `TestGatewayCompletesTheStatementsOfARestoredAuthority` and `TestRegistrarRevocationOmitsFormerMembers`.
