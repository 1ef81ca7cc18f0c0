# An outdated state denied an acknowledged grant

Found by an independent test, by a model: `operator_outdated_nodes_verify_missing_grant`.

**Cause.** An added grant has only the recorders of a new key. The controllers denied an unknown key only after they had heard one of those, but a missing grant as soon as they accepted keys.

**Fix.** Until they may change grants, they deny none. They mark each key that a process looks up, and that process answers "unavailable" instead of a denial. It looks the key up before every denial anyway.
Giving a grant the recorders of a revocation would have made it fail in small clusters beside 4 down nodes.

**Test.** `TestOutdatedNodesDenyNoAcknowledgedGrant`.

**The script** no longer finishes its setup, because the controllers now wait for more than those six nodes, and its gateway for the controllers. That is a refusal, which the promise allows.
A copy reads after the start of each further node. The CLI exited with 4 up to 11 nodes, the gateway started at 8 and answered 503, and both read the file from 12. Neither denied the grant.

**Cost.** While the controllers wait for nodes, a request without a grant gets 503 instead of 403.
