# A request with a delayed body outlasted the revocation of its key

Found by an independent test of the operator's tools, by a model, by reading.

**How it showed.** An admin key sent the headers of a request, was revoked, and then sent the body. The controller created an admin key.

**Cause.** The caller was checked before the body was read, and an admin's body has no timeout.

**Fix.** The controller checks an admin again after the body, and a gateway before a change. What remains is the moment between that check and the commit, in which the request counts as concurrent with the revocation.

**Test.** `TestRequestWhoseBodyFollowsTheRevocationOfItsKeyIsRefused`.
