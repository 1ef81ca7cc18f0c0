# Format 3: tagged fields and file identities

Status: current

## The problem

Formats 1 and 2 have only positional fields. A record could grow at its end, but `File`, `Change` and `State` are nested in others, and could not.
So fixes gave existing encodings second meanings: a condition that always holds carried a prune's retention version, an empty upload flagged a conflict,
and a self-copy with a random attribute forced a check. The mount also needed inode numbers, and a condition that a rename cannot satisfy by accident.

One constraint decided the design. After an upgrade, a straggler or a stored tail still applies batches of format 2, which other members applied with the old release.
The state digest covers every key and value, so the new code must write exactly the old bytes for those batches.

## The encoding

| Option | Verdict |
|---|---|
| Tag every field, as Protocol Buffers do | Not built. Each type would need its old encoder too, for as long as old batches can be replayed, and each decoder would need to know the format of its value |
| A format number in the codec, with a block of tags at the end of each value | Not built. Stored files keep their format until they are rewritten, so each value needs a marker anyway |
| **An optional block of tagged fields, marked by an overlong varint** | Chosen |

No encoder writes `80 00` for an integer, so those bytes can announce a block wherever a varint follows. An empty block takes no bytes.
There is therefore one `Code` method for each type, and old values are simply values without new fields. The block costs 3 bytes, and one more for each field.
Its one rule is that it must precede a varint of the same type. An unknown tag is an error, because a member that skipped a field would diverge.

## The upgrade

A change kind for the upgrade was planned. It would have needed a sender, a retry, a right and a share of a full node's reserve.
Instead, each new batch has the tagged field `Format`, and the state keeps the highest. So whichever batch a full member accepts first, such as a prune, upgrades the allocation.

## Identities

| Question | Choice |
|---|---|
| The content version | A counter in the state. The batch's version would not do: the files of one batch share it, so `mv b a` would satisfy a condition on the old `a` |
| Files from before format 3 | A 61-bit hash of path and version, stored at the first rename. Rewriting them would take time and space on full nodes. Among 10 million such files, two share an ID with a probability of 2 in 100,000 |
| An ID before the first commit | A writer may propose one. The mount needs it for `st_ino` |
| The time after a rename | Two times. Keeping only the earlier one would let S3 answer 304 to `If-Modified-Since` after a rename had replaced the object |

**A wrong guess:** that a digest would fit the limits. 100,000 puts with their SHA-256 took 19.6 MB, so the limit of a batch rose from 16 to 20 MiB.

## Evidence

`TestBatchesOfFormat2KeepTheirDigests` replays 1,600 random batches, and compares each digest with the one that the format 2 release computed.
`TestDataOfEachReleaseOpens` starts the stored clusters of the earlier releases.
