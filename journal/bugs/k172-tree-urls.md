# K172: commands refused the gateway's own URLs

- **Found by** `depositor_bugs.sh`, at 216cdb68.
- **Fix.** `trimSource`, through which every command reads a CID, takes `CID/PATH` from an `/ipfs/` URL with any prefix, or from `ipfs://`. It drops the query and the fragment, and decodes the names. The URL's host is not contacted: `--gateway` alone decides who gets the token.
- **Test.** `TestEveryCommandTakesTheURLOfATree`.
