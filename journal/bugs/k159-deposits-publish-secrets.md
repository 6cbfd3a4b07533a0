# K159: a deposit published private keys and tokens

- **Found by** `deposit_publishes_private_keys.py`, at 216cdb68. The guides create `authority.key`, `node.key` and `admin.token` below the home directory.
- **Fix.** `platform/secrets` checks every file of `put` and `import`, standard input, and each block of a CAR file together with the end of the previous one. A stream is released 8 KiB behind what has been searched. New administration tokens and generated `gateway.token` values start with `fenwick_`, so that they are recognized in any file.
- **Options.** Names alone miss a renamed copy and a tar stream. A search for the PEM header refuses documentation, so the body must decode to the start of a key, and be about as long as that declares. A search before the first upload would read every input twice: `import` instead stops sending at the first secret, and then lists the rest. Leaving secrets out silently would give a CID that `receipt verify --file` contradicts.
- **Measured.** Of 66,000 files of `/usr/share`, Python, Go and this repository, it refused 4: three PEM key files, and Go's `crypto/tls/example_test.go`. It refused all 7 key files from `ssh-keygen` and `openssl`, and none of their 6 public files. One core searches 2.7 GB/s of random bytes, and 1.2 GB/s of the detector's own source (`BenchmarkReader`).
- **Limits.** Compressed content; an administration token of 216cdb68 inside another file; a key that spans blocks which are not consecutive in a CAR file.
- **Tests.** `TestDepositsRefuseSecrets`, `TestCARImportRefusesSecrets`, `TestReaderReturnsNoByteOfASecret`, `TestOrdinaryFilesAreAccepted`.
- **Review.** A tester, a model that did not write the code, deposited keys that it had generated, in about 60 forms. These were published, and are now refused: a PEM key in a patch or a `//` comment, with `\u002B` as .NET writes JSON, or in base64 as in a kubeconfig; Ed448, secp256k1 and encrypted keys in DER; the binary output of `gpg --export-secret-keys`; and a token of 216cdb68 after `FENWICK_TOKEN=`. That search lowers the rate for random bytes from 2.9 to 2.2 GB/s (one run each). Still published: UTF-16 without a byte order mark or above 64 KiB, and a token of 216cdb68 in a tar file or in invalid TOML, and a key in a CAR file with chunks of 32 bytes. Of 123,681 files of `/usr`, Go and this repository it refuses 26: by their names test keys and their sources, and two builds of GnuTLS.
