//go:build linux

// Command filesums measures the spans of journal/file-sums.md on one member's store: their cost for saves, and their queries.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
)

var ids = cluster.NewIDSource(rand.Uint64)

type member struct {
	store      *storage.Store
	allocation cluster.AllocationID
	machine    *history.Machine
	state      history.State
}

func makePut(index int, suffix string) history.Change {
	path := fmt.Sprintf("reel%02d/sq%03d/sh%04d/lighting/render/layer%d_v003/sq%03[2]d_sh%04[3]d_lgt.%04[5]d.exr",
		index/1e6, index/1e5, index/1000%100*10, index/100%10, 1001+index%100)
	return history.Change{Kind: history.ChangePut, Path: path + suffix, Content: history.Content{Size: 4096, Inline: ids.NewInlineID()}}
}

func (m *member) commitChanges(changes ...history.Change) {
	head := m.state.Head
	batch := history.Batch{
		Format: history.CurrentFormat, Version: head.Version + 1, Parent: head.Hash, ID: ids.NewID(),
		Operations: []history.Operation{{ID: ids.NewID(), KnownVersion: head.Version, BaseVersion: head.Version, Changes: changes}},
	}
	effects := m.machine.Apply(m.store, m.state, batch.Seal())
	m.store.Write(effects.Writes.AppendMutations(nil))
	m.state = effects.State
}

func (m *member) putFiles(first, count int, suffix string) {
	changes := make([]history.Change, count)
	for index := range changes {
		changes[index] = makePut(first+index, suffix)
	}
	m.commitChanges(changes...)
}

func (m *member) runQuery(query history.Query) {
	for isTruncated := true; isTruncated; {
		answer := history.AnswerQuery(m.store, m.allocation, &m.state, &query)
		isTruncated, query.StartAfter = answer.Truncated, answer.Scan.Position
	}
}

// measureStep prints the CPU time of this thread for each of itemCount items.
func measureStep(label string, itemCount int, step func()) {
	readTime := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
		return time.Duration(now.Nano())
	}
	start := readTime()
	step()
	fmt.Printf("%s: %v\n", label, (readTime()-start)/time.Duration(itemCount))
}

func (m *member) measureSaves(label string, fileCount int) {
	const saveCount = 20_000
	for _, batchLength := range []int{1, 16} {
		measureStep(fmt.Sprintf("%s: save among %d at random paths", label, batchLength), saveCount, func() {
			for range saveCount / batchLength {
				changes := make([]history.Change, batchLength)
				for index := range changes {
					changes[index] = makePut(rand.IntN(fileCount), "")
				}
				m.commitChanges(changes...)
			}
		})
	}
	first := rand.IntN(fileCount - saveCount)
	measureStep(label+": lone save of consecutive new paths", saveCount, func() {
		for index := range saveCount {
			m.commitChanges(makePut(first+index, fmt.Sprint(first)))
		}
	})
}

func main() {
	directory, fileCount := flag.String("directory", "", "empty directory for the store"), flag.Int("files", 5e6, "number of files")
	flag.Parse()
	runtime.LockOSThread()
	store, err := storage.Open(*directory, storage.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	store.FinishStartup()
	m := &member{store: store, allocation: cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}}
	m.machine = history.NewMachine(m.allocation)
	for first := 0; first < *fileCount; first += 1000 {
		m.putFiles(first, 1000, "")
	}
	measureStep("usage without spans", 1, func() { m.runQuery(history.Query{Kind: history.QueryUsage}) })
	measureStep("step of the first sums", *fileCount/8192, func() {
		for !m.state.Spans.IsComplete {
			m.commitChanges(history.Change{Kind: history.ChangeSumFiles})
		}
	})
	version := m.state.Head.Version
	for range 5 {
		m.putFiles(rand.IntN(*fileCount), 1, "")
	}
	for range 3 {
		measureStep("usage of the root", 1, func() { m.runQuery(history.Query{Kind: history.QueryUsage}) })
		measureStep("usage of 100 shots", 1, func() { m.runQuery(history.Query{Kind: history.QueryUsage, Path: "reel00/sq001/"}) })
		measureStep("diff of 5", 1, func() { m.runQuery(history.Query{Kind: history.QueryDiff, Version: version, ToVersion: version + 5}) })
	}
	// Without its count, the state machine ignores the spans. Their sums are wrong afterwards, but cost the same.
	spans := m.state.Spans
	for range 3 {
		m.state.Spans = history.SpanState{}
		m.measureSaves("without spans", *fileCount)
		m.state.Spans = spans
		m.measureSaves(fmt.Sprint("with ", spans.Count, " spans"), *fileCount)
	}
}
