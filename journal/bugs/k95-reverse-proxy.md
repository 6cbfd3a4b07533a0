# K95: a reverse proxy broke redirects, and hid failures

Found by `redirect_drops_proxy_prefix.py`, by running the archive commands through nginx 1.22 with its defaults and with a path prefix, and by reading.

| Fault | Fix | Test |
| --- | --- | --- |
| A `Location` lost the prefix. | All are relative. Trusting `X-Forwarded-Prefix` would need configuration. | `TestLocationKeepsPathPrefix` |
| nginx speaks HTTP/1.0, in which an aborted index or log file looked complete. | A close sends a reset until the response is complete. Through nginx, 20 of 20 aborts are errors, instead of none. | `TestAbortedStreamIsAnErrorInHTTP10` |
| Under a prefix nginx removes rclone's `/./`, and rclone silently omitted directories with a colon. | rclone's index has a link for each path that it may have sent. | `TestRcloneFindsOneLinkBehindANormalizingProxy` |
| The client repeated a redirected write as a `GET`, and took a login page for success. For the limit of 1 MiB it printed HTML. | Each is an error that names the proxy's action. | `TestErrorNamesWhatTheProxyDid` |
| nginx exposed the data directory's path. | That needs HTTP/1.1. | `TestDataDirectoryIsHiddenFromAnHTTP10Proxy` |

**Limit.** A gateway without a token still accepts writes through a proxy that adds no header.
