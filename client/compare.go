package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// comparedVersionCount is the number of newest versions in a HistoryComparison.
const comparedVersionCount = 10

// HistoryComparison has each member's own copy of some versions of an allocation's committed history.
type HistoryComparison struct {
	Inspection
	// Versions has the newest versions and the last version of each member, newest first.
	Versions []ComparedVersion `json:"versions"`
}

// ComparedVersion is one version on every member.
type ComparedVersion struct {
	Version uint64 `json:"version"`
	// Hashes is indexed like Members. An entry is empty if the member lacks the version, has pruned it, or did not answer.
	Hashes []string `json:"hashes"`
	// Batch describes one of the copies. It is nil if there is none.
	Batch *BatchSummary `json:"batch,omitempty"`
}

// BatchSummary describes what a batch requested, which includes operations whose conditions failed.
type BatchSummary struct {
	Time time.Time `json:"time"`
	// FirstKind and FirstPath describe the first of ChangeCount changes.
	FirstKind   string `json:"first_kind,omitempty"`
	FirstPath   string `json:"first_path,omitempty"`
	ChangeCount int    `json:"change_count"`
	// RefusedCount is the number of those changes that were not applied. It is known only for the newest versions, and with a quorum.
	RefusedCount int `json:"refused_count,omitempty"`
	// RollbackCount is the number of unacknowledged batches that this one undid.
	RollbackCount int `json:"rollback_count"`
}

// CompareHistories asks each member directly, as Inspect does.
func (a *Allocation) CompareHistories(ctx context.Context) (HistoryComparison, error) {
	inspection, err := a.inspectAllGroups(ctx)
	if err != nil {
		return HistoryComparison{}, a.wrapError("compare the histories of", "", err)
	}
	comparison := HistoryComparison{Inspection: inspection.Inspection, Versions: selectVersions(inspection.Members)}
	fetchContext, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for slot, member := range inspection.Members {
		// A batch can have many MiB, so each member sends one at a time.
		fetches.Go(func() {
			for index := range comparison.Versions {
				row := &comparison.Versions[index]
				if row.Version == member.Version {
					row.Hashes[slot] = member.HistoryHash
				} else if row.Version > member.Version {
					continue
				}
				if batch := a.fetchBatch(fetchContext, inspection.group.Members[slot].Node, inspection.id, row.Version); batch != nil {
					mutex.Lock()
					row.Hashes[slot], row.Batch = batch.Hash.String(), summarizeBatch(&batch.Batch)
					mutex.Unlock()
				}
			}
		})
	}
	refusedCounts := a.countRefusedChanges(fetchContext)
	fetches.Wait()
	for _, row := range comparison.Versions {
		if row.Batch != nil {
			row.Batch.RefusedCount = refusedCounts[row.Version]
		}
	}
	return comparison, a.wrapError("compare the histories of", "", ctx.Err())
}

// countRefusedChanges returns a count for each of the newest versions, or nil if no quorum answers.
func (a *Allocation) countRefusedChanges(ctx context.Context) map[uint64]int {
	answer, err := a.beginCall().RunQuery(ctx, history.Query{Kind: history.QueryLog, Descending: true, Limit: comparedVersionCount})
	if err != nil {
		return nil
	}
	counts := map[uint64]int{}
	for _, entry := range answer.Log {
		for index := range min(len(entry.Batch.Operations), len(entry.Results)) {
			if entry.Results[index].Status != history.StatusOK {
				counts[entry.Batch.Version] += len(entry.Batch.Operations[index].Changes)
			}
		}
	}
	return counts
}

func selectVersions(members []MemberReport) []ComparedVersion {
	var newest uint64
	isSelected := map[uint64]bool{}
	for _, member := range members {
		newest, isSelected[member.Version] = max(newest, member.Version), true
	}
	for age := range min(newest, comparedVersionCount) {
		isSelected[newest-age] = true
	}
	delete(isSelected, 0)
	rows := []ComparedVersion{}
	for _, version := range slices.Backward(slices.Sorted(maps.Keys(isSelected))) {
		rows = append(rows, ComparedVersion{Version: version, Hashes: make([]string, len(members))})
	}
	return rows
}

// fetchBatch returns nil if the node does not supply the version before ctx ends.
func (a *Allocation) fetchBatch(ctx context.Context, node cluster.NodeID, id cluster.AllocationID, version uint64) *history.SealedBatch {
	request := &wire.FetchHistory{Allocation: id, After: version - 1, MaxBatches: 1}
	reply, err := wait.ForCallback(ctx, func(done func(*wire.FetchHistoryReply, error)) {
		reply := new(wire.FetchHistoryReply)
		a.getEngine().GetNodePool().Call(node, wire.ClassForeground, request, reply, func(err error) { done(reply, err) })
	})
	if err != nil || len(reply.Batches) == 0 {
		return nil
	}
	batch, err := history.ParseBatch(reply.Batches[0])
	if err != nil {
		return nil
	}
	return batch
}

func summarizeBatch(batch *history.Batch) *BatchSummary {
	summary := &BatchSummary{Time: time.Unix(0, batch.Time).UTC(), RollbackCount: len(batch.Undone)}
	for index := range batch.Operations {
		changes := batch.Operations[index].Changes
		if summary.ChangeCount == 0 && len(changes) > 0 {
			summary.FirstKind, summary.FirstPath = changes[0].Kind.String(), changes[0].Path
		}
		summary.ChangeCount += len(changes)
	}
	return summary
}
