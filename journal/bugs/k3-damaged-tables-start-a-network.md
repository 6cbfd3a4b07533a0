# K3: founders with damaged tables started a network of their own

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** Five evicted founders with one flipped bit in `membership/table` voted in the network file's view. The others answered 404 for what those acknowledged.
- **Cause.** A damaged file was skipped, and the network file stood in for it.
- **Fix.** Damage to the table, its log or the votes makes the table lost (`lifecycle.TableState`), also across further restarts. Such a node neither takes nor grants a lease until it has exchanged tables with a member that holds a lease, or with over a third of its panel whose own are established.
- **Test.** `TestFoundersWithLostTablesStartNoNetwork`, `TestLostTableNeitherGrantsNorTakesALease`, and the simulator's "damaged member tables".
- **Cost.** One more exchange before the first lease. If two thirds of the members lose their tables at once, the operators must recreate `first-start`.
