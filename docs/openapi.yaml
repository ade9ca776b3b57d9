openapi: 3.1.0
info:
  title: Tidewater
  version: "1"
  description: |
    The HTTP calls of an operator or a follower. Any web page may call them.
    A query parameter that a call does not take is `malformed`. The health paths answer every method alike, but for a browser's preflight.
    Verify receipts and pages against the genesis file, as wire-format.md says; no other answer is signed.
    errors.md describes the error codes and the limits.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: "{node}"
    variables:
      node: {default: "http://127.0.0.1:7200", description: "An operator's client_url, or a follower's address."}
security: []
paths:
  /v1/transactions:
    post:
      operationId: submit
      summary: Submit a transaction and wait for its receipt
      description: |
        One call to one node has NO FAIRNESS PROMISE, since that node sees the transaction first and can delay it.
        The answer says so in the header Tidewater-Fairness. For a fair position, call every operator at once with forward=false.
        Submitting again is safe, and gives the same position.
      parameters:
        - name: wait
          in: query
          description: If false, answer 202 once 2f+1 operators have listed the transaction in time, or it is known to be final. A follower knows only the latter. After 3 s the answer is `timeout`.
          schema: {type: boolean, default: true}
        - name: timeout_ms
          in: query
          description: How long to wait for the receipt. More than 120000 counts as that, and 0 as wait=false.
          schema: {type: integer, minimum: 0, default: 30000}
        - name: forward
          in: query
          description: Set it to false only if you send the transaction to every operator yourself. A follower forwards it all the same, and says so in the header.
          schema: {type: boolean, default: true}
        - name: Tidewater-Pass
          in: header
          description: The account's pass, in hex, on a network that has issuers.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [transaction]
              properties:
                transaction: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "202":
          description: Accepted. It will be ordered even if this node and its disk are lost. Only a receipt is proof.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {$ref: "#/components/schemas/Bytes32"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bundles:
    post:
      operationId: submitBundle
      summary: Submit a bundle and wait for the receipt of each call
      description: |
        All that is said of POST /v1/transactions and its parameters holds here too.
      parameters:
        - {name: wait, in: query, schema: {type: boolean, default: true}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, default: 30000}}
        - {name: forward, in: query, schema: {type: boolean, default: true}}
        - {name: Tidewater-Pass, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [bundle]
              properties:
                bundle: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200":
          description: The receipts, in the order of the calls.
          content:
            application/json:
              schema:
                type: object
                required: [receipts]
                properties:
                  receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        "202":
          description: Accepted. The ID is the bundle's, which is also its first call's.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {$ref: "#/components/schemas/Bytes32"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{id}:
    get:
      operationId: getReceipt
      summary: Get a final transaction's receipt
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/never/{id}:
    get:
      operationId: getNever
      summary: Get signed statements that an ID has no position, and can get none
      description: |
        An operator gives its own statement. Those of f+1 operators of one epoch are a proof, which a follower gives whole.
        The answer is not_found if the ID has a position, and timeout while it may get one.
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: Statements that list the ID. docs/wire-format.md says how to verify them.
          content:
            application/json:
              schema:
                type: object
                required: [id, statements]
                properties:
                  id: {$ref: "#/components/schemas/Bytes32"}
                  statements: {type: array, items: {$ref: "#/components/schemas/Never"}}
  /v1/clock:
    get:
      operationId: getClocks
      summary: Get the operators' clocks, signed over a nonce
      description: The answer has the clocks of 2f+1 operators, or is behind. With hops=0 an operator gives only its own.
      parameters:
        - {name: nonce, in: query, required: true, description: 32 fresh random bytes., schema: {$ref: "#/components/schemas/Bytes32"}}
        - {name: hops, in: query, description: How many nodes may pass the nonce on., schema: {type: integer, minimum: 0, maximum: 8, default: 8}}
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: Signed clocks. docs/wire-format.md says how to verify them.
          content:
            application/json:
              schema:
                type: object
                required: [clocks]
                properties:
                  clocks: {type: array, items: {$ref: "#/components/schemas/SignedClock"}}
  /v1/transactions/{id}:
    get:
      operationId: getTransaction
      summary: Get a final transaction by its ID
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Error"}
  /v1/positions/{position}:
    get:
      operationId: getPosition
      summary: Get the transaction at a position
      parameters:
        - {name: position, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Error"}
  /v1/feed:
    get:
      operationId: getFeed
      summary: Get a page of the feed
      description: |
        A page has at least one entry, and may have fewer than the limit even when more exist.
        Ask next for the position after its last. At the end of the feed the answer is not_found.
      parameters:
        - {name: from, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - name: limit
          in: query
          description: More than 1000 counts as that.
          schema: {type: integer, minimum: 1, default: 1000}
      responses:
        "200":
          description: Consecutive entries, their transactions and one proof for them all.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/selection:
    get:
      operationId: getSelection
      summary: Get all calls of one account or topic from a follower, with proof that none is missing
      description: |
        Give account or topic. An operator answers not_found. If too few operators can sign, the answer is not_enabled.
        An answer ends after about 512 KiB or 64 excerpts. One with no call comes after about 1 s, and one with no excerpt after 5 s.
      parameters:
        - {name: account, in: query, schema: {$ref: "#/components/schemas/Bytes32"}}
        - {name: topic, in: query, schema: {type: integer, minimum: 0, maximum: 65535}}
        - {name: from, in: query, description: The first position. The default is 0., schema: {$ref: "#/components/schemas/Count"}}
        - {name: wait, in: query, description: Wait for calls that are not ordered yet., schema: {type: boolean, default: true}}
      responses:
        "200":
          description: Excerpts. docs/wire-format.md says how to verify them.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sections:
    get:
      operationId: getSignedSection
      summary: Get operators' signatures of a section, as a follower does
      description: The answer has the votes of f+1 operators. With hops=0 an operator gives only its own.
      parameters:
        - {name: from, in: query, required: true, description: The first position., schema: {$ref: "#/components/schemas/Count"}}
        - {name: to, in: query, required: true, description: "The position after the last, at most 65,536 higher.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: hops, in: query, description: How many nodes may pass the request on., schema: {type: integer, minimum: 0, maximum: 8, default: 8}}
      responses:
        "200":
          description: The section's head and root, and the votes.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, time, leaves, root, votes]
                properties:
                  from: {$ref: "#/components/schemas/Count"}
                  to: {$ref: "#/components/schemas/Count"}
                  time: {$ref: "#/components/schemas/Stamp"}
                  leaves: {$ref: "#/components/schemas/Count"}
                  root: {$ref: "#/components/schemas/Bytes32"}
                  votes:
                    type: array
                    items:
                      type: object
                      required: [epoch, operator, signature]
                      properties:
                        epoch: {$ref: "#/components/schemas/Count"}
                        operator: {$ref: "#/components/schemas/Count"}
                        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls:
    get:
      operationId: getCalls
      summary: Search a follower for one account's calls, forward or backward
      description: |
        Each call is proven, but only /v1/selection proves that none is missing. An operator answers not_found.
        A page ends after 64 calls, about 512 KiB or 100 ms of searching, so it may be empty though more calls exist. Go on at `next`.
        The follower has an index of the last 50 million positions since it started, in 250 MB of memory. It searches its disk for earlier ones, but not its bucket.
        A follower that lags answers behind in place of an empty last page. It keeps at most 16,384 HTTP connections.
      parameters:
        - {name: account, in: query, required: true, schema: {$ref: "#/components/schemas/Bytes32"}}
        - {name: from, in: query, description: The first position. The default is 0., schema: {$ref: "#/components/schemas/Count"}}
        - {name: before, in: query, description: "In place of from: search backward from this position, which is left out.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: wait, in: query, description: "At the end of the feed, wait up to 10 s for the account's next call.", schema: {type: boolean, default: true}}
      responses:
        "200":
          description: The calls in the order of the search, and the next request's from or before.
          content:
            application/json:
              schema:
                type: object
                required: [calls, next]
                properties:
                  calls: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/FoundCall"}}
                  next: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stream:
    get:
      operationId: openStream
      summary: Open the binary WebSocket stream
      description: wire-format.md describes its frames.
      parameters:
        - {name: blocks, in: query, description: With 1 no page joins several blocks under one certificate., schema: {$ref: "#/components/schemas/Count"}}
        - {name: ordered, in: query, deprecated: true, description: Ignored. Clients of release 0.6.0 send it., schema: {$ref: "#/components/schemas/Count"}}
        - {name: settled, in: query, description: With 1 a reader of the feed also gets the certificates of blocks that add nothing., schema: {$ref: "#/components/schemas/Count"}}
        - {name: never, in: query, description: With 1 a signed statement of never replaces the refusal expired., schema: {$ref: "#/components/schemas/Count"}}
        - {name: quiet, in: query, description: With 1 the node sends no Heads while the stream is idle., schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "101": {description: The stream is open.}
        4XX:
          description: The request is not a WebSocket handshake.
          content:
            text/plain: {schema: {type: string}}
        "503": {$ref: "#/components/responses/Error"}
  /v1/reports:
    get:
      operationId: getReports
      summary: Get final blocks with the operators' signed reports
      description: Operators serve this, and followers with `--keep-reports`. It is what `tidewater audit` reads. An operator that lacks a block of the range refuses with `not_held`, `pruned` or `not_found`. If it meets damage after it has begun, it breaks the connection.
      parameters:
        - {name: from, in: query, description: The first height., schema: {$ref: "#/components/schemas/Count"}}
        - {name: to, in: query, description: The last height. The default is the latest. The operator waits up to 2 s for it., schema: {$ref: "#/components/schemas/Count"}}
        - {name: partial, in: query, description: With 1 the operator passes over the blocks that it lacks., schema: {$ref: "#/components/schemas/Count"}}
        - {name: copy, in: query, description: "With 1 it passes over pruned blocks too, and adds every checkpoint, as a follower needs.", schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: A binary stream of blocks.
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Error"}
  /v1/explanations/{id}:
    get:
      operationId: explainCall
      summary: Have a follower audit what became of one call
      description: |
        Only a follower with `--support` serves this, and the page at /support/. It runs one audit at a time, for at most a minute, and answers limit meanwhile.
        The answer is not_held until it has the reports, and pruned if its disk does not keep them.
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200": {$ref: "#/components/responses/Explained"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explanations/{id}/{other}:
    get:
      operationId: explainPair
      summary: Have a follower audit why one of two ordered calls came first
      description: All that is said of one call holds here too.
      parameters:
        - {$ref: "#/components/parameters/ID"}
        - {name: other, in: path, required: true, schema: {$ref: "#/components/schemas/Bytes32"}}
      responses:
        "200": {$ref: "#/components/responses/Explained"}
        default: {$ref: "#/components/responses/Error"}
  /v1/refs/{id}:
    get:
      operationId: findRef
      summary: Have a follower find the first entry with a ref
      description: Only a follower with `--support` serves this. The answer is timeout after 10 s, and pruned if its disk lacks some entries of that time.
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200":
          description: The entry, with no proof.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Entry"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/doors:
    get:
      operationId: getDoors
      summary: Get the client URLs of this operator's live doors
      responses:
        "200":
          description: The URLs. A follower lists none.
          content:
            application/json:
              schema: {type: object, required: [doors], properties: {doors: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/certificate:
    get:
      operationId: getCertificate
      summary: Get this node's newest certificate
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: The certificate.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Certificate"}
  /v1/expiries:
    get:
      operationId: getExpiries
      summary: Get this node's unsigned word on what can no longer be ordered
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: No transaction or bundle that expires in a closed period takes a position from size on.
          content:
            application/json:
              schema:
                type: object
                required: [size, closed]
                properties:
                  size: {$ref: "#/components/schemas/Count"}
                  closed:
                    type: array
                    maxItems: 1024
                    items:
                      type: object
                      required: [from, to]
                      properties:
                        from: {$ref: "#/components/schemas/Stamp"}
                        to: {$ref: "#/components/schemas/Stamp"}
  /v1/issuers:
    get:
      operationId: getIssuers
      summary: Get the issuers whose passes this node takes
      description: With none, calls need no passes. The answer is not signed.
      responses:
        "200":
          description: The issuers in force, and the free part.
          content:
            application/json:
              schema:
                type: object
                required: [free, issuers]
                properties:
                  free: {$ref: "#/components/schemas/Quota"}
                  issuers:
                    type: array
                    items:
                      type: object
                      required: [key, total, url]
                      properties:
                        key: {$ref: "#/components/schemas/Bytes32"}
                        total: {$ref: "#/components/schemas/Quota"}
                        url: {type: string, description: Where to get a pass. It may be empty.}
        default: {$ref: "#/components/responses/Error"}
  /v1/reserved:
    get:
      operationId: getReserved
      summary: Get the reserved rates that this node applies
      description: Among issuers, each counts as a pass. Followers learn them here, and answer `not_found` until they have. The answer is not signed.
      responses:
        "200":
          description: Calls a second, by account.
          content:
            application/json:
              schema:
                type: object
                required: [rates]
                properties:
                  rates: {type: object, additionalProperties: {type: number}}
        default: {$ref: "#/components/responses/Error"}
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: Get this node's genesis
      description: Compare its network ID with one that you trust before you verify anything against it.
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: The genesis file.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Genesis"}
  /v1/committees/{epoch}:
    get:
      operationId: getHandover
      summary: Get the proof of which committee took over in an epoch
      parameters:
        - {name: epoch, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: The handover.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Handover"}
        default: {$ref: "#/components/responses/Error"}
  /v1/committees:
    post:
      operationId: submitChange
      summary: Hand an operator the next committee, with a quorum's approvals
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [committee, approvals]
              properties:
                committee: {$ref: "#/components/schemas/Committee"}
                approvals: {type: array, items: {$ref: "#/components/schemas/Vote"}}
      responses:
        "202":
          description: The operator will pass it on. The answer has the committee's hash.
          content:
            application/json:
              schema:
                type: object
                required: [committee]
                properties:
                  committee: {$ref: "#/components/schemas/Bytes32"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get this node's account of itself
      responses:
        default: {$ref: "#/components/responses/Error"}
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
  /health/live:
    get:
      operationId: getLive
      summary: Check that the process serves
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {type: object, required: [live], properties: {live: {type: boolean}}}
  /health/serving:
    get:
      operationId: getServing
      summary: Check that the node is in step and its feed at most 2 s late
      responses:
        "200":
          description: It is.
          content:
            application/json:
              schema: {type: object, required: [serving], properties: {serving: {type: boolean}}}
        "503": {$ref: "#/components/responses/Error"}
  /health/ready:
    get:
      operationId: getReady
      summary: Check that the node is serving and, if it is an operator, holds all the history that it ought to
      responses:
        "200":
          description: It is.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        "503": {$ref: "#/components/responses/Error"}
components:
  parameters:
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Bytes32"}}
  responses:
    Receipt:
      x-go-name: ReceiptAnswer
      description: The proof of a final position.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Receipt"}
    Found:
      description: A receipt, with its format 1 transaction or the proof of its call.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/FoundCall"}
    Explained:
      description: What `tidewater audit --explain` prints, and one field of its JSON. Nothing in it is signed.
      content:
        application/json:
          schema:
            type: object
            required: [text]
            properties:
              text: {type: string}
              story: {type: object, description: For one call.}
              explanation: {type: object, description: For a pair.}
    Error:
      x-go-name: Failure
      description: A failure. Statuses 429 and 503 come with Retry-After.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
  schemas:
    Quota:
      type: object
      description: What may be sent in a second.
      required: [calls, bytes]
      properties:
        calls: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
    Bytes32: {type: string, pattern: "^[0-9a-f]{64}$"}
    Count: {type: integer, format: int64, minimum: 0}
    Stamp: {type: string, pattern: "^[0-9]+$", description: Units of 100 ns; since 1970 if it is a time.}
    Transaction: {type: string, pattern: "^([0-9a-f]{2})+$", description: The signed bytes in hex.}
    Hashes: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
    Entry:
      type: object
      required: [position, batch, time, id, ref]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        batch: {$ref: "#/components/schemas/Count"}
        time: {$ref: "#/components/schemas/Stamp"}
        id: {$ref: "#/components/schemas/Bytes32"}
        ref: {$ref: "#/components/schemas/Bytes32"}
    Certificate:
      type: object
      required: [view, block, result, votes]
      properties:
        view: {$ref: "#/components/schemas/Count"}
        block: {$ref: "#/components/schemas/Bytes32"}
        result:
          type: object
          required: [height, size, root, batches, time, floor, checkpoint]
          properties:
            height: {$ref: "#/components/schemas/Count"}
            size: {$ref: "#/components/schemas/Count"}
            root: {$ref: "#/components/schemas/Bytes32"}
            batches: {$ref: "#/components/schemas/Count"}
            time: {$ref: "#/components/schemas/Stamp"}
            floor: {$ref: "#/components/schemas/Stamp"}
            checkpoint: {$ref: "#/components/schemas/Bytes32"}
        votes: {type: array, items: {$ref: "#/components/schemas/Vote"}}
    Vote:
      type: object
      required: [operator, signature]
      properties:
        operator: {$ref: "#/components/schemas/Count"}
        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Never:
      type: object
      required: [epoch, operator, signature, ids, index, lists, path]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        operator: {$ref: "#/components/schemas/Count"}
        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
        ids: {$ref: "#/components/schemas/Hashes"}
        index: {$ref: "#/components/schemas/Count"}
        lists: {$ref: "#/components/schemas/Count"}
        path: {$ref: "#/components/schemas/Hashes"}
    SignedClock:
      type: object
      required: [epoch, operator, signature, time, steps]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        operator: {$ref: "#/components/schemas/Count"}
        signature: {type: string, pattern: "^[0-9a-f]{128}$"}
        time: {$ref: "#/components/schemas/Stamp"}
        steps: {type: array, items: {$ref: "#/components/schemas/NonceStep"}}
    NonceStep:
      type: object
      required: [index, nonces, path]
      properties:
        index: {$ref: "#/components/schemas/Count"}
        nonces: {$ref: "#/components/schemas/Count"}
        path: {$ref: "#/components/schemas/Hashes"}
    Receipt:
      type: object
      required: [version, entry, path, certificate]
      properties:
        version: {type: integer, const: 1}
        entry: {$ref: "#/components/schemas/Entry"}
        path: {$ref: "#/components/schemas/Hashes"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    FoundCall:
      type: object
      required: [receipt]
      properties:
        transaction: {$ref: "#/components/schemas/Transaction"}
        call: {type: string, pattern: "^([0-9a-f]{2})+$", description: "One call of a bundle, in place of transaction. wire-format.md gives its bytes."}
        receipt: {$ref: "#/components/schemas/Receipt"}
    Page:
      type: object
      required: [certificate, entries, transactions, proof]
      properties:
        certificate: {$ref: "#/components/schemas/Certificate"}
        entries: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Entry"}}
        transactions:
          type: array
          description: The signed bytes of each entry in hex, or an empty string for a call of a bundle.
          items: {type: string, pattern: "^([0-9a-f]{2})*$"}
        bundles:
          type: array
          description: Each bundle that has a call in the page, once and whole.
          items:
            type: object
            required: [position, bundle]
            properties:
              position: {type: integer, format: int64, minimum: 0, description: "That of its first call, which may lie before the page."}
              bundle: {type: string, pattern: "^([0-9a-f]{2})+$"}
        proof: {$ref: "#/components/schemas/Hashes"}
    Genesis:
      type: object
      required: [version, name, epoch, operators, leaders, params]
      properties:
        version: {type: integer, const: 1}
        name: {type: string}
        epoch: {$ref: "#/components/schemas/Count"}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
        leaders: {type: array, items: {$ref: "#/components/schemas/Count"}}
        params: {$ref: "#/components/schemas/Params"}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
    Operator:
      type: object
      required: [name, key, peer_address, client_url]
      properties:
        name: {type: string}
        key: {$ref: "#/components/schemas/Bytes32"}
        peer_address: {type: string}
        client_url: {type: string}
    Params:
      type: object
      required: [tick_ms, hold_ms, deadline_ms, max_expiry_ms, max_payload]
      additionalProperties: {$ref: "#/components/schemas/Count"}
    Committee:
      type: object
      required: [network, epoch, operators, leaders, params]
      properties:
        network: {$ref: "#/components/schemas/Bytes32"}
        epoch: {$ref: "#/components/schemas/Count"}
        operators: {type: array, items: {$ref: "#/components/schemas/Operator"}}
        leaders: {type: array, items: {$ref: "#/components/schemas/Count"}}
        params: {$ref: "#/components/schemas/Params"}
    Handover:
      type: object
      required: [committee, block, certificate]
      properties:
        committee: {$ref: "#/components/schemas/Committee"}
        block: {$ref: "#/components/schemas/Bytes32"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Status:
      type: object
      required: [version, network, serving, ready, clock, height, size, time, first, lag_ms, streams, account_allowance, account_advice]
      properties:
        version: {type: integer, const: 1}
        network: {$ref: "#/components/schemas/Bytes32"}
        epoch: {$ref: "#/components/schemas/Count"}
        release: {type: string, description: The version of the program.}
        commit: {type: string, description: What the node was built from.}
        serving: {type: boolean, description: As /health/serving.}
        ready: {type: boolean, description: As /health/ready.}
        reason: {type: string, description: Why the node is not ready.}
        clock: {$ref: "#/components/schemas/Stamp"}
        height: {$ref: "#/components/schemas/Count"}
        size: {$ref: "#/components/schemas/Count"}
        time: {$ref: "#/components/schemas/Stamp"}
        first: {type: integer, description: The position after the last that this node leaves out by its settings.}
        kept:
          type: array
          maxItems: 128
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
          description: The positions on its disk or in its bucket. Each range is its first position and the one after its last. The first of 128 may have gaps.
        lag_ms: {type: integer, description: How far the final time trails the clock. A follower reports 0.}
        streams: {type: integer}
        account_allowance: {type: number, description: Transactions a second that an account with no history can get in now.}
        account_advice: {type: number, description: Transactions a second that one account is asked to keep to. It is under 20000 only in an overload.}
        node: {type: object, description: Details for people and tools. Its fields may change.}
    Error:
      type: object
      required: [code, message, retry, final]
      properties:
        code:
          type: string
          description: The list is open. Handle a code that you do not know by retry and final.
          examples: [malformed, unsupported_version, too_large, wrong_network, bad_signature, expired, expiry_too_far, busy,
            rate_limited, behind, not_found, pruned, not_held, limit, timeout, internal, not_enabled, no_pass, over_pass, over_issuer]
        message: {type: string}
        retry: {type: boolean, description: The same request to the same node may succeed later.}
        final: {type: boolean, description: Every honest node gives this answer to the same bytes.}
