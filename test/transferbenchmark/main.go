// Command transferbenchmark measures the time, the memory and the longest step of a state transfer between two stores in one process.
//
//	go run ./test/transferbenchmark -directory DIRECTORY -files 1000000,2000000
//
// A million files take about 1 GB in DIRECTORY, which the caller deletes.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	filesPerBatch = 500
	pageBytes     = 512 << 10
)

var (
	directory  = flag.String("directory", "", "empty directory for the stores")
	fileCounts = flag.String("files", "1000000", "ascending numbers of files at which to measure")
	allocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func openStore(name string) *storage.Store {
	store, err := storage.Open(filepath.Join(*directory, name), storage.Options{})
	requireSuccess(err)
	store.FinishStartup()
	return store
}

// addFiles writes small files, with their fragments, until state has fileCount.
func addFiles(store kv.Store, state *history.State, fileCount int64) {
	machine, ids := history.NewMachine(allocation), cluster.NewIDSource(rand.Uint64)
	for state.FileCount < fileCount {
		head := state.Head
		operation := history.Operation{ID: ids.NewID(), KnownVersion: head.Version, BaseVersion: head.Version}
		var fragments []kv.Mutation
		for index := state.FileCount; index < state.FileCount+filesPerBatch; index++ {
			data, blob := binary.BigEndian.AppendUint64(nil, rand.Uint64()), ids.NewInlineID()
			path := fmt.Sprintf("reel%02d/sh%05d/lighting/render/beauty_v003/sh%05[2]d_lighting.%04[3]d.exr", index/1e6, index/100, index%100)
			content := history.Content{Size: int64(len(data)), Inline: blob, Digest: history.ContentDigest{1}}
			operation.Changes = append(operation.Changes, history.Change{Kind: history.ChangePut, Path: path, Content: content})
			key := replica.MakeFragmentKey(allocation, wire.FragmentAddress{Blob: blob})
			fragments = append(fragments, kv.Mutation{Key: key, Value: erasure.Encode(blob, 0, data)[0]})
		}
		batch := history.Batch{Format: history.CurrentFormat, Version: head.Version + 1, Parent: head.Hash, ID: ids.NewID()}
		batch.Operations = []history.Operation{operation}
		effects := machine.Apply(store, *state, batch.Seal())
		store.Write(effects.Writes.AppendMutations(fragments))
		*state = effects.State
	}
}

// watchHeap samples the bytes of the heap's live objects, until the returned function reports their peak.
func watchHeap() (stop func() uint64) {
	debug.FreeOSMemory()
	var peakBytes uint64
	var watcher sync.WaitGroup
	stopped := make(chan struct{})
	watcher.Go(func() {
		for samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ; {
			metrics.Read(samples)
			peakBytes = max(peakBytes, samples[0].Value.Uint64())
			select {
			case <-stopped:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	return func() uint64 {
		close(stopped)
		watcher.Wait()
		return peakBytes
	}
}

// measurePhase repeats takeStep until it returns true. lockedStep must surround the part that needs the replica's lock.
func measurePhase(name string, fileCount int64, takeStep func(lockedStep func(func())) (isDone bool)) {
	var longestStep time.Duration
	lockedStep := func(step func()) {
		startTime := time.Now()
		step()
		longestStep = max(longestStep, time.Since(startTime))
	}
	stopWatching, startTime := watchHeap(), time.Now()
	for isDone := false; !isDone; {
		isDone = takeStep(lockedStep)
	}
	fmt.Printf("files=%d %-18s us_per_file=%.1f longest_step_ms=%d live_heap_mib=%d\n", fileCount, name,
		float64(time.Since(startTime).Microseconds())/float64(fileCount), longestStep.Milliseconds(), stopWatching()>>20)
}

// installState copies the pages of transfer, unless it is nil because the store has them.
func installState(name string, store kv.Store, state history.State, transfer *replica.StateTransfer) {
	target := replica.LoadStoredReplica(store, allocation, 0)
	if !target.BeginStateTransfer(state) {
		log.Fatalf("%s: the replica refuses version %d", name, state.Head.Version)
	}
	installation := target.NewInstallation(replica.TransferNames{}, true)
	if transfer == nil {
		installation.Phase = replica.PhaseCheck
	} else {
		measurePhase(name+" pages", state.FileCount, func(lockedStep func(func())) bool {
			page := &replica.StateTransferPage{After: installation.Cursor, Entries: transfer.ReadPage(installation.Cursor, pageBytes)}
			page.IsLast = len(page.Entries) == 0
			lockedStep(func() {
				_, err := installation.StorePage(target, page)
				requireSuccess(err)
			})
			return installation.Phase == replica.PhaseCheck
		})
	}
	measurePhase(name+" check", state.FileCount, func(func(func())) bool {
		requireSuccess(installation.CheckCompleteness(store, allocation))
		return true
	})
	measurePhase(name+" reconcile", state.FileCount, func(lockedStep func(func())) bool {
		lockedStep(func() {
			_, err := installation.Reconcile(target)
			requireSuccess(err)
		})
		return !target.GetHeader().Installing
	})
	missingCount := int64(target.GetHeader().MissingFragments)
	if (transfer == nil && missingCount != 0) || (transfer != nil && missingCount != state.FileCount) {
		log.Fatalf("%s: %d fragments of %d files are missing", name, missingCount, state.FileCount)
	}
}

func main() {
	flag.Parse()
	source, state := openStore("source"), history.State{}
	for text := range strings.SplitSeq(*fileCounts, ",") {
		fileCount, err := strconv.ParseInt(text, 10, 64)
		requireSuccess(err)
		addFiles(source, &state, fileCount)
		installState("complete", source, state, nil)
		transfer, target := replica.LoadStoredReplica(source, allocation, 0).OpenStateTransfer(), openStore("target-"+text)
		installState("empty", target, state, transfer)
		transfer.Close()
		requireSuccess(target.Close())
	}
	requireSuccess(source.Close())
}
