# A valid key was denied during a recovery, and by a removed gateway

Found by an independent test of the operator's tools, by a model.

**`operator_valid_key_is_denied_during_recovery`.** Controllers that had heard no node called a later key "unknown or revoked", and so did `key revoke`. The phase was checked only for callers that had authenticated.
A key without any record is now denied, or omitted from a listing, only in a phase that has heard a recorder of each acknowledged key (`DenyKey`). Until then the answer is "unavailable".
The same holds for an unknown gateway in `gateways remove`, and an unknown allocation in a grant. Test: `TestLaterKeyIsNotDeniedBeforeTheNodesAreHeard`.

**`operator_removed_gateway_denies_valid_keys`.** The nodes refused the gateway's certificate, and the gateway reported that as the user's 403, which S3 clients do not repeat.
Its certificate permits everything, so such a refusal is now always 503. Test: `TestRefusalOfTheGatewaysCertificateDeniesNoUser`.

**Cost.** While the controllers wait for nodes, and before a new cluster has 10, a mistyped key and `key list` get "unavailable" after 5 s.
