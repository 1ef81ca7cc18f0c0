# Object versions and expiration rules

Status: withdrawn. The state machine was built and tested, but no interface for it. It was removed before format 3 was released; commit 461592d0 has it.

## Problem

A user who enables S3 versioning expects that no version disappears unless someone deletes it, or a rule expires it. The history already stores superseded files, but under other rules:
a prune releases them after the retention, a snapshot or pin delays that, and the first of two writes in one batch is never stored.

## Why it was removed

The Go client's `SettingsUpdate` is converted to the state machine's type, so it had to gain the new field. That let an admin enable versioning, after which no interface could read or free an old version.

| Option | Result |
|---|---|
| Finish the gateway's operations and the expiration scan | No time was left for fault tests with real clients |
| Hide the client's field, and keep the state machine | Written first. Format 3 would have promised three kinds of keys and six kinds of changes that nothing had used, and a modified admin client could still have sent them |
| Remove the layer | Chosen. No released binary has written these encodings |

## Where noncurrent versions lived

| Option | Result |
|---|---|
| Serve the retained history as versions | No new state, but versions vanish after 24 hours. Rejected |
| Set an unlimited retention | Keeps every batch record forever, and one version still cannot be deleted. Rejected |
| Make versioning another reason for a prune to keep a file, with `File.Version` as the ID | The first plan. A deleted version needs a tombstone while a snapshot or pin has it, two writes of a batch need two keys, a `chmod` becomes a version, and the deletion of the latest version must give an old ID to a new write. Each rule of the prune would gain a case |
| Keys and blob references of their own | Built. A replaced file is stored twice during the retention, and each extent has one more reference |

With the last, the prune, snapshots, pins, relocation and the release in data groups did not change: each holder counts its own references, and content goes with the last one.

A version's key was its path and its inverted ID, so a listing merged two iterators in the order of S3. The null version can be anywhere in that order. It took an unused ID as its position, which an index key held.

Versions counted towards the total quota, as snapshots do. In the ordinary quota, a log that a mount appends to n times would have counted n/2 times, and a rename could have failed.
A key without history must not read what was replaced before its grant, so each change carried the sender's oldest version. Deleting the latest version was refused if it would uncover such a file.

## Expiration

| Option | Result |
|---|---|
| The state machine scans, as for snapshots | Every member would scan every key under the replica's lock, and each empty page would be a batch |
| A gateway lists and deletes with conditions | Its clock and its copy of the rules would decide |
| A member scans a snapshot and proposes; the state machine evaluates the rule again | Built, without the scan. A wrong proposal fails, and a pass that finds nothing commits nothing |

## What the tests found

A randomized test ended by deleting each version while it listed them in small pages, as tools that empty a bucket do. A null delete marker got a new position when it became the latest again,
which was before the listing's position, so it remained. It has to keep its position. For the same reason, a page whose marker no longer exists has to include the current file.
