openapi: 3.1.0
info:
  title: Seawall servers and tokens
  version: "1"
  description: The routes below /v1/servers and /v1/token of a node's admin port. See tenants.md.
servers:
  - url: http://127.0.0.1:7404
security:
  - token: []
paths:
  /v1/servers:
    get:
      operationId: listServers
      summary: List or search the named servers, in the order of their names
      security: [{token: ["servers:read"]}]
      parameters:
        - {name: search, in: query, schema: {type: string}, description: "A part of a name, tenant or address, or ADDRESS:PORT"}
        - {name: tenant, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The selected part of the matches
          content:
            application/json:
              schema:
                type: object
                required: [version, match_count, servers]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  match_count: {type: integer}
                  servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeServers
      summary: Put and delete many servers in one change
      security: [{token: ["servers:write"]}]
      parameters: &edit_parameters
        - {$ref: "#/components/parameters/author"}
        - {$ref: "#/components/parameters/request_id"}
        - {name: expected_version, in: query, schema: {type: integer}, description: Refuse unless this version is the newest}
        - {name: confirm, in: query, schema: {type: integer, enum: [0, 1]}, description: Apply a dangerous change}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                put: {type: array, items: {allOf: [{$ref: "#/components/schemas/Server"}, {required: [name]}]}}
                delete: {type: array, items: {type: string}}
      responses: &change_responses
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getServer
      summary: Read one server
      security: [{token: ["servers:read"]}]
      responses:
        "200":
          description: The server
          content: {application/json: {schema: {$ref: "#/components/schemas/Server"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putServer
      summary: Add or replace one server
      security: [{token: ["servers:write"]}]
      parameters: *edit_parameters
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Server"}}}
      responses: *change_responses
    delete:
      operationId: deleteServer
      summary: Remove one server, if it is listed, with its tenant and its customer rules
      security: [{token: ["servers:write"]}]
      parameters: *edit_parameters
      responses: *change_responses
  /v1/servers/{name}/rules:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getCustomerRules
      summary: Read a server's customer rules
      security: [{token: ["servers:read"]}]
      responses:
        "200":
          description: The rules
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putCustomerRules
      summary: Replace a server's customer rules
      security: [{token: ["firewall:write"]}]
      parameters: [{$ref: "#/components/parameters/author"}, {$ref: "#/components/parameters/request_id"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}
      responses: *change_responses
  /v1/servers/{name}/sessions:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listServerSessions
      summary: List the established sessions on a server's ports
      security: [{token: ["sessions:read"]}]
      parameters:
        - {name: client, in: query, schema: {type: string}, description: "An address, ADDRESS:PORT or a prefix"}
        - {name: protocol, in: query, schema: {enum: [tcp, udp]}}
        - {name: limit, in: query, schema: {type: integer, default: 1000}, description: At most 2000 for a tenant}
      responses:
        "200":
          description: The sessions
          content:
            application/json:
              schema:
                type: object
                required: [match_count, sessions]
                additionalProperties: false
                properties:
                  match_count: {type: integer}
                  sessions: {type: array, items: {$ref: "#/components/schemas/Session"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/traffic:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getServerTraffic
      summary: Read a server's inbound traffic over time, by default of the last hour. See traffic.md.
      security: [{token: ["attacks:read"]}]
      parameters: [{$ref: "#/components/parameters/since"}, {$ref: "#/components/parameters/until"}]
      responses:
        "200":
          description: The series
          content: {application/json: {schema: {$ref: "#/components/schemas/Traffic"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/attacks:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listServerAttacks
      summary: List the attacks on a server under its current tenant, the active ones first, then the newest
      security: [{token: ["attacks:read"]}]
      parameters:
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {name: active, in: query, schema: {type: integer, enum: [0, 1]}}
        - {name: limit, in: query, schema: {type: integer, default: 50}, description: At most 500 for a tenant}
      responses:
        "200":
          description: The attacks
          content:
            application/json:
              schema:
                type: object
                required: [attacks]
                additionalProperties: false
                properties:
                  attacks: {type: array, items: {$ref: "#/components/schemas/Attack"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/explain:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: explainClient
      summary: Classify one test packet from a client to each service of its IP version
      security: [{token: ["sessions:read"]}]
      parameters: [{$ref: "#/components/parameters/client"}]
      responses:
        "200":
          description: The verdicts
          content:
            application/json:
              schema:
                type: object
                required: [client, source, services]
                additionalProperties: false
                properties:
                  client: {type: string}
                  source: {type: string, description: "The client as an attack's blocked_sources name it: IPv6 by its /64"}
                  services: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/trace:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: traceClient
      summary: Watch a client's packets to this server at every filter, and reply afterwards
      security: [{token: ["sessions:read"]}]
      parameters:
        - {$ref: "#/components/parameters/client"}
        - {name: duration, in: query, schema: {type: string, default: 10s}, description: From 100ms to 30s}
      responses:
        "200":
          description: The verdicts
          content:
            application/json:
              schema:
                type: object
                required: [rows, missing_filter_count]
                additionalProperties: false
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
                  missing_filter_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/token:
    get:
      operationId: getOwnToken
      summary: Describe the caller's token
      responses:
        "200":
          description: The token
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens
      security: [{token: [admin]}]
      responses:
        "200":
          description: The tokens
          content:
            application/json:
              schema:
                type: object
                required: [version, tokens]
                additionalProperties: false
                properties:
                  version: {type: integer}
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token. After a 503, revoke its name and create it again.
      security: [{token: [admin]}]
      parameters: [{$ref: "#/components/parameters/author"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {$ref: "#/components/schemas/Name"}
                scopes: {$ref: "#/components/schemas/Scopes"}
                tenant: {$ref: "#/components/schemas/Tenant"}
                expires: {type: [string, "null"], description: "A duration such as 90d, or an RFC 3339 time"}
      responses:
        "200":
          description: The token, with the only copy of its text
          content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Token"}, {required: [token]}]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      operationId: revokeToken
      summary: Revoke a token, if it exists
      security: [{token: [admin]}]
      parameters: [{$ref: "#/components/parameters/author"}, {$ref: "#/components/parameters/request_id"}]
      responses: *change_responses
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}}
    since: {name: since, in: query, schema: {type: string}, description: "An RFC 3339 time, or a duration ago such as 90m or 7d"}
    until: {name: until, in: query, schema: {type: string}, description: Like since}
    client: {name: client, in: query, required: true, schema: {type: string}, description: "An address or ADDRESS:PORT"}
    author: {name: author, in: query, schema: {type: string}, description: For the history. A named token is its own author.}
    request_id: {name: request_id, in: query, schema: {type: string}, description: The same request with the same id takes effect once}
  responses:
    Change:
      description: The change is active
      content:
        application/json:
          schema:
            type: object
            required: [version, changed]
            additionalProperties: false
            properties:
              version: {type: integer}
              changed: {type: boolean}
              server_count: {type: integer}
              rules_version: {type: integer}
              notes: {type: array, items: {type: string}}
    Error:
      description: A failure. After 503, a change may still take effect.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            additionalProperties: false
            properties:
              error: {type: string}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}
    Tenant: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
    Server:
      type: object
      required: [addresses]
      additionalProperties: false
      properties:
        name: {type: string}
        tenant: {$ref: "#/components/schemas/Tenant"}
        rule_count: {type: integer, readOnly: true}
        addresses:
          type: array
          minItems: 1
          items:
            type: object
            required: [address, services]
            additionalProperties: false
            properties:
              address: {type: string}
              services: {type: array, items: {type: string, examples: ["udp/27015-27020:source"]}}
              limits: {type: string, default: default}
              mode: {enum: [enforce, observe, bypass], readOnly: true}
              is_on_demand: {type: boolean, readOnly: true, description: Its packets pass the filters only while it is diverted}
    RuleList:
      type: object
      required: [rules]
      additionalProperties: false
      properties:
        rules_version: {type: integer, description: "In a PUT: refuse with 409 if the rules have changed since"}
        rules: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Rule"}}
    Rule:
      type: object
      required: [action]
      additionalProperties: false
      properties:
        name: {$ref: "#/components/schemas/Name"}
        action: {enum: [deny, block]}
        source: {$ref: "#/components/schemas/Prefixes"}
        source_not: {$ref: "#/components/schemas/Prefixes"}
        protocol: {enum: [tcp, udp]}
        source_port: {$ref: "#/components/schemas/Ranges"}
        destination_port: {$ref: "#/components/schemas/Ranges"}
        length: {$ref: "#/components/schemas/Ranges"}
        payload: {type: string, examples: ["ff ff ff ff 'getstatus'"]}
        payload_offset: {type: integer}
        until: {type: string, format: date-time}
    Prefixes: {type: [array, string], minItems: 1, items: {type: string, examples: ["192.0.2.0/24"]}}
    Ranges: {type: [array, string, integer], minItems: 1, maxItems: 16, items: {type: [string, integer], examples: ["1900-1901"]}}
    Session:
      type: object
      required: [protocol, client, server, proof, timeout_class, expires_in_seconds]
      additionalProperties: false
      properties:
        protocol: {enum: [tcp, udp]}
        client: {type: string}
        server: {type: string}
        proof: {type: string}
        timeout_class: {type: string}
        expires_in_seconds: {type: integer}
    Volume:
      type: object
      required: [forwarded_packets, forwarded_bytes, dropped_packets, dropped_bytes]
      properties:
        forwarded_packets: {type: integer}
        forwarded_bytes: {type: integer}
        dropped_packets: {type: integer}
        dropped_bytes: {type: integer}
        time: {type: string, format: date-time, description: The start of a point}
        seconds: {type: number, description: The measured part of a point's step}
    Traffic:
      type: object
      required: [server_name, tenant, since, until, step_seconds, points, totals, drop_reasons]
      additionalProperties: false
      properties:
        server_name: {type: string}
        tenant: {$ref: "#/components/schemas/Tenant"}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        step_seconds: {type: integer}
        points: {type: array, items: {$ref: "#/components/schemas/Volume"}}
        totals: {$ref: "#/components/schemas/Volume"}
        drop_reasons: {$ref: "#/components/schemas/Breakdown"}
    Breakdown:
      type: array
      items:
        type: object
        required: [name, packets]
        additionalProperties: false
        properties:
          name: {type: string}
          packets: {type: integer}
          share: {type: number}
          description: {type: string}
    Attack:
      type: object
      description: attacks.md describes these fields and the other figures
      required: [id, target, server_name, tenant, is_active, start, end, packets, stopped_packets, vectors, stop_reasons]
      properties:
        id: {type: string}
        target: {type: string}
        server_name: {type: string}
        tenant: {$ref: "#/components/schemas/Tenant"}
        is_active: {type: boolean}
        start: {type: string, format: date-time}
        end: {type: [string, "null"], format: date-time}
        peak_packets_per_second: {type: integer}
        peak_bits_per_second: {type: integer}
        packets: {type: integer}
        stopped_packets: {type: integer}
        vectors: {$ref: "#/components/schemas/Breakdown"}
        top_sources: {$ref: "#/components/schemas/Breakdown"}
        stop_reasons: {$ref: "#/components/schemas/Breakdown"}
    Verdict:
      type: object
      required: [protocol, server, verdict, is_refusal, is_observed, reason, rule, description]
      additionalProperties: false
      properties:
        protocol: {type: string}
        server: {type: string}
        verdict: {type: string}
        is_refusal: {type: boolean}
        is_observed: {type: boolean, description: Only observe mode forwards it}
        reason: {type: string, description: See verdicts.md}
        rule: {type: string, description: Empty if no rule decided}
        description: {type: string}
        until: {type: string, format: date-time, description: The end of a timed block of the site; not in a trace}
        client: {type: string, description: Only in a trace}
        packets: {type: integer, description: Only in a trace}
    Scopes:
      type: array
      items:
        enum: [admin, "status:read", "servers:read", "servers:write", "rules:read", "rules:write", "blocks:write",
               "firewall:write", "attacks:read", "sessions:read", "packets:read"]
    Token:
      type: object
      required: [name, scopes, tenant, expires]
      additionalProperties: false
      properties:
        name: {$ref: "#/components/schemas/Name"}
        scopes: {$ref: "#/components/schemas/Scopes"}
        tenant: {$ref: "#/components/schemas/Tenant"}
        created: {type: string, format: date-time}
        expires: {type: [string, "null"], format: date-time}
        token: {type: string, description: Only in the reply to its creation}
        version: {type: integer}
        changed: {type: boolean}
