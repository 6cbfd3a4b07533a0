# K35: the founders' stable addresses were never dialed again

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** After a stop of all nodes and new IP addresses nobody voted, although the names in the network file led to the founders.
- **Cause.** A founder's first own record replaced those names by its detected addresses, in every table.
- **Fix.** Every call to a founder also carries its addresses from the network file.
- **Test.** `TestStableAddressesAreDialedToo`.
- **Cost.** A dial to a founder that has moved for good also tries its first address.
