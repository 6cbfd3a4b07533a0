# An eviction needs witnesses

While writing the argument for [join-confirmation.md](join-confirmation.md) I found that evictions change panels too. A member with 11 of its panel on its side has a lease without any leased grant. The other side evicts those 11, which have no lease,
replaces them, and evicts the member. An eviction now needs 6 witnesses. The price: a member that is lost with 11 of its panel needs a revocation. By the binomial distribution that is 0.03% of the lost members
when 25% of a large network is lost, and 0.6% at 35%. A signer also needs a lease now, and must be on the panel in its own view.

Evictions in both directions remain, as `docs/protocol.md` states. No script was written for that.
