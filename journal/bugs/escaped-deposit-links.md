# The commands did not unescape the path of a deposit link

- **Found by** a tester, a model that did not write the code, at c80ea2a7: `export 'GATEWAY/deposit#CID/a%20b'` said "no such entry". With a sibling named `a%20b`, it wrote that file instead.
- **Cause.** `trimSource` took the fragment literally.
- **Fix.** It decodes each name of a link, for every command. A plain `CID/PATH` stays literal.
- **Test.** `TestDepositLinkIsUnescaped`.
