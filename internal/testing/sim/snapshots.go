package sim

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

var snapshotNames = []string{"first", "second", "third"}

// expectedSnapshot follows from the clients' operations alone.
type expectedSnapshot struct {
	version uint64
	// expiryTime is 0 without a lifetime.
	expiryTime int64
}

func (c *client) drawSnapshotChange() history.Change {
	s := c.sim
	name := drawElement(s, snapshotNames...)
	version := c.model.snapshots[name].version
	switch s.random.IntN(6) {
	case 0:
		return history.Change{Kind: history.ChangeDeleteSnapshot, Snapshot: &history.Snapshot{Name: name}}
	case 1:
		return history.Change{Kind: history.ChangeRestore, Path: s.drawPath(), Version: version}
	case 2:
		return history.Change{Kind: history.ChangeCopyVersion, Path: s.drawPath(), Source: s.drawPath(), Version: version}
	default:
		snapshot := &history.Snapshot{Name: name, Lifetime: drawElement(s, 0, 0, time.Second, 10*time.Second)}
		return history.Change{Kind: history.ChangeCreateSnapshot, Snapshot: snapshot, Version: history.CurrentVersion}
	}
}

func (c *client) drawSnapshotQuery() history.Query {
	s := c.sim
	if s.drawChance(4) {
		return history.Query{Kind: history.QuerySnapshots}
	}
	version := c.model.snapshots[drawElement(s, snapshotNames...)].version
	return history.Query{Kind: history.QueryFile, Path: s.drawPath(), AtVersion: true, Version: version}
}

// checkSnapshots requires after each batch that every snapshot shows the files of its version, and that their blobs are live.
// The other checks then require that members keep, rebuild and transfer those blobs.
func (m *allocationModel) checkSnapshots(batch *history.SealedBatch, effects *history.Effects) {
	for index, result := range effects.Outcome.Results {
		if result.Status == history.StatusOK && !result.Duplicate {
			m.recordSnapshotChange(&batch.Operations[index].Changes[0], &result)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.snapshots)) {
		for _, path := range paths {
			query := history.Query{Kind: history.QueryFile, Path: path, AtVersion: true, Version: m.snapshots[name].version}
			answer, expected := history.AnswerQuery(m.store, m.id, &effects.State, &query), m.getFile(path, query.Version)
			if answer.Status == history.StatusVersionPruned || !reflect.DeepEqual(answer.File, expected) {
				m.sim.failf("snapshot %s has %+v at %q after version %d, expected %+v", name, answer.File, path, batch.Version, expected)
			}
			if expected != nil && slices.ContainsFunc(expected.Extents, func(extent history.Extent) bool { return !m.isLive(extent.Blob.ID) }) {
				m.sim.failf("snapshot %s has lost the content of %q at version %d", name, path, batch.Version)
			}
		}
	}
}

func (m *allocationModel) recordSnapshotChange(change *history.Change, result *history.Result) {
	switch change.Kind {
	case history.ChangeCreateSnapshot:
		snapshot := expectedSnapshot{version: result.Version - 1}
		if change.Snapshot.Lifetime != 0 {
			snapshot.expiryTime = result.Time + int64(change.Snapshot.Lifetime)
		}
		if m.snapshots == nil {
			m.snapshots = map[string]expectedSnapshot{}
		}
		m.snapshots[change.Snapshot.Name] = snapshot
	case history.ChangeDeleteSnapshot:
		delete(m.snapshots, change.Snapshot.Name)
	case history.ChangeMaintainSnapshots:
		maps.DeleteFunc(m.snapshots, func(_ string, s expectedSnapshot) bool { return s.expiryTime != 0 && s.expiryTime <= result.Time })
	case history.ChangeDeleteAllocation:
		m.snapshots = nil
	default:
	}
}
