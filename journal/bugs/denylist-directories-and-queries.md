# Denylist rules for a directory, or with a query, left files readable

- **Found by** a model that did not write the code. `/ipfs/CID/dir/` gave 451 for `dir/` and `dir/f?format=car`, but 200 for `dir/f`. `/ipfs/CID/g?download=1` was accepted, and left `g` readable.
- **Cause.** A path rule matched only its exact path, and a query counted as part of the name.
- **Fix.** A denying path in clear text also matches the paths below it, as a CID's rule and a CAR file already did. IPIP-383 matches only the exact path, so this withholds more than it requires. An exception stays exact, so no list opens more than before.
  A rule with `?` or `#` is reported as invalid, and a denying one applies with both meanings.
- **Not changed.** A double-hashed path stays exact: the format's examples say so, and hashing every ancestor of every entry of a CAR file is quadratic in the depth.
- **Test.** `TestRules`, `TestRuleWithAQueryIsReportedAndApplied`.
- **Cost.** A list with an unescaped `?` or `#` in a name stops the start until it is corrected.
