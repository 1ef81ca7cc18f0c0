# The S3 gateway

Status: current

A purpose-written handler, first on net/http and now on our own server (`http-server.md`), because the storage semantics, conditions and checksum verification would be our code under any S3 framework.

- **Refusal by default.** A route lists the parameters and option headers that it implements. With a list of unsupported features instead, each new S3 feature would be
  silently ignored; `PUT ?partNumber` would overwrite the object.
- **Signing** takes 1.4 µs and no allocation (`BenchmarkSignRequest`), with a cached signing key and an HMAC on the stack.
- **Grants** are bound to allocation IDs, and the client follows a name to a new allocation after a deletion. A check by name in the gateway alone would let a key reach
  a recreated bucket, so the client's handle checks the key on each ID that it resolves.
- **One write per response.** net/http's 4 KiB buffer splits the median response in two. A wrapper of the connection joined them. Its gain was not measured by itself.

First profile: studio mix, closed loop, 11,000 op/s, on a 32-core machine with a load average of 37 from other work, so only the proportions mean much. The gateway process
used about 250 µs per request. Shares of that: net/http outside the handler 16%, the handler with its synchronous client calls 29% (authentication 3%), the connections to
nodes 36%, the scheduler 11%. net/http's background read and header maps are the next things to remove in this package; fewer messages to nodes would gain more.
