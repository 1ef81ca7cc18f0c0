package server

import (
	"bytes"
	"cmp"
	"iter"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// lostBlobSearcher searches all files of the owners of lost blobs. In a large allocation that outlasts the status which asks,
// so the search continues in the background, and answers the next equal request.
type lostBlobSearcher struct {
	mutex sync.Mutex
	// latest may be running. finished is the last one that was complete.
	latest, finished *lostBlobSearch
}

// lostBlobSearch is immutable once done is closed.
type lostBlobSearch struct {
	requests []api.LostBlobs
	done     chan struct{}
	results  []ownerResult
}

// ownerResult answers one api.LostBlobs. namedKeys has the references of report.UnrebuildableFiles.
type ownerResult struct {
	report    api.NodeReport
	namedKeys [][]byte
}

// findFiles answers ReportRequest.LostBlobs. The report is empty until one search for these requests is complete.
func (s *lostBlobSearcher) findFiles(gate *callbackGate, newSnapshot func() kv.Snapshot, requests []api.LostBlobs) (report api.NodeReport) {
	sortLostBlobs(requests)
	s.mutex.Lock()
	if !s.latest.hasRequests(requests) || s.latest == s.finished {
		started := &lostBlobSearch{requests: requests, done: make(chan struct{})}
		s.latest = started
		go gate.run(func() { s.runSearch(gate, newSnapshot(), started) })
	}
	search := s.latest
	s.mutex.Unlock()
	select {
	case <-search.done:
	case <-time.After(api.LostBlobSearchTimeout):
	}
	s.mutex.Lock()
	search = s.finished
	s.mutex.Unlock()
	if search.hasRequests(requests) {
		gate.run(func() {
			snapshot := newSnapshot()
			defer snapshot.Close()
			for index, result := range search.results {
				result.addToReport(&report, snapshot, requests[index])
			}
		})
	}
	return report
}

// runSearch ends early if the gate closes, or a search for other requests has begun.
func (s *lostBlobSearcher) runSearch(gate *callbackGate, snapshot kv.Snapshot, search *lostBlobSearch) {
	defer close(search.done)
	defer snapshot.Close()
	isLatest := func() (result bool) {
		gate.run(func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			result = s.latest == search
		})
		return result
	}
	for _, lost := range search.requests {
		search.results = append(search.results, findFilesOfLostBlobs(snapshot, lost, func(yield func(history.Reference) bool) {
			for reference := range history.ScanReferences(snapshot, lost.Owner, nil) {
				if !isLatest() || !yield(reference) {
					return
				}
			}
		}))
	}
	// Neither cause of an early end is ever undone.
	if isLatest() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.finished = search
	}
}

func (s *lostBlobSearch) hasRequests(requests []api.LostBlobs) bool {
	return s != nil && reflect.DeepEqual(s.requests, requests)
}

// addToReport names no file that has been deleted or replaced since the search.
// The counts stay those of the search, because a named file that is absent may have been renamed.
func (r ownerResult) addToReport(report *api.NodeReport, reader kv.Reader, lost api.LostBlobs) {
	current := findFilesOfLostBlobs(reader, lost, loadReferences(reader, lost.Owner, r.namedKeys)).report
	report.UnrebuildableFiles = append(report.UnrebuildableFiles, current.UnrebuildableFiles...)
	report.Losses = append(report.Losses, r.report.Losses...)
	// These stay true, because a file can get lost content only from a reference that the search has seen.
	report.UncoveredPaths = append(report.UncoveredPaths, r.report.UncoveredPaths...)
	report.UnusedLocations = append(report.UnusedLocations, r.report.UnusedLocations...)
}

// loadReferences omits the keys that no longer exist.
func loadReferences(reader kv.Reader, owner cluster.AllocationID, keys [][]byte) iter.Seq[history.Reference] {
	return func(yield func(history.Reference) bool) {
		for _, key := range keys {
			for reference := range history.ScanReferences(reader, owner, key) {
				if bytes.Equal(reference.Key, key) && !yield(reference) {
					return
				}
				break
			}
		}
	}
}

// sortLostBlobs makes equal requests comparable. The controller lists their elements in the order of maps.
func sortLostBlobs(requests []api.LostBlobs) {
	compareIDs := func(a, b cluster.AllocationID) int { return cmp.Compare(a.String(), b.String()) }
	slices.SortFunc(requests, func(a, b api.LostBlobs) int { return compareIDs(a.Owner, b.Owner) })
	for _, lost := range requests {
		slices.Sort(lost.Paths)
		slices.SortFunc(lost.Locations, compareIDs)
		slices.SortFunc(lost.Stripes, func(a, b api.LostStripes) int {
			return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.First, b.First), cmp.Compare(a.End, b.End))
		})
	}
}
