package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// expectedSuccessorQuorum restates gc.SuccessorQuorum, so that a change of that constant is detected.
const expectedSuccessorQuorum = 8

// checkCollection requires that the collector releases a file only after a later state of it is a deletion or has had 8 fragments.
func (m *allocationModel) checkCollection(decided *history.Operation, result *history.Result) {
	s, kind := m.sim, decided.Changes[0].Kind
	if result.Status != history.StatusOK || result.Duplicate {
		return
	}
	if kind == history.ChangeCorrectUsage {
		s.failf("collection: version %d corrects the usage by %+v", result.Version, *decided.Changes[0].Usage)
	}
	s.markIf(kind == history.ChangeAbortBlob, markBlobExpired)
	s.markIf(kind == history.ChangeAbortUpload, markUploadExpired)
	before, after := &m.versions[result.Version-1], m.getLatest()
	hasClientPrune := slices.ContainsFunc(after.batch.Operations, func(other history.Operation) bool {
		return other.Changes[0].Kind == history.ChangePrune && !strings.HasPrefix(other.Author, gc.Author)
	})
	if kind != history.ChangePrune || after.state.Deleted || hasClientPrune {
		return
	}
	for reference := range history.ScanReferences(before.view, m.id, nil) {
		if reference.Kind != history.ReferenceSuperseded || after.view.Get(reference.Key) != nil {
			continue
		}
		s.mark(markFileExpired)
		if !m.hasHadSuccessor(reference.GetPath(), binary.BigEndian.Uint64(reference.Key[len(reference.Key)-8:])) {
			s.failf("collection: version %d of %q is released before %d members have a later one",
				reference.Version, reference.GetPath(), expectedSuccessorQuorum)
		}
	}
}

// hasHadSuccessor reports whether the file that minVersion superseded at path has since been absent, has had enough fragments,
// or has kept its content. From format 5, it follows renames.
func (m *allocationModel) hasHadSuccessor(path string, minVersion uint64) bool {
	released := m.getFile(path, minVersion-1)
	for version := minVersion; version < uint64(len(m.versions)); version++ {
		path = m.followRenames(path, version)
		file := m.getFile(path, version)
		if file == nil || !m.hasStripe(file, (*stripeModel).lacksSuccessorQuorum) {
			return true
		}
		if version == uint64(len(m.versions)-1) && slices.Equal(file.Extents, released.Extents) {
			return true
		}
	}
	return false
}

// followRenames returns the path to which the batch at version has moved the file at path, if its format logs renames.
func (m *allocationModel) followRenames(path string, version uint64) string {
	applied := &m.versions[version]
	if applied.state.Format < 5 {
		return path
	}
	record, _ := history.LoadRecord(applied.view, m.id, version)
	for index, operation := range applied.batch.Operations {
		if result := &record.Outcome.Results[index]; result.Status != history.StatusOK || result.Duplicate {
			continue
		}
		for _, change := range operation.Changes {
			suffix, hasPrefix := strings.CutPrefix(path, change.Source)
			if hasPrefix && (change.Kind == history.ChangeRenamePrefix || (change.Kind == history.ChangeRename && suffix == "")) {
				path = change.Path + suffix
			}
		}
	}
	return path
}

func (t *stripeModel) lacksSuccessorQuorum() bool {
	storedCount := 0
	for _, epochs := range t.joinEpochs {
		storedCount += countTrue(epochs != 0)
	}
	return storedCount < expectedSuccessorQuorum
}

// hasStripe reports whether a stripe that file uses matches.
func (m *allocationModel) hasStripe(file *history.File, matches func(*stripeModel) bool) bool {
	for _, extent := range file.Extents {
		for stripe := erasure.GetStripeIndex(extent.Offset); stripe < erasure.CountStripes(extent.Offset+extent.Length); stripe++ {
			if !extent.IsHole() && matches(m.sim.getModel(extent.Blob.GetAllocation(m.id)).getStripe(extent.Blob.ID, stripe)) {
				return true
			}
		}
	}
	return false
}

// findNeedlessKeptFile requires that, at rest, only a lost file has kept versions.
func (m *allocationModel) findNeedlessKeptFile() error {
	if m.getLatest().state.Deleted {
		return nil
	}
	isLost := func(file *history.File) bool {
		return file != nil && m.hasStripe(file, func(stripe *stripeModel) bool { return stripe.isLost })
	}
	for run := range history.ScanKeptRuns(m.store, m.id, &m.getLatest().state, history.KeptRange{}) {
		if successors := run.ListSuccessors(); !slices.ContainsFunc(successors[:], isLost) {
			return fmt.Errorf("version %d of %q is still kept", run.GetReadableVersion(), run.Path)
		}
	}
	return nil
}
