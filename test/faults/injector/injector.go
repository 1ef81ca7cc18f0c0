// Package injector runs a local cluster and its workload, and injects faults from a seed.
//
// The seed fixes which faults hit which processes, and for how long. It cannot
// fix how the processes interleave, so a run is not exactly repeatable.
package injector

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// Config describes a run. It ends after the first episode at which all three minimums are met and every episode has run.
type Config struct {
	// Binary is the path of ostraka.
	Binary string
	// Directory is empty, and receives the record, the logs and the cluster's data.
	Directory string
	PortBase  int
	Seed      uint64
	// Rate limits the operations per second.
	Rate int
	// LargePercent is workload.Config.LargePercent.
	LargePercent uint
	// Spreads gives the workload's allocations data allocations.
	Spreads bool
	// UsesBulkDirectories starts every node with --bulk-dir.
	UsesBulkDirectories bool
	// Episodes selects from ListEpisodes.
	Episodes       []string
	Duration       time.Duration
	FaultCount     int
	OperationCount int
	// RecoveryTimeout bounds each wait for a restart, for repair and for convergence.
	RecoveryTimeout time.Duration
	// Progress gets one line for each episode.
	Progress io.Writer
}

// GetRecordDirectory returns the directory of the run's record.
func (c Config) GetRecordDirectory() string { return filepath.Join(c.Directory, "record") }

// injector is the state of a run. Only one goroutine uses it.
type injector struct {
	*cluster
	config Config
	ctx    context.Context
	random *rand.Rand
	log    io.Writer
	// err is the first failure. It turns all later steps into no-ops.
	err error

	timeline   record.Timeline
	faultCount int
	// healingFaults have been undone, but their processes are not known to serve.
	activeFaults, healingFaults []*fault
	dataLosses                  []*record.Outage
	// isQuiescent means that every member had every write when the load stopped.
	isQuiescent bool
	statuses    *statusRecorder
	script      *workload.Script
	// uploadRandom times the stalled uploads. It is separate, so that they do not alter the faults of a seed.
	uploadRandom *rand.Rand
	// timedUploads resume by themselves during the current episode.
	timedUploads *workload.PendingWrites
	// recordOffsets has the length of each record file that answerCount covers.
	recordOffsets map[string]int64
	answerCount   int
}

// Run produces a record. A failure of the cluster is part of the record, and no error.
func Run(ctx context.Context, config Config) error {
	created, err := createCluster(config)
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(config.Directory, "logs", "faults.log"))
	if err != nil {
		return err
	}
	defer io.Closer(log).Close()
	i := &injector{
		cluster: created, config: config, ctx: ctx, random: rand.New(rand.NewPCG(config.Seed, 0)), log: log, recordOffsets: map[string]int64{},
	}
	i.uploadRandom, i.timeline.Actions = rand.New(rand.NewPCG(config.Seed, 1)), map[string]int{}
	probeContext, stopProbe := context.WithCancel(ctx)
	defer stopProbe()
	go i.logMachineDelays(probeContext)
	i.runStep(i.start)
	i.runStep(i.startObservers)
	i.runEpisodes()
	i.verifyFinalState()
	return i.finishRun()
}

func (i *injector) startObservers(context.Context) (err error) {
	i.statuses = startStatusRecorder(i.ctx, i.observer)
	config := workload.Config{ClientConfig: i.clientConfig, RecordDirectory: i.config.GetRecordDirectory()}
	for _, gateway := range i.gateways {
		config.Endpoints = append(config.Endpoints, getEndpoint(gateway))
	}
	i.script, err = workload.NewScript(config, i.observer)
	return err
}

func (i *injector) runEpisodes() {
	selected := slices.DeleteFunc(slices.Clone(episodes), func(candidate episode) bool {
		return !slices.Contains(i.config.Episodes, candidate.name) || (candidate.needsPartitions && i.network == nil)
	})
	if len(selected) == 0 {
		i.err = errors.New("every selected episode needs partitions")
	}
	i.timeline.ExpectedCounts = listExpectedCounts(selected)
	start := time.Now()
	for round := 0; i.err == nil; round++ {
		for _, next := range shuffleElements(i.random, selected) {
			isComplete := time.Since(start) >= i.config.Duration && i.faultCount >= i.config.FaultCount && i.answerCount >= i.config.OperationCount
			if i.err != nil || (round > 0 && isComplete) {
				return
			}
			fmt.Fprintf(i.config.Progress, "%6.0fs %5d faults %9d answers  %s\n",
				time.Since(start).Seconds(), i.faultCount, i.answerCount, next.name)
			i.runEpisode(next)
		}
	}
}

// runEpisode stalls some uploads until a random time during the faults, and others until they are healed.
func (i *injector) runEpisode(next episode) {
	i.logEvent("%s", next.name)
	i.timedUploads = i.stallUploads(false)
	heldUploads, overlappedUploads := i.stallUploads(false), i.stallUploads(true)
	i.sleepBetween(200*time.Millisecond, time.Second)
	if i.err == nil {
		time.AfterFunc(time.Duration(i.uploadRandom.Int64N(int64(maxTimedStall))), i.timedUploads.Resume)
	}
	next.run(i)
	i.healAllFaults()
	for _, uploads := range []*workload.PendingWrites{i.timedUploads, heldUploads, overlappedUploads} {
		i.finishWrites(uploads)
		i.readFiles(uploads)
	}
	i.runStep(func(context.Context) error {
		return errors.Join(applyToAll(i.getProcesses(), (*process).checkRunning), i.countAnswers())
	})
}

// countAnswers reads what the clients have added to the record since its last call.
func (i *injector) countAnswers() error {
	paths, err := record.ListFiles(i.config.GetRecordDirectory())
	for _, path := range paths {
		file, openError := os.Open(path)
		if openError != nil {
			return openError
		}
		added, readError := io.ReadAll(io.NewSectionReader(file, i.recordOffsets[path], 1<<62))
		added = added[:bytes.LastIndexByte(added, '\n')+1]
		i.recordOffsets[path] += int64(len(added))
		// Exactly the responses that are no answer have an error text.
		i.answerCount += bytes.Count(added, []byte(`"outcome":`)) - bytes.Count(added, []byte(`"error":`))
		err = errors.Join(err, readError, file.Close())
	}
	return err
}

// waitForAnswer returns just after the clients have recorded a new answer, or after a second without one.
func (i *injector) waitForAnswer(ctx context.Context) error {
	err := i.countAnswers()
	for previous, start := i.answerCount, time.Now(); err == nil && i.answerCount == previous &&
		time.Since(start) < time.Second; err = i.countAnswers() {
		workload.Sleep(ctx, time.Millisecond)
	}
	return err
}

// verifyFinalState records the members' hashes, then reads everything from 6 nodes.
func (i *injector) verifyFinalState() {
	i.logEvent("final verification")
	i.timeline.FaultsEnded = record.GetTime()
	i.waitUntilHealthy()
	i.runStep(i.waitForExpectedOperations)
	i.timeline.Statuses = i.statuses.stopRecording()
	i.runStep(i.stopClients)
	if i.config.UsesBulkDirectories {
		i.runStep(i.requireBulkSegments)
	}
	if i.config.Spreads {
		i.runStep(i.requireSpreadContent)
	}
	i.runStep(func(ctx context.Context) error {
		_, err := workload.RecordConvergence(ctx, i.observer, i.config.GetRecordDirectory())
		return err
	})
	i.suspendPrunes()
	checkListing := i.scheduleExpiry()
	i.runStep(func(context.Context) error {
		stopped := shuffleElements(i.random, i.nodes)[:record.MemberCount-record.ReadQuorum]
		i.logEvent("  read back without %s", joinNames(stopped))
		return applyToAll(stopped, (*process).kill)
	})
	if i.err != nil && i.script != nil {
		// The run has failed, and the final reads still show whether it has lost data. Repair may be incomplete, so no further node stops.
		i.timeline.Failures, i.err = append(i.timeline.Failures, i.err.Error()), nil
		i.healAllFaults()
		i.runStep(i.stopClients)
	}
	// Its duration grows with the record, so only each read has a timeout.
	i.runStep(func(context.Context) error {
		return workload.RecordReadBack(i.ctx, i.observer, i.config.GetRecordDirectory())
	})
	checkListing()
}

// requireSpreadContent fails a run in which every save has fallen back to its allocation's own group.
func (i *injector) requireSpreadContent(ctx context.Context) error {
	var spreadBytes, storedBytes int64
	for _, name := range workload.ListAllocations() {
		summary, err := i.observer.Allocation(name).GetSummary(ctx)
		if err != nil {
			return err
		}
		spreadBytes, storedBytes = spreadBytes+summary.SpreadByteCount, storedBytes+summary.StoredByteCount
	}
	i.logEvent("  %d of %d stored bytes are in data allocations", spreadBytes, storedBytes)
	if spreadBytes == 0 {
		return errors.New("no content is in a data allocation")
	}
	return nil
}

// finishRun stops all processes and writes the timeline.
func (i *injector) finishRun() error {
	now := record.GetTime()
	for _, outage := range i.timeline.Outages {
		outage.Healing, outage.Recovered = cmp.Or(outage.Healing, now), cmp.Or(outage.Recovered, now)
	}
	// After a failure the clients are still running. Their pending requests end with them.
	for _, child := range i.clients {
		if child.command != nil {
			i.timeline.Outages = append(i.timeline.Outages, &record.Outage{
				Fault: i.faultCount, Kind: record.OutageKill, Process: child.name, Begun: now, Injected: now,
				Healing: record.Never / 2, Recovered: record.Never / 2,
			})
		}
	}
	i.timeline.Nodes = listNames(slices.Concat(i.nodes, i.removedNodes))
	i.timeline.Controllers, i.timeline.Gateways = listNames(i.controllers), listNames(i.gateways)
	var failures []error
	if i.err != nil {
		failures = append(failures, fmt.Errorf("the run stopped before its final reads ended: %w", i.err))
	}
	if i.script != nil {
		failures = append(failures, i.script.Close())
	}
	servers := slices.Concat(i.getServers(), i.removedNodes)
	failures = append(failures, applyToAll(i.mounts, removeMount), applyToAll(i.getWorkloads(), (*process).kill),
		applyToAll(servers, (*process).kill), applyToAll(slices.Concat(servers, i.getWorkloads(), i.mounts), (*process).checkLog))
	for _, failure := range failures {
		if failure != nil {
			i.timeline.Failures = append(i.timeline.Failures, failure.Error())
		}
	}
	if i.observer != nil {
		_ = i.observer.Close() // The servers are gone.
	}
	if err := os.MkdirAll(i.config.GetRecordDirectory(), 0o700); err != nil {
		return err
	}
	return record.WriteTimeline(i.config.GetRecordDirectory(), &i.timeline)
}
