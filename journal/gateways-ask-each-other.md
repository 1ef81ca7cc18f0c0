# A gateway asks the others about a client's earlier requests

Status: current

**Problem.** Three losses had one cause: a decision depended on an earlier request of the same client, which only the gateway that received it knew.

| Bug | What the other gateway knew |
|---|---|
| [A repetition after a refusal replaced a save](bugs/repetition-at-another-gateway.md) | When the call began |
| [ffmpeg's frames conflicted](bugs/ffmpeg-frames-at-two-gateways.md) | Which version was an earlier frame of that machine |
| [A proxy's copy of a request by pyarrow was applied again](bugs/proxy-repeated-cpp-attempt.md) | Whether the call with that ID had been answered |

## The decision

One request, `FetchClientWrite`, goes to all other gateways. Each answers from its memory with an age, and a version if it has applied the write.
A first attempt without a conflict or a recorded result sends none. The members still decide every conflict: an answer only moves a base version.

| Option | Verdict |
|---|---|
| Refuse a repetition that cannot be dated if the key has changed recently | Not built. A client that rewrites one key would fail after each 503, because nothing tells its own last save from a colleague's |
| Leave a mark at the members for each refusal | Not built. It costs as much as the refused write, and a refusal for a lost quorum cannot leave one |
| Store ffmpeg's machine and start time as an attribute | Not built. Go clients would see it, and copies and edits would carry it |
| Let the gateways claim a sequence from each other before they commit | Not built. Each sees the other's frame as later by the travel time, so both could be dropped |
| Ask after the conflict (chosen) | Only the loser compares the two frames, so there is one verdict |

An age counts from the arrival of the reply, so it never makes a call begin too early. Two frames are compared by the gateways' wall clocks, limited to what the round trip allows.

## Measurements

`ffmpeg -update 1` sent 30 bitmaps of 690 KB through nginx 1.22 to two gateways, 60 times, at a load average of about 90. The figures are runs whose last frame was lost.

| Workers | `proxy_request_buffering` | Balancing | Before | After |
|---|---|---|---|---|
| 4 | off | In turn | 26 | 0 |
| 1 | off | In turn | 37 | 0 |
| 4 | off | `ip_hash` | 2 | 0 |
| 4 | on | `ip_hash` | 7 | 6 |

The change does not affect the order at one gateway, so the third row shows that several workers can still [reorder frames](bugs/open-s3-ffmpeg-last-frame-is-lost-behind-nginx.md).

## Cost and limits

- Each repetition sends one small request to each gateway. It waits for up to 1 s for one that hangs, until the controllers mark that as down.
- A gateway that is dead, cut off from the others, restarted or of an earlier release knows nothing. A repetition then [spares the recent saves of other access keys](bugs/repetition-of-lost-attempt.md), or after a crash all recent changes, and any other request counts as it did before. The marks of a long or interrupted attempt still cover the loss of its gateway.
- A gateway retains at least the last 131,072 failed calls, as many applied ones, and the answers to 65,536 writes of the SDK for C++.
