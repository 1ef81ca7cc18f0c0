//go:build !race

package mutants

const (
	chainFile    = "replication/coordinator/chain.go"
	prepareFile  = "replication/coordinator/prepare.go"
	sendFile     = "replication/coordinator/send.go"
	readFile     = "replication/coordinator/read.go"
	readRuleFile = "replication/coordinator/read_rule.go"
	recoveryFile = "replication/coordinator/recovery.go"
	replicaFile  = "replication/replica/replica.go"
	tailFile     = "replication/replica/tail.go"
	voteFile     = "replication/replica/vote.go"
)

var _ = registerMutants([]mutant{
	// The counterexamples of journal/commit-rule.md, under the same names.
	{"six-replies-never-wait", "TestSixRepliesNeverWait", []edit{
		{absenceFile, "-joiningCount < width", "-MaxLostCount*min(joiningCount, 1) < width"},
	}},
	{"read-quorum-five", "TestReadQuorumFive", []edit{{readRuleFile, "r.replied.Count() >= cluster.DataCount", "r.replied.Count() >= 5"}}},
	{
		"short-certificate", "TestShortCertificate", []edit{
			{prepareFile, "plan.base, plan.covered", "plan.base, max(plan.covered, plan.base.Version+1) - 1"},
		},
	},
	{"optional-certificate", "TestOptionalCertificateWithFragments", []edit{
		{sendFile, "m.sent, m.certificateSent, m.commitSent = t.head.Version, t.certifiable,", `
			isRequired := t.decided.Version >= t.recoveryVersion
			for _, payload := range request.Batches {
				isRequired = isRequired || payload.WithoutFragments
			}
			if !isRequired {
				request.Certified = 0
			}
			m.sent, m.certificateSent, m.commitSent = t.head.Version, request.Certified,`},
		{sendFile, "(request.Batches)), t.head.Version, t.certifiable", "(request.Batches)), t.head.Version, request.Certified"},
	}},
	{"missing-is-not-covered", "TestMissingIsNotCovered", []edit{{recoveryFile, "if held.withoutFragments {", "if false {"}}},
	{
		"staged-blob-expires", "TestStagedBlobExpires", []edit{
			{"replication/history/blobs.go", "a.setBlobRecord(key, blobRecord{isStaged: true})", ""},
		},
	},
	{"staged-blob-collected-with-batch", "TestStagedBlobCollectedWithBatch", []edit{{tailFile, "entry.batch.Parent}", `entry.batch.Parent}
		for _, blob := range entry.effects.Named {
			if len(entry.batch.InlineBlobs) == 0 {
				undone.Blobs = append(undone.Blobs, blob.ID)
			}
		}`}}},
	{
		"shortcut-uses-reply-state", "TestShortcutUsesReplyState", []edit{
			{readRuleFile, "max(r.version, r.leadership.decided.Version)", "r.version"},
		},
	},
	{"shortcut-before-decision", "TestShortcutBeforeDecision", []edit{{readFile, "t.isEstablished()", "t.isActive() && t.fenced == 0"}}},
	{"metadata-only-catch-up", "TestMetadataOnlyCatchUp", []edit{
		{voteFile, " && batch.Version <= certified", ""},
		{sendFile, "m.refusesFragments && entry.batch.Version <= t.certifiable", "entry.batch.Version < t.head.Version"},
	}},
	{"joining-accepts-old-epoch", "TestJoiningAcceptsOldEpoch", []edit{{replicaFile, "r.header.Promised = floor", ""}}},
	{
		"joining-is-not-silent", "TestJoiningIsNotSilent", []edit{
			{prepareFile, "p.joining.Add(slot)", "p.voting.Add(slot); p.votes = append(p.votes, &vote{slot: slot, runID: reply.RunID})"},
			{recoveryFile, "v.slot, v.runID)", "v.slot, v.runID) || v.certificate == wire.Certificate{}"},
		},
	},
	{"epoch-from-rejection", "TestEpochFromRejection", []edit{
		{prepareFile, "group.Epoch < c.getRequiredEpoch()", "group.Epoch < c.allocation.CreationEpoch"},
		{prepareFile, "c.reserveBallot(group.Epoch)", "c.reserveBallot(max(group.Epoch, c.getRequiredEpoch()))"},
	}},
	{"replan-in-same-ballot", "TestReplanInSameBallot", []edit{{prepareFile, "return cluster.Ballot{Epoch: epoch,", `
		if c.highestBallot.Coordinator == c.id {
			c.lastCounter = c.highestBallot.Counter
		}
		return cluster.Ballot{Epoch: epoch,`}}},
	{
		"accept-undoes-committed", "TestAcceptUndoesCommitted", []edit{
			{voteFile, "batch.Version <= committed && !r.hasBatch(batch.GetHead())", "batch == nil"},
		},
	},
	{"absence-proves-rollback", "TestAbsenceProvesRollback", []edit{
		{"replication/coordinator/coordinator.go", "c.queue = slices.Collect(c.listPending)", `
			c.queue = slices.Collect(c.listPending)
			for _, s := range c.queue {
				s.Operation.ID, s.deliveries = c.env.IDs.NewID(), nil
			}`},
	}},
	{
		"absence-proves-refusal", "TestSentWriteWithoutQuorumHasUnknownOutcome", []edit{
			{"replication/coordinator/submission.go", "if s.MayBeApplied() {", "if false {"},
		},
	},
	{
		"decide-without-certificate", "TestDecideWithoutCertificate", []edit{
			{chainFile, "Count() >= t.getFastQuorum(entry)", "Count() >= max(7, 11*(t.getFastQuorum(entry)/11))"},
		},
	},
	{
		"delete-at-undo", "TestDeleteAtUndo", []edit{
			{tailFile, "undone.Blobs = append(undone.Blobs, blob.ID)", "t.deleteKey(r.makeFragmentKey(blob.ID, 0))"},
		},
	},
	{"read-skips-tentative", "TestReadSkipsTentative", []edit{{readRuleFile, "r.candidates = append(r.candidates, batch)", ""}}},
	{
		"joining-votes-at-once", "TestJoiningVotesAtOnce", []edit{
			{replicaFile, "return r.header.IsVoting(r.allocation, r.joinEpoch)", "return true"},
		},
	},
	{"read-quorum-four", "TestReadQuorumFour", []edit{{readRuleFile, "r.replied.Count() >= cluster.DataCount", "r.replied.Count() >= 4"}}},
	{"longest-history-wins", "TestLongestHistoryWins", []edit{
		{recoveryFile, "if tail := highest.getDescendants(parent);", `
			longest := slices.MaxFunc(votes, func(a, b *vote) int {
				return int(a.committed.Version-b.committed.Version) + len(a.tail) - len(b.tail)
			})
			if tail := longest.getDescendants(parent); len(tail) > 0 {
				return tail[0].batch
			}
			if tail := highest.getDescendants(parent);`},
		{recoveryFile, "plan, err = planWithoutDamagedVotes(plan, votes, joiningCount)",
			"plan.covered = plan.base.Version + uint64(len(plan.kept))"},
	}},
	{
		"rollback-below-seven", "TestRollbackBelowSeven", []edit{
			{absenceFile, "a.MemberCount > ToleratedCount+MaxLostCount", "a.MemberCount > ToleratedCount"},
		},
	},
	{"no-clipping", "TestNoClipping", []edit{{tailFile, "min(r.header.Certificate.Version, version-1)", "r.header.Certificate.Version"}}},
	{
		"any-certificate-keeps", "TestAnyCertificateKeeps", []edit{
			{recoveryFile, "highest.certificate.IsBelow(v.certificate)", "v.certificate.Version > 0"},
		},
	},
	{
		"copy-truncates-tail", "TestCopyTruncatesTail", []edit{
			{voteFile, "r.commitTail(t, batch.GetHead())", "r.undoTail(t, batch.Version+1); r.commitTail(t, batch.GetHead())"},
		},
	},
	{"decode-ignores-blob-id", "TestDecodeIgnoresBlobID", []edit{{readFile, "erasure.Verify(blob.ID, 0, slot, fragment)", "fragment != nil"}}},

	// Rules that the model of the protocol leaves out.
	{"reply-before-sync", simulatorTest, []edit{{"node/node/write.go", "n.store.AfterSync(position,", "n.store.AfterSync(position*0,"}}},
	{"accept-without-known-quorum", simulatorTest, []edit{{chainFile, "if hasQuorum {", "if true {"}}},
	{"staging-counts-replaced-members", simulatorTest, []edit{{"replication/coordinator/submission.go", "s.ConfirmedEpoch != epoch || ", ""}}},
	{"duplicate-is-applied", simulatorTest, []edit{{"replication/history/machine.go", "!= i || a.results[i].Duplicate", "!= i"}}},
	{"stale-operation-is-applied", simulatorTest, []edit{{"replication/history/applier.go", "case isStale:", "case false:"}}},
	{
		"listing-ignores-tentative", simulatorTest, []edit{
			{"replication/history/effects.go", "e.hasPrefix(e.keys.makeFileKey(query.Path))", "e.hasKey(e.keys.makeFileKey(query.Path))"},
		},
	},
	{
		"state-transfer-drops-promise", simulatorTest, []edit{
			{"replication/replica/reconciliation.go", "r.header.Installing = false", "r.header.Installing, r.header.Promised.Counter = false, 0"},
		},
	},
	{
		"abort-releases-named-blob", simulatorTest, []edit{
			{"replication/history/blobs.go", "if !found || !record.hasFragments() {", "if _ = record; true {"},
		},
	},
})
