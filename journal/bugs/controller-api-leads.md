# Three leads in the controllers' API

Found by reading, in independent tests by models. None has a script.

| Case | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| A gateway that withheld the body of a read until after its removal got the secrets of keys | Only its writes were authenticated again after the body | Its reads are too | `TestReadWhoseBodyFollowsTheRemovalOfItsGatewayIsRefused` | None |
| Late in a recovery, a user got a denial for another's allocation, and "unavailable" for an absent one | The two answers depended on different phases | Both wait for both phases | `TestUserCannotTellAnAbsentNameFromAnothersInARecovery` | That denial waits for the end of the recovery |
| A node of the format 3 release counted as having synced an adoption | It answers the request, and ignores its `CatalogEntry` | Such a member is not asked | `TestMemberOfTheFormat3ReleaseRecordsNoCatalogEntry` | Until 7 members are upgraded, an adoption applies but reports an unknown outcome. A deletion is then only as durable as in that release |
