# `ffmpeg -update 1` sends frames milliseconds apart through an HTTP proxy: the proxy reorders them, so an earlier frame stays

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/s3_ffmpeg_last_frame_is_lost_behind_nginx.py`.

**Class:** loss. It also shows on ddfcc8e (9 of 40 runs, and now 7 of 40): the fix of an earlier bug is incomplete. **Promises:** S23, and the load balancer's settings in docs/s3.md; README.md says that balancing by the client's address avoids the loss. **Trigger:** plain use behind nginx, with one gateway and exactly those settings.

**Steps:** `ffmpeg -update 1` writes 30 bitmaps of 690 KB to one key through nginx with 4 workers.

**Expected:** the object is the last frame. **Got:** an earlier frame, and ffmpeg exits with 0. With `keepalive` it showed in 1 of 12 runs (11 of 12 on ddfcc8e), and with small JPEG frames in none of 24.

**Control** (no proxy): passes.

**Cause:** nginx buffers concurrent requests, and forwards them in any order. `putInOrder` takes the order at the gateway for that of the client. `testFFmpeg` skips its `-update` cases behind the proxy for this reason, but no document says so.

**Fix:** the gateway cannot know that order unless the proxy sends it, for example nginx's time of acceptance in a header. Otherwise state the limit among the known issues, and recommend a TCP balancer or `-re`.
