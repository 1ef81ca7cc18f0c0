# A replaced node withheld the fragments of its damaged store

Found by a model's review of the salvage, and shown with real processes.

**Symptom.** A node was down until it was replaced, and returned with a damaged store. A file that had lost four other fragments stayed unreadable, although that store had its sixth.

**Cause.** The salvage copied fragments only into the node's own replicas. A former member has none, so it kept the store and served nothing from it.

**Fix.** In each pass, a former member asks its successor which of a segment's fragments it lacks, and sends those, as a node does before it erases a group.
The successor verifies each one, and stores it only if its committed history names the blob. The rule for deleting the store is unchanged.
Copying the fragments into the former member's own store was rejected: without a history it cannot tell which are needed, and no replica would own them.

**Tests.** `TestReplacedNodeGivesItsLastFragmentsToItsSuccessor` fails without the fix. `TestSuccessorStoresOnlyTheSalvagedFragmentsThatItNeeds` covers the requests.

An independent test by a model found no defect in four runs with faults.

**Cost.** One more request for each allocation of a segment. While the successor lacks fragments, the pass sends them one at a time, in at most a quarter of its time.

**Limits.** A successor that was down or behind gets the fragments in a later pass, after at most an hour, and the status can name the file as lost until then.
A model's run showed that for 63 s, after a successor had been down for 66 s (`status_names_file_as_lost_between_salvage_passes`, an expected failure). No fix was tried: the store is kept,
the finding mentions such stores, and passes without the backoff would read the whole store again and again.
Fragments of an upload that is not yet committed are not sent.
