package wire

import "math"

// Kind identifies the type of a request on the wire. Values never change.
type Kind uint8

// The kinds. Each has a row in messages. docs/formats.md, "Reserved numbers", assigns the unused values.
const (
	KindPrepare        Kind = 1
	KindAccept         Kind = 2
	KindCertify        Kind = 3
	KindCommit         Kind = 4
	KindRead           Kind = 5
	KindRecover        Kind = 6
	KindStage          Kind = 7
	KindFetchFragments Kind = 8
	KindFetchHistory   Kind = 9
	KindInspect        Kind = 10
	KindRenewStaging   Kind = 11
	KindCheckStripes   Kind = 12
	KindNameAllocation Kind = 13
	KindReportStaging  Kind = 14
	KindRelayHistory   Kind = 15
	KindFetchGroup     Kind = 16
	KindFetchTime      Kind = 17

	KindFetchRevocations Kind = 28

	KindCompare            Kind = 32
	KindAnnounce           Kind = 33
	KindFetchStateTransfer Kind = 34
	KindFetchBatch         Kind = 35
	KindListIncomplete     Kind = 36
	KindFetchDigest        Kind = 37
	KindRebuildStripes     Kind = 38
	KindFetchPageDigest    Kind = 39

	KindReserveSpace Kind = 44

	KindListReplicas Kind = 48
	KindListStaged   Kind = 49

	KindCheckPrune     Kind = 56
	KindCheckStaging   Kind = 57
	KindReportLowSpace Kind = 58
	KindCheckReleased  Kind = 59
	KindCheckRanges    Kind = 60

	KindWrite Kind = 64
	KindProbe Kind = 65

	KindFetchClientWrite Kind = 66
	KindHandOverAttempts Kind = 67

	KindWatch Kind = 120
)

// messages is the table of all requests between processes. The row of an unknown kind is zero.
var messages = [math.MaxUint8 + 1]Message{
	KindPrepare:        describe[Prepare, PrepareReply]("prepare", ServiceReplica, AccessWrite, CategoryWrite),
	KindAccept:         describe[Accept, AcceptReply]("accept", ServiceReplica, AccessWrite, CategoryWrite),
	KindCertify:        describe[Certify, AcceptReply]("certify", ServiceReplica, AccessWrite, CategoryWrite),
	KindCommit:         describe[Commit, StatusReply]("commit", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindRead:           describe[Read, ReadReply]("read", ServiceReplica, AccessRead, CategoryRead),
	KindRecover:        describe[Recover, StatusReply]("recover", ServiceReplica, AccessRead, CategoryUnmeasured),
	KindStage:          describe[Stage, StatusReply]("stage", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindFetchFragments: describe[FetchFragments, FetchFragmentsReply]("fetch_fragments", ServiceReplica, AccessRead, CategoryUnmeasured),
	KindFetchHistory:   describe[FetchHistory, FetchHistoryReply]("fetch_history", ServiceReplica, AccessRead, CategoryUnmeasured),
	KindInspect:        describe[Inspect, InspectReply]("inspect", ServiceReplica, AccessRead, CategoryUnmeasured),
	KindRenewStaging:   describe[RenewStaging, RenewStagingReply]("renew_staging", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindCheckStripes:   describe[CheckStripes, CheckStripesReply]("check_stripes", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindNameAllocation: describe[NameAllocation, StatusReply]("name_allocation", ServiceCatalog, AccessWrite, CategoryUnmeasured),
	KindReportStaging:  describe[ReportStaging, StatusReply]("report_staging", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindRelayHistory:   describe[RelayHistory, StatusReply]("relay_history", ServiceReplica, AccessWrite, CategoryUnmeasured),
	KindFetchGroup:     describe[FetchGroup, FetchGroupReply]("fetch_group", ServiceMap, AccessAny, CategoryUnmeasured),
	KindFetchTime:      describe[FetchTime, FetchTimeReply]("fetch_time", ServiceReplica, AccessRead, CategoryUnmeasured),

	KindFetchRevocations: describe[FetchRevocations, FetchRevocationsReply]("fetch_revocations", ServiceMap, AccessAny, CategoryUnmeasured),

	KindCompare:  describe[Compare, CompareReply]("compare", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindAnnounce: describe[Announce, StatusReply]("announce", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindFetchStateTransfer: describe[FetchStateTransfer, FetchStateTransferReply]("fetch_state_transfer",
		ServiceRepair, AccessNode, CategoryUnmeasured),
	KindFetchBatch:      describe[FetchBatch, FetchBatchReply]("fetch_batch", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindListIncomplete:  describe[ListIncomplete, ListIncompleteReply]("list_incomplete", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindFetchDigest:     describe[FetchDigest, FetchDigestReply]("fetch_digest", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindRebuildStripes:  describe[RebuildStripes, FetchFragmentsReply]("rebuild_stripes", ServiceRepair, AccessNode, CategoryUnmeasured),
	KindFetchPageDigest: describe[FetchPageDigest, FetchDigestReply]("fetch_page_digest", ServiceRepair, AccessNode, CategoryUnmeasured),

	KindReserveSpace: describe[ReserveSpace, StatusReply]("reserve_space", ServiceReplica, AccessWrite, CategoryUnmeasured),

	KindListReplicas: describe[ListReplicas, ListReplicasReply]("list_replicas", ServiceHandover, AccessNode, CategoryUnmeasured),
	KindListStaged:   describe[ListStaged, ListStagedReply]("list_staged", ServiceHandover, AccessNode, CategoryUnmeasured),

	KindCheckPrune:     describe[CheckPrune, CheckPruneReply]("check_prune", ServiceCollection, AccessNode, CategoryUnmeasured),
	KindCheckReleased:  describe[CheckReleased, CheckReleased]("check_released", ServiceCollection, AccessNode, CategoryUnmeasured),
	KindCheckRanges:    describe[CheckRanges, CheckRangesReply]("check_ranges", ServiceCollection, AccessNode, CategoryUnmeasured),
	KindCheckStaging:   describe[CheckStaging, CheckStaging]("check_staging", ServiceCollection, AccessNode, CategoryUnmeasured),
	KindReportLowSpace: describe[ReportLowSpace, StatusReply]("report_low_space", ServiceCollection, AccessNode, CategoryUnmeasured),

	KindWrite: describe[WriteRequest, WriteReply]("write", ServiceHome, AccessWrite, CategoryForward),
	KindProbe: describe[Probe, HomeState]("probe", ServiceHome, AccessAny, CategoryForward),

	KindFetchClientWrite: describe[FetchClientWrite, FetchClientWriteReply]("fetch_client_write",
		ServiceHome, AccessGateway, CategoryUnmeasured),
	KindHandOverAttempts: describe[HandOverAttempts, StatusReply]("hand_over_attempts", ServiceHome, AccessGateway, CategoryUnmeasured),

	KindWatch: describe[Watch, WatchReply]("watch", ServiceReplica, AccessRead, CategoryUnmeasured),
}
