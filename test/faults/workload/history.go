package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// keptSnapshotCount snapshots, one for each period, outlast the retention.
	keptSnapshotCount = int(3 * record.Retention / 2 / periodLength)
	// snapshotLifetime removes the snapshots of a killed client. A running one forgets them after half of it.
	snapshotLifetime = 10 * time.Minute
)

// runWatcher records the events of the busiest allocation until ctx ends. A client that is out for the retention starts again.
func (c *workloadClient) runWatcher(ctx context.Context) error {
	allocation := c.native.client.Allocation(sharedAllocations[0])
	for Sleep(ctx, retryDelay) {
		if version, err := allocation.GetVersion(ctx); err == nil {
			if err := c.recordEvents(ctx, allocation, version); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *workloadClient) recordEvents(ctx context.Context, allocation *client.Allocation, sinceVersion uint64) error {
	// The record lacks the writes of other machines.
	report := record.HistoryReport{Allocation: allocation.GetName(), Prefix: fmt.Sprintf("%08x-", machineTag), After: sinceVersion}
	for event, err := range allocation.Watch(ctx, report.Prefix, sinceVersion) {
		if ctx.Err() != nil || errors.Is(err, client.ErrVersionPruned) {
			break
		}
		if err != nil {
			report.Failure = err.Error()
		} else if len(report.Changes) > 0 && event.Version != report.Version {
			report.Failure = fmt.Sprintf("version %d has no last event", report.Version)
		}
		report.Version = event.Version
		report.Changes = append(report.Changes, record.WatchedChange{Kind: record.Kind(event.Kind), Path: event.Path, Source: event.Source})
		if event.IsLastOfVersion || report.Failure != "" {
			if err := c.writer.Append(&record.Event{History: &report}); err != nil {
				return err
			}
			report.After, report.Changes, report.Failure = event.Version, nil, ""
		}
	}
	return nil
}

// runSnapshotWorker creates snapshots of a directory that is being written, and reads them until after the retention.
func (c *workloadClient) runSnapshotWorker(ctx context.Context) error {
	allocation := c.native.client.Allocation(sharedAllocations[0])
	var kept []record.HistoryReport
	for Sleep(ctx, periodLength/2+rand.N(periodLength)) {
		report := record.HistoryReport{Allocation: allocation.GetName(), Snapshot: fmt.Sprintf("s%x", drawSeed()), RequestedAt: record.GetTime()}
		if snapshot, err := allocation.CreateSnapshot(ctx, report.Snapshot, client.SnapshotOptions{Lifetime: snapshotLifetime}); err == nil {
			report.Version = snapshot.Version
			kept = append(kept, report)
		}
		for len(kept) > keptSnapshotCount || (len(kept) > 0 && record.GetTime()-kept[0].RequestedAt > int64(snapshotLifetime/2)) {
			_, _ = allocation.DeleteSnapshot(ctx, kept[0].Snapshot) // It only frees space.
			kept = kept[1:]
		}
		if len(kept) == 0 {
			continue
		}
		if err := cmp.Or(c.recordSnapshot(ctx, kept[0]), c.recordSnapshot(ctx, kept[len(kept)-1])); err != nil {
			return err
		}
	}
	return nil
}

func (c *workloadClient) recordSnapshot(ctx context.Context, report record.HistoryReport) error {
	if err := c.native.readSnapshot(ctx, &report); err != nil {
		if ctx.Err() != nil || c.native.classifyError(err) == record.OutcomeUnavailable {
			return nil //nolint:nilerr // An outage is no error of the record.
		}
		report.Failure = err.Error()
	}
	return c.writer.Append(&record.Event{History: &report})
}

// RecordSnapshots reads each recorded snapshot that remains. It needs a cluster without faults, because lost content
// reads as unavailable, which the clients must accept. A read that fails until ctx ends is recorded as a failure.
func RecordSnapshots(ctx context.Context, connection *client.Client, recordDirectory string) (snapshotCount int, _ error) {
	reports := map[string]record.HistoryReport{}
	err := record.Scan(recordDirectory, record.Visitor{OnHistory: func(report *record.HistoryReport) { reports[report.Snapshot] = *report }})
	if err != nil {
		return 0, err
	}
	var snapshots []client.Snapshot
	if err := RetryUntilSuccess(ctx, func() (err error) {
		snapshots, err = connection.Allocation(sharedAllocations[0]).ListSnapshots(ctx)
		return err
	}); err != nil {
		return 0, err
	}
	writer, err := record.NewWriter(recordDirectory, verifierName)
	if err != nil {
		return 0, err
	}
	for _, snapshot := range snapshots {
		report, isRecorded := reports[snapshot.Name]
		if !isRecorded || record.GetTime()-report.RequestedAt > int64(snapshotLifetime/2) || ctx.Err() != nil {
			continue
		}
		if err := RetryUntilSuccess(ctx, func() error { return nativeFrontend{connection}.readSnapshot(ctx, &report) }); err != nil {
			report.Failure = err.Error()
		}
		snapshotCount, err = snapshotCount+1, errors.Join(err, writer.Append(&record.Event{History: &report}))
	}
	return snapshotCount, errors.Join(err, writer.Close())
}

func (f nativeFrontend) readSnapshot(ctx context.Context, report *record.HistoryReport) error {
	snapshot, err := f.client.Allocation(report.Allocation).AtSnapshot(ctx, report.Snapshot)
	if err != nil {
		return err
	}
	report.FileVersions = map[string]uint64{}
	for index := range record.PathCount {
		request := makeGetRequest(getDirectory(getPeriod(report.RequestedAt), 0), index)
		response, err := executeNativeRead(ctx, snapshot, request)
		switch path := request.FormatPath(index); {
		case err == nil:
			report.FileVersions[path], report.Failure = response.Files[0].Version, cmp.Or(report.Failure, response.Corruption)
		case f.classifyError(err) == record.OutcomeNotFound:
			report.FileVersions[path] = 0
		default:
			return err
		}
	}
	return nil
}
