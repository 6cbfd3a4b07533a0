openapi: 3.0.3
info:
  title: Fenwick gateway
  version: "1"
  description: >-
    The HTTP interface of a Fenwick node. Every GET also answers HEAD. Every other method needs a token,
    except for a small check, and for loopback clients of a gateway with trust_local_users. A named token
    may upload, check and get receipts. A named token, or an address that may not write, gets 429 above these rates per second
    (with their bursts): 20,000 keys (40,000) in batches, confirmations and checks, 2,000 receipts (4,096), and 100 CAR files (200).
    Every response has the header Fenwick-Departure-Timeout, in seconds. Retry a record whose group is unavailable for 1.5 times that.
paths:
  /v1/records:
    post:
      operationId: createRecord
      summary: Save the body as a record, on 5 of its 7 holders before the response
      security: &writeSecurity [{token: []}, {}]
      parameters: &uploadParameters
        - {name: receipt, in: query, description: Adds the holders' signed receipt to the response., schema: {type: boolean}}
      requestBody: {$ref: "#/components/requestBodies/Record"}
      responses:
        "201": {$ref: "#/components/responses/Saved"}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/records/{key}:
    parameters:
      - {name: key, in: path, required: true, schema: &hex {$ref: "#/components/schemas/Hex256"}}
    put:
      operationId: putRecord
      summary: Save the body as a record if its SHA-256 is the key
      security: *writeSecurity
      parameters: *uploadParameters
      requestBody: {$ref: "#/components/requestBodies/Record"}
      responses:
        "201": {$ref: "#/components/responses/Saved"}
        default: *error
    get:
      operationId: getRecord
      summary: Read a record, verified against its key
      parameters: &conditions
        - {name: Range, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses: &contentResponses
        "200": {$ref: "#/components/responses/Content"}
        "206": {$ref: "#/components/responses/Content"}
        "304": {description: The ETag matches.}
        default: *error
  /ipfs/{path}:
    parameters:
      - {name: path, in: path, required: true, description: "A CID, optionally followed by names that are separated by unescaped slashes.", schema: {type: string}}
      - {name: format, in: query, description: "The block or a CAR file, as with Accept: application/vnd.ipld.raw or .car.", schema: {type: string, enum: [raw, car]}}
      - {name: dag-scope, in: query, description: The blocks of a CAR file below the end of the path., schema: {type: string, enum: [all, entity, block]}}
      - {name: entity-bytes, in: query, description: "FROM:TO or FROM:*, the bytes of a file whose blocks a CAR file has.", schema: {type: string}}
      - {name: car-dups, in: query, description: y repeats a block at each link to it., schema: {type: string, enum: ["y", "n"]}}
    get:
      operationId: getTreeEntry
      summary: Read a block, a file, a directory index or a CAR file of an imported tree
      description: A directory's URL without a final slash is redirected with status 301.
      parameters: *conditions
      responses: *contentResponses
  /v1/batch:
    post:
      operationId: putBatch
      summary: Save up to 256 records of up to 64 KiB, and 512 KiB in total
      security: *writeSecurity
      requestBody:
        required: true
        description: For each record a frame, which is its key (32 bytes), its length (4 bytes, big-endian) and its bytes.
        content: &frames {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: One result per frame, in order. Only the status 201 means that a record is saved.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [key, size, status]
                      properties:
                        key: *hex
                        size: {type: integer}
                        status: {type: integer, description: The status of a single upload.}
                        code: {type: string}
                        awaited_members: &awaitedMembers {type: array, items: *hex, description: "The members whose answers a record that has failed, or is not shown to be saved, lacks."}
                        error: {type: string}
        default: *error
    get:
      operationId: getBatch
      summary: Read up to 100 records of up to 64 KiB
      parameters:
        - {name: keys, in: query, required: true, explode: false, schema: {type: array, minItems: 1, maxItems: 100, items: *hex}}
      responses:
        "200":
          description: >-
            One frame per key, in order. If the highest bit of its length is set, its bytes are JSON with the status, code and error
            of a single read, or with 413 for a larger record.
          content: *frames
        default: *error
  /v1/confirm:
    post:
      operationId: confirmRecords
      summary: Ask whether the holders of each key acknowledge it, as they would a repeated upload
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [keys], properties: {keys: {type: array, minItems: 1, maxItems: 256, items: *hex}}}
      responses:
        "200":
          description: One element per key, in order. False does not mean that a record is absent.
          content: {application/json: {schema: {type: object, required: [saved], properties: {saved: {type: array, items: {type: boolean}}}}}}
        default: *error
  /v1/check:
    post:
      operationId: checkCopies
      summary: Challenge the close group of each key
      description: Without a required token, a request has at most 32 keys, and a client 8 keys per second after its first 128.
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              properties:
                keys: {type: array, minItems: 1, maxItems: 1024, items: *hex}
      responses:
        "200":
          description: One result per key, in order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [key, provers]
                      properties:
                        key: *hex
                        provers: {type: array, items: *hex}
                        saved: {type: boolean, description: The record is as safe as after a 201.}
                        unfinished_count: {type: integer, description: "Holders without a proof that were busy, late, not voting or in another view."}
                        awaited_members: *awaitedMembers
                        not_found: {type: boolean, description: The record is not stored.}
                        withheld: {type: boolean, description: The record is on the gateway's denylist.}
                        error: {type: string, description: The record could not be read.}
        default: *error
  /v1/receipts:
    post:
      operationId: collectReceipts
      summary: Have the holders of saved records sign each one's key and size, and the time
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [keys], properties: {keys: {type: array, minItems: 1, maxItems: 256, items: *hex}}}
      responses:
        "200":
          description: One record per key, in order. Saved as a file, it is the input of "fenwick receipt verify".
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: *error
  /v1/quota:
    get:
      operationId: getQuota
      summary: Get what is left of the quota of the request's token
      security: *writeSecurity
      responses:
        "200":
          description: A record counts with at least 256 bytes. The value is null without a quota.
          content: {application/json: {schema: {type: object, required: [remaining_bytes], properties: {remaining_bytes: {type: integer, nullable: true}}}}}
        default: *error
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the node
      responses:
        "200": {$ref: "#/components/responses/Status"}
  /v1/members:
    get:
      operationId: listMembers
      summary: List the member table in ascending order of position
      description: Without a token of the operator, `addresses` is empty, and the response has the header `Fenwick-Withheld`.
      parameters:
        - {name: start, in: query, description: The lowest position to list., schema: *hex}
        - {name: limit, in: query, description: The most members to list. The default is all., schema: {type: integer, minimum: 1}}
      responses:
        default: *error
        "200":
          description: The members, including departed ones until they are retired.
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
                  next: {type: string, description: "The `start` of the following page, if `limit` has left members out."}
  /v1/local/keys:
    get:
      operationId: listLocalKeys
      summary: List the keys stored on this node
      responses:
        "200": {description: "One key per line, in ascending order.", content: &text {text/plain: {schema: {type: string}}}}
  /v1/local/directory:
    get:
      operationId: getDataDirectory
      summary: Show a client on loopback where the node's data directory is
      responses:
        "200": {description: The absolute path., content: {application/json: {schema: {type: object, required: [path], properties: {path: {type: string}}}}}}
        default: *error
  /v1/leave:
    post:
      operationId: startLeave
      summary: Start a graceful leave
      security: [{adminToken: []}]
      responses:
        "202": {$ref: "#/components/responses/Status"}
        default: *error
  /v1/members/sync:
    post:
      operationId: syncMembers
      summary: Exchange the member table with the node's panel
      security: *writeSecurity
      responses:
        "204": {description: "The table has the records of each member that answered, and at least one did."}
        default: *error
  /v1/members/probe:
    post:
      operationId: probeMembers
      summary: Ask members whether they are running, for a recovery of the network
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [positions]
              properties:
                positions: {type: array, maxItems: 256, items: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
      responses:
        "200":
          description: A report from each of those members that is in the node's table and has answered within 5 s.
          content:
            application/json:
              schema:
                type: object
                required: [reports]
                properties:
                  reports:
                    type: array
                    items:
                      type: object
                      required: [position, process_id, has_lease, may_found]
                      properties:
                        position: {type: string}
                        process_id: {type: string, description: A decimal number that each start draws.}
                        has_lease: {type: boolean}
                        may_found: {type: boolean, description: "False if the member has left, has a failed disk or is too small."}
                        admission_count: {type: integer, description: The certificates that the member has issued as a registrar.}
                        waits_for_unlisted: {type: boolean, description: Absent if the member or the gateway runs a release that takes every ledger for complete.}
                        snapshot_header: {type: string, format: byte, description: Absent before the first recovery.}
        default: *error
  /v1/members/snapshot:
    put:
      operationId: applySnapshot
      summary: Verify, save and spread the authority's snapshot of a new generation
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, description: Up to 64 MiB.}
      responses:
        "204": {description: The node is in that generation.}
        default: *error
  /v1/invitations:
    post:
      operationId: createInvitation
      summary: Issue a one-time code with which a volunteer joins, if the node is a registrar
      security: [{adminToken: []}]
      parameters:
        - {name: expires_in, in: query, description: A duration from 1s to 8760h., schema: {type: string, default: 168h}}
        - {name: upload_allowance_bytes, in: query, description: "New bytes in 24 scaled hours, or 0 for no limit.", schema: {type: integer, minimum: 0, default: 10000000000}}
        - {name: domain, in: query, description: The node's failure domain., schema: {type: string, maxLength: 255}}
      responses:
        "201":
          description: The registrar has saved the invitation.
          content:
            application/json:
              schema:
                type: object
                required: [code, expires_at]
                properties: {code: {type: string}, expires_at: {type: string, format: date-time}, warnings: {type: array, items: {type: string}}}
        default: *error
  /v1/statements:
    get:
      operationId: listStatements
      summary: List the authority's statements, such as the feature level and the delegations
      responses:
        "200":
          description: The latest statement of each kind and subject.
          content:
            application/json:
              schema:
                type: object
                required: [statements]
                properties:
                  statements:
                    type: array
                    items: &statement {type: object, description: An element of the network file's statements array., required: [kind, sequence, signature]}
        default: *error
    post:
      operationId: publishStatement
      summary: Verify and spread a signed statement
      security: *writeSecurity
      requestBody: {required: true, content: {application/json: {schema: *statement}}}
      responses:
        "204": {description: The node and another member have saved it.}
        default: *error
  /v1/snapshots/draft:
    post:
      operationId: prepareSnapshot
      summary: Plan the next membership snapshot, for the authority to sign
      description: Each call asks members for their checkpoints for up to 20 s. Repeat it until `finished` is true.
      security: *writeSecurity
      responses:
        "200":
          description: The unsigned snapshot.
          content:
            application/json:
              schema:
                type: object
                required: [finished, uncovered_range_count, floor, member_count, retired_count]
                properties:
                  finished: {type: boolean}
                  uncovered_range_count: {type: integer, description: Ranges in which fewer than 3 members have a checkpoint of the departures to retire.}
                  uncovered: {type: array, items: {type: object}, description: The first 16 of those ranges.}
                  floor: {type: string, description: The statement's sequence in decimal.}
                  body: {type: string, description: The statement's body in hexadecimal.}
                  generation_header: {type: string, description: The signed header of the latest recovery in base64.}
                  member_count: {type: integer}
                  retired_count: {type: integer}
        default: *error
  /v1/revocations:
    post:
      operationId: applyRevocations
      summary: Verify and spread authority-signed revocations
      security: *writeSecurity
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              items: {type: object, description: An element of the network file's revocations array., required: [certificate, state, signature]}
      responses:
        "204": {description: The node has applied them and another member has saved them.}
        default: *error
  /v1/prune-log:
    get:
      operationId: listPruneLog
      summary: List the files of the prune log
      responses:
        "200":
          description: The files in ascending order of name.
          content: &logListing
            application/json:
              schema:
                type: object
                required: [files]
                properties:
                  files:
                    type: array
                    items: &logFile {type: object, required: [name, size], properties: {name: {type: string}, size: &count {type: integer, format: int64}, sha256: *hex}}
                  kept: {type: array, description: The logs of departed members., items: {type: object, properties: {pruner: *hex, sender: *hex, id: *hex}}}
                  missing_count: {type: integer, description: Deletions that the member has counted and its log lacks.}
                  expected_files: {type: array, description: The files that the pruner of a kept log had when it left., items: *logFile}
                  incarnation: {type: integer, format: int64, description: The incarnation in which the pruner of a kept log left.}
                  network_logs: {type: array, description: The network logs of a notary and those kept of notaries that have left., items: *logFile}
                  notary_stopped: {type: boolean, description: The member has network logs of its own but does not attest now.}
                  unknown_members: {type: array, description: Present and recently evicted members that this member has and the gateway lacks., items: {type: object, properties: {position: *hex, incarnation: *count, evicted: {type: boolean}}}}
        default: *error
  /v1/prune-log/{name}:
    get:
      operationId: getPruneLogFile
      summary: Read one file of the prune log
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "200": {description: The file., content: &binary {"*/*": {schema: {type: string, format: binary}}}}
        "206": {description: The requested range., content: *binary}
        default: *error
  /v1/members/{position}/prune-log:
    get:
      operationId: listMemberPruneLog
      summary: List any member's prune log or, with pruner, sender and id, a log that it keeps
      parameters:
        - &position {name: position, in: path, required: true, schema: *hex}
        - &pruner {name: pruner, in: query, schema: *hex}
        - &sender {name: sender, in: query, schema: *hex}
        - &keptLogID {name: id, in: query, schema: *hex}
      responses:
        "200": {description: The files in ascending order of name., content: *logListing}
        default: *error
  /v1/members/{position}/prune-log/{name}:
    get:
      operationId: getMemberPruneLogFile
      summary: Read one file of such a log, or a notary's network log
      parameters: [*position, *pruner, *sender, *keptLogID, {name: name, in: path, required: true, schema: {type: string}}, {name: offset, in: query, schema: *count}]
      responses:
        "200": {description: The file., content: *binary}
        default: *error
  /v1/network:
    get:
      operationId: getNetworkStatus
      summary: Survey every member
      responses:
        "200":
          description: The health of the whole archive.
          content:
            application/json:
              schema:
                type: object
                required: [health, summary, live_copy_shares, member_count, nodes]
                properties:
                  health: &health {type: string, enum: [ok, warning, critical]}
                  summary: {type: string}
                  live_copy_shares: &shares {type: array, description: The fractions of the keys with 0 to 7 live copies., items: {type: number}}
                  unwritable_share: {type: number, description: The fraction of the keys whose uploads fail.}
                  recent_requests: &requests
                    type: object
                    description: The requests of clients in the last minute, and the members that caused the most failures.
                    properties:
                      uploads: &outcomes
                        type: object
                        properties:
                          success_count: *count
                          failure_count: *count
                          members: {type: array, items: {type: object, properties: {position: *hex, reason: {type: string}}}}
                      reads: *outcomes
                  member_count: *count
                  unreachable_count: *count
                  unsurveyed_count: *count
                  feature_level: *count
                  max_feature_level_counts: {type: object, description: The members by the highest level that they support., additionalProperties: *count}
                  version_counts: {type: object, additionalProperties: *count}
                  used_bytes: *count
                  capacity_bytes: {type: integer, minimum: 0, description: What the members can use until uploads fail for lack of space.}
                  raw_capacity_bytes: {type: integer, minimum: 0, description: The sum of their capacities.}
                  surplus_count: *count
                  surplus_bytes: *count
                  surplus_age_seconds: *count
                  blocked_cell_count: *count
                  domains:
                    type: object
                    properties:
                      count: *count
                      violating_key_share: {type: number, description: The fraction of all keys whose group has more than 2 members of one domain.}
                      warnings: {type: array, items: {type: string}}
                      largest:
                        type: object
                        nullable: true
                        description: The largest named domain, and what its loss would leave.
                        properties:
                          name: {type: string}
                          member_count: *count
                          share: {type: number}
                          remaining_copy_shares: {type: array, items: {type: number}, description: The fractions of all keys with 0 to 7 live copies outside it.}
                          unwritable_share: {type: number}
                  uploads:
                    type: object
                    description: The members' own counts of the last 24 scaled hours.
                    properties:
                      uploaded_bytes: *count
                      full_in_seconds: {type: integer, nullable: true, description: The time until the disks are full at that rate.}
                      top_uploaders:
                        type: array
                        items:
                          type: object
                          properties:
                            position: *hex
                            domain: &domain {type: string, description: The failure domain. Empty for a member that is a domain of its own.}
                            uploaded_bytes: *count
                            upload_allowance_bytes: &allowance {type: integer, description: "New bytes in 24 scaled hours, or 0 for no limit."}
                            over_allowance: {type: boolean, description: "Holders have counted far more than its allowance, and refuse its new records."}
                  nodes:
                    type: array
                    description: The members that have a problem.
                    items:
                      type: object
                      properties:
                        position: *hex
                        state: {$ref: "#/components/schemas/State"}
                        version: {type: string}
                        health: *health
                        problems: {type: array, items: {type: string}}
                        blocked_cell_count: *count
                        blocked_by: {type: array, items: *hex}
                        unattributed_cell_count: {type: integer, description: The blocked cells that name no member.}
                        unattributed_reason: {type: string, description: Their most frequent cause.}
  /v1/dashboard:
    get:
      operationId: getDashboardData
      summary: Read the data of the dashboard page, whose form may change with the page
      responses:
        "200": {description: "Status, neighbours, surplus history and recent deletions.", content: {application/json: {schema: {type: object}}}}
  /deposit:
    get:
      operationId: getDepositPage
      summary: The page on which a citizen deposits a file or looks one up
      responses:
        "200": {description: A static page., content: {text/html: {schema: {type: string}}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the metrics
      responses:
        "200": {description: The Prometheus text format., content: *text}
  /healthz:
    get:
      operationId: checkLiveness
      summary: Check that the process responds
      description: >-
        A request from the node's machine with a Fenwick-Challenge header gets a Fenwick-Proof header, with which the fenwick command
        recognises the node before it sends admin.token.
      responses:
        "200": {description: The process responds., content: *text}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node can vote
      responses:
        "200": {description: The node can vote in every cell but those of which too many holders do not respond., content: *text}
        default: *error
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    adminToken: {type: http, scheme: bearer, description: The file admin.token of the data directory.}
  requestBodies:
    Record:
      description: Up to 4,194,304 bytes. A POST refuses a multipart type, a Content-Encoding and a Content-Range.
      content: *binary
  responses:
    Saved:
      description: At least 5 members have the record on disk.
      content:
        application/json:
          schema:
            type: object
            required: [key, size, replicas]
            properties:
              key: *hex
              size: *count
              replicas: {type: array, items: *hex}
              receipt: {$ref: "#/components/schemas/Receipt"}
    Content:
      description: Immutable stored bytes.
      headers:
        ETag: {required: true, schema: {type: string}}
        Repr-Digest: {description: The SHA-256 of a record or raw block (RFC 9530)., schema: {type: string}}
      content: *binary
    Status:
      description: The node's status.
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Error:
      description: >-
        400 bad_request or hash_mismatch; 401 unauthorized; 403 forbidden; 404 not_found; 408 upload_timeout;
        409 refused; 413 too_large; 415 unsupported_media_type; 429 busy or quota_exceeded; 451 withheld; 500 internal;
        503 unavailable; 507 group_full.
      headers:
        Retry-After: {description: "Seconds to wait, with 429 and 503.", schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            required: [code, error]
            properties:
              hint: {type: string, description: A likely mistake of the client.}
              code: {type: string, enum: [bad_request, hash_mismatch, unauthorized, forbidden, not_found, upload_timeout, refused, precondition_failed, range_not_satisfiable, too_large, unsupported_media_type, busy, quota_exceeded, withheld, internal, unavailable, group_full]}
              error: {type: string}
              awaited_members: *awaitedMembers
  schemas:
    Hex256: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: A key or a position.}
    State: {type: string, enum: [joining, active, leaving, departed, revoked]}
    Range: {type: object, required: [first, last], properties: {first: *hex, last: *hex}}
    Receipt:
      type: object
      required: [fenwick_receipt, network, records, certificates]
      properties:
        fenwick_receipt: {type: integer, description: The format version., enum: [1]}
        network: *hex
        records:
          type: array
          items:
            type: object
            required: [key, size]
            properties:
              key: *hex
              size: *count
              signatures:
                type: array
                minItems: 5
                maxItems: 7
                items:
                  type: object
                  required: [signer, signed_at, signature]
                  properties:
                    signer: *hex
                    signed_at: {type: integer, description: Seconds since the Unix epoch.}
                    signature: {type: string, pattern: "^[0-9a-f]{128}$"}
              countersignatures:
                type: array
                description: The notaries' statements that the signers were the record's close group.
                items:
                  type: object
                  required: [notary, signed_at, group_signers, signature]
                  properties:
                    notary: *hex
                    signed_at: {type: integer}
                    group_signers: {type: integer, description: Bit i stands for element i of signatures.}
                    signature: {type: string, pattern: "^[0-9a-f]{128}$"}
              notary_error: {type: string, description: "Why the record has signatures but no countersignature. Ask again later for a notarized receipt."}
              error: {type: string, description: Why the record has no signatures.}
              awaited_members: *awaitedMembers
        certificates: {type: array, items: {type: object, required: [public_key, position, signature]}}
    Member:
      type: object
      required: [position, state]
      properties:
        position: *hex
        state: {$ref: "#/components/schemas/State"}
        ring_positions: &ringPositions
          type: array
          description: The position on each ring, or null for a ring that the node is not on.
          items: {type: string, nullable: true, pattern: "^[0-9a-f]{64}$"}
        certificate: {type: object, description: "The member's certificate, from which the authority can rebuild its ledger."}
        revocation:
          type: object
          description: Present if the member is revoked. Its disk counts as a copy until the loss is accepted or it has handed over.
          required: [loss_accepted, stolen, handed_over]
          properties:
            loss_accepted: {type: boolean}
            stolen: {type: boolean}
            handed_over: {type: boolean}
        revocation_signature: {type: string, description: "The authority's signature of the revocation, if the member is revoked."}
        evicted_seconds_ago: *count
        domain: *domain
        upload_allowance_bytes: *allowance
        public_key: *hex
        addresses: {type: array, nullable: true, items: {type: string}}
        incarnation: *count
        reach: &ranges {type: array, items: {$ref: "#/components/schemas/Range"}}
    Status:
      type: object
      required: [position, state, voting, record_count, surplus_count, pruned_count, used_bytes, capacity_bytes]
      properties:
        position: *hex
        state: {$ref: "#/components/schemas/State"}
        ring_positions: *ringPositions
        voting: {type: boolean}
        feature_level: *count
        max_feature_level: *count
        domain: *domain
        upload_allowance_bytes: *allowance
        uploaded_bytes: *count
        version_conflict: {type: string, description: "How the node's version or network file keeps it from voting, if it does."}
        not_voting_reason: {type: string}
        lacks_lease: {type: boolean}
        health: *health
        problems:
          type: array
          items: {type: object, properties: {code: {type: string}, health: *health, summary: {type: string}, advice: {type: string}}}
        progress:
          type: array
          items:
            type: object
            properties:
              activity: {type: string, enum: [join, return, repair, leave, reclaim]}
              done_bytes: *count
              total_bytes: *count
              bytes_per_second: *count
              seconds_left: *count
        version: {type: string}
        freed_bytes: *count
        replaced_count: {type: integer, minimum: 0, description: "Damaged copies that good ones have replaced, across restarts."}
        last_replaced_at: {type: string, format: date-time}
        surplus_age_seconds: *count
        live_copy_shares: *shares
        recent_requests: *requests
        neighbor_count: *count
        unreachable_neighbors: {type: array, items: *hex}
        synchronized: {type: boolean}
        catch_up_blocked: {type: boolean, description: The node is ready and votes in every cell but those of which too many holders do not respond.}
        awaited_members:
          type: array
          description: Up to 64 members for which the node's join, catch-up or repair waits.
          items: {type: object, properties: {position: *hex, reason: {type: string}}}
        responsibility: *ranges
        deferred: *ranges
        active_member_count: *count
        record_count: *count
        record_bytes: *count
        surplus_count: *count
        surplus_bytes: *count
        spare_count: *count
        spare_bytes: *count
        pruned_count: *count
        unreclaimed_bytes: *count
        used_bytes: *count
        capacity_bytes: *count
        usable_capacity_bytes: {type: integer, minimum: 0, description: "The capacity, or the used and the free space of the filesystem if that is less."}
        damaged_count: *count
        wanted_count: *count
        pending_rewrite_bytes: *count
        pending_write_bytes: *count
        counters: {type: object, description: Totals since the process started., additionalProperties: *count}
        handshake_count: {type: integer, minimum: 0, description: Connections to and from peers since the process started.}
        peer_call_counts: {type: object, description: Requests sent to peers since the process started by method., additionalProperties: *count}
        alarms: {type: array, items: {type: string}}
        blocked_cells:
          type: array
          items:
            type: object
            properties:
              range: {$ref: "#/components/schemas/Range"}
              record_count: *count
              reason: {type: string}
              waiting: {type: boolean, description: The holders are only catching up after a change of members.}
              members: {type: array, nullable: true, items: {type: object, properties: {position: *hex, reason: {type: string}}}}
