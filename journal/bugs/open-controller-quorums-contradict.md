# The promised quorums of the controllers contradict each other

Status: open, because no rule keeps all of the promises. Found by a model, in a comparison of the manual with that of the format 3 release.
The expected-failure tests are `TestKnownBugChangesNeedMoreRecordersThanPromised` and `TestKnownBugSixNodesVerifyNoLargeCluster`.

That release promised:

1. A change of a key is acknowledged by 7 nodes and over a quarter, or by a majority of fewer than 12. A creation needs 8, and two more than a quarter.
2. Controllers that have started accept keys once any 6 nodes have called.
3. A revocation is permanent, also if the controllers return with old disks, and two nodes too.
4. A node with an empty disk registers once 6 other members of each of its groups vote, and no disk loses its vote before the holders of its data are heard.

It kept the first two, and listed the violations of the others as known issues. [The fix of the third](recorders-and-verifiers.md) raised the first two, and [their present form](revocation-needed-all-but-three-nodes.md) depends on the size.

## No rule keeps the first three

Take images of the controllers and of 6 nodes. In one run, everything then stops. In another, the nodes of promise 1 first record a revocation, and the others are down.
Start the controllers and those 6 nodes on the images. They read the same bytes in both runs, so they answer alike. Promise 2 requires them to accept the key, and promise 3 forbids it.

| Nodes | Record it | Are down | Old disks among the 6 |
|---|---|---|---|
| 10 | 6 | 4 | 2 |
| 11 or 12 | 6 or 7 | 5 | 1 |
| 13 or more | 7, and over a quarter | 6 or more | None |

`TestPromisedRecordersAndSixVerifiersAcceptARevokedKey` runs both on the controllers' code, for 10 to 40 nodes. It compares the inputs, and shows that wherever 6 nodes verify, they accept the revoked key.
The same runs with a new key in place of the revocation deny a valid key. So the recorders and the verifiers together must exceed the nodes by 3. Promise 3 prevails, since the others only cost a wait.

| Choice | Promise 1 | Promise 2 | Verdict |
|---|---|---|---|
| 6 verify, and all but 3 record | No revocation is acknowledged among 600 nodes, of which 4 are usually down | Kept | Used below 20 nodes |
| A quarter record, and three quarters and 2 verify | Kept | No key works after a power cut with one of four racks down | Rejected |
| Three quarters record, and a quarter and 3 verify | Holds with a quarter down | Holds with a quarter and 3 up | Used from 20 nodes on |
| As the first, but 5 verify | | | Tried. The model accepted a revoked key at 10, 11 and 16 nodes |

## No rule keeps the first and the fourth

In one run, the disks of some nodes are replaced in a power cut. In another, only those nodes ran while a group was created and written, their disks then fail to mount, and the controllers return with an earlier image.
The inputs are equal again. A registration is due in the first run, and ends the votes of the only disks with the group in the second. `TestPromisedRecordersOfAGroupLookLikeAReplacedRack` shows that for 20 and 36 nodes.

So a creation needs more recorders than the empty disks that may register. With a quarter, as in the release, a creation would need only one node more than promised, and a new node none.
But the disks of one of three racks would again wait for good. The product uses a third, because a replaced rack is an ordinary event, and with two thirds of the nodes down hardly any group can save.

**Failed attempt for over a third** (`recovery_replaced_rack_waits_for_force_after_power_cut`). A node that calls with an empty disk counted as heard. The script passed, and so did the model's random schedules.
The test above failed: the 8 unmounted disks of its second run lost their votes. The attempt is now the mutant `empty-disk-counts-as-heard`.

## New clients need the controllers and six nodes

`TestKnownBugNewClientsNeedControllersAndSixNodes`. The last row of the table of choices is the attempt for the six nodes. Five could not serve a read either.
Without the controllers, a new client has no addresses of nodes and no groups. It would need a stored map, or nodes that serve maps, which is a feature and was not built.
