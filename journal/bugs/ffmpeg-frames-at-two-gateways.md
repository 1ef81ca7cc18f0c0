# ffmpeg's frames conflicted at two gateways, or filled their bucket's share

The first was left open by [an earlier fix](ffmpeg-behind-connection-pool.md). The second was found during [work that was not merged](../unmerged-work.md). Both by a model.

**How it showed.** Behind a balancer that used two gateways in turn, the last frame of `ffmpeg -update 1` got 409 in about half of the runs, and ffmpeg exited with 0. At one gateway, frames that waited behind a slow one made the last get 503.

**Cause.** Each gateway knew only its own frames. A superseded frame noticed that only at its turn, and counted as a request until then.

**Fix.** After a conflict, a frame [asks the other gateways](../gateways-ask-each-other.md). It follows an earlier frame of its machine, and yields to a later one. Its first commit is checked also with `last-writer-wins`, or it could replace a later frame.
A waiting frame ends as soon as a later one arrives.

Small frames were then still misordered (`s3_ffmpeg_last_frame_is_lost_across_gateways`, found by an independent test): a request that was under a kernel tick old counted from its read, which is later by each gateway's own scheduling delay.
The gateway now always reads the packet's timestamp. That script lost 6 of 40 last frames before, and none of 160 after. It costs one system call for each request, and `TestArrivalTimeIsPreciseWithinATick` covers it.
Between two machines, the order of such frames is only as exact as their clocks agree, so docs/s3.md still recommends one gateway for each client.

**Tests.** `TestS3/balanced-frames` and `TestGatewayWithFewRequests/superseded-frames`. `TestS3/balanced-conflict` guards the conflict with another client's save.

**Cost.** Such a frame takes a second commit, and so does one that conflicts with another client.
