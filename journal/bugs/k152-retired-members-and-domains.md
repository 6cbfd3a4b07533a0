# K152: retired members broke the domain rule, and founders had no domain

- **Found by** a model that did not write the code, with `retired_members_break_domain_rule.py` and `founder_domain_refused.py`.
- **Cause.** `admit` took each of the last 1,000 certificates that the table lacked for a node about to start, so retired members separated the nodes of a domain. `network init` had no way to pass the domains that devnets already give their founders.
- **Fix.** A certificate is pending only until a table has listed it, and after 24 hours it no longer separates the nodes of another domain. `network snapshot` now imports the table, so it sees each member before it retires it. The ledger's new field `started` has those; aa26e3ce drops it, which restores only the old behaviour. A founder's argument may end in `=DOMAIN`, and `network init` warns of 3 founders at one host without a domain.
- **Tried first.** Ignoring every certificate after 24 hours, as a registrar does. A tester showed that nodes which start later then all get the same gap.
- **Limit.** A key that never starts separates others for 24 hours. Ignoring pending keys would warn in every admission of several nodes.
- **Tests.** `TestOnlyKeysThatNeverStartedArePending`, with a mutation, and `TestFoundersAtOneHostNeedADomain`.
