# Behind a load balancer, ffmpeg's saves were dropped

Found by an independent test of the clients, by a model.

**How it showed.** `s3_ffmpeg_put_refused_behind_connection_pool`: behind nginx with a pool of connections, 11 of 20 sequential saves got 409, and ffmpeg exited with 0.

**Cause.** The gateway ordered one machine's PUTs by the number of their connection. A proxy uses its idle connections in any order. It is also the peer of every request, so all machines with one key shared a sequence, and their overlaps got no conflict.

**Fix.** PUTs are ordered by their arrival. Only two that each have a connection of their own, by `Connection: close` or by arriving within 50 ms of it, keep the order of those, which is exact even after a lost packet. `X-Forwarded-For` names the machine.
Nothing else depends on a connection's identity: the peer's address is otherwise only logged, and a connection that a proxy keeps open only leaves the ordinary conflict check in effect.

| Option | Verdict |
|---|---|
| Number a request when its handler starts | Not built. After a pause of the gateway, handlers start in any order |
| Order all by arrival | Not built. An arrival time is only as exact as a kernel tick, and ffmpeg's frames can be closer |
| Trust only connections with `Connection: close` | Merged first. Some releases of nginx omit that header without a pool, where an earlier trial had lost the last of 100 frames in 5 of 10 runs |
| Skip a frame only once a later one is stored | Not built. Frames would queue without bound, and the last would get `SlowDown` |

**Tests.** `TestS3/pooled-ffmpeg-puts` and `proxied-ffmpeg-puts`. `test/s3clients` also runs each client through a pooling proxy with two gateways.

**Cost.** None measured.

**Left open.** Frames that reached different gateways conflicted until [a later fix](ffmpeg-frames-at-two-gateways.md).
A pool can itself reorder frames that are milliseconds apart. Machines behind one NAT address with one key still share a sequence.
