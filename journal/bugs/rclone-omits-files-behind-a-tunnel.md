# rclone exited 0 with files missing behind a tunnel

- **Found by** a tester, a model that did not write the code, at 702b80dc. The documented nginx reached the gateway through a TCP tunnel, which dropped once within an index. rclone copied 507 of 2,000 files.
- **Cause.** nginx before 1.29.7 asks in HTTP/1.0, where only [a reset](k95-reverse-proxy.md) marks an incomplete response without a length. A tunnel ends with an ordinary close.
- **Fix.** The documented configuration has `proxy_http_version 1.1`, which covers CAR files and relayed logs too. It is the control of the tester's script, which passes. Existing proxies need that line.
- **Rejected by reasoning.** A length would need the whole index in memory, since its entries depend on what is available. Refusing HTTP/1.0 would break every proxy without a tunnel, for which the reset suffices.
- **Test.** `TestDocumentedProxyReportsATruncatedResponse` takes the configuration from the manual, and failed without the line.
- **Cost.** None.
