# `ffmpeg -update 1` sends frames milliseconds apart through a proxy that buffers requests: it reorders them, so an earlier frame stays

Status: open for such a proxy. [A second reading](../second-reading.md) found the argument below, that no server can prevent it, sound. Found by a model.
Its expected-failure test is `test/knownbugs/testdata/s3_ffmpeg_last_frame_is_lost_behind_nginx.py`.
It at first sampled the race, and missed it in three runs of CI. It now delays the end of the first of two frames by 2 s. With `proxy_request_buffering off`, the same delay keeps the last frame.

**How it showed.** `ffmpeg -update 1` wrote 30 bitmaps of 690 KB to one key through nginx, with the settings that docs/s3.md then gave. In 7 of 40 runs the object was an earlier frame, and ffmpeg exited with 0.

**Cause.** nginx reads the bodies of concurrent requests first, and forwards each when it is complete. The gateway takes the order of arrival for that of the client.

**Argument.** ffmpeg's PUTs have equal headers, with no time and no number, and each has its own connection. Suppose that a proxy forwards frame 30, and then frame 29.
The gateway receives the bytes and the times that it would receive if ffmpeg had sent those two pictures in that order, when it must keep the second. This is the delayed write of the fault model.
So only the proxy can keep the order, or report it.

**Attempts.** A server behind nginx 1.22 recorded what a gateway could order by, for 100 runs of 30 frames at a load average of 80 to 95. The figures are adjacent frames out of order, among 2,900, and then runs with a wrong last frame.

| Workers | `proxy_request_buffering` | By arrival | By a header with `$connection` | By a header with `$msec` and `$request_time` |
|---|---|---|---|---|
| 4 | on | 162, 9 | 0, 0 | 18, 0 |
| 1 | on | 279, 13 | 0, 0 | 18, 0 |
| 4 | off | 8, 0 | 1, 0 | 5, 0 |
| 1 | off | 0, 0 | 0, 0 | 0, 0 |

A header needs a setting too, and is not exact with several workers. Its numbers also start again with nginx, and differ between two proxies, so a gateway that trusted them could drop every later frame. It was not built.
docs/s3.md now asks for `proxy_request_buffering off` instead. With that, real gateways kept the last frame in [180 of 180 runs](../gateways-ask-each-other.md#measurements), and without it in 54 of 60.
