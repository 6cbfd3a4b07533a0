# K83: `curl -F` stored the MIME envelope

- **Found by** `multipart_upload.py`, at a6acd1e.
- **Fix.** A `POST` gets 415 if its header declares a multipart, encoded or partial body. A `PUT` still stores any body, because its key states the intended bytes.
- **Rejected.** Unpacking the form would store other bytes than were sent, and a form can have several files.
- **Limit.** `curl -d @FILE` strips line ends, and sends the same header as `--data-binary`. Only a `PUT` notices that.
- **Test.** `TestWrappedBodyIsStoredOnlyUnderItsKey`.
