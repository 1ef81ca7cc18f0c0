# Roles, expiry and grants on prefixes

A vendor could not get one directory for one week, and each person needed a key with its own grants. No check may add a round to a save or an open. The options were compared by reasoning; none was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where a grant on a prefix is stored | In its own list, `Key.PrefixGrants`. Code that does not know of it denies. | A field in `Key.Grants` alone: each reader that ignores the field would grant the whole allocation. |
| Where the gateway checks | In `authorizeRoute`. The zero permission denies, and the zero `Scope` needs the whole allocation. | In each route: a new call would be open by default. |
| A listing above the prefix | Denied | Filtered: pages and continuation tokens could reveal other names. |
| Where a role is stored | As a record of the keys' table without a secret. So it shares the nodes' sealed copy, the recovery and the revocations. | Its own table, which needs each of those a second time. |
| Who combines roles | The controllers, into an *effective key* that lists its dependencies. A check stays one cache lookup. | Each node: a second cache, and more lookups at a first use. Copies in each key: 30,000 writes for one change. |
| Who enforces an expiry | Each process, by its clock, which it reads only for a key that expires | A revocation by the controllers: the key would outlive its expiry during their outage. |

A change of a role drops all cached keys that depend on it, so each is fetched again at its next use. That was not measured with many keys.

## Not built

**Single sign-on.** The intended design is a key ID that seals the subject, the roles and the expiry, with a secret that derives from it. The controllers would resolve it in `findEffectiveKey` without a write, and a subject's revocation would be one more dependency. A mount would have to replace its connections at each renewal.
