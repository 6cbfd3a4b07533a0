# K94: addresses that nobody can dial were accepted

- **Found by** `undialable_address_accepted.py`. Only the syntax was checked, and a founder's address is signed into the network file.
- **Fix.** A founder's or advertised address needs a unicast host and a TCP port other than 0. A listen address needs TCP. Lists may end their lines in CR.
- **Tests.** `TestAdvertisedAddressesMustBeDialable`, `TestReadLinesAcceptsEveryLineEnd`.
