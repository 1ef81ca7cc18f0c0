package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/handover"
	"github.com/picoleta/ostraka/internal/node/repair"
)

const (
	// verificationTimeout is how long a report waits for writes in flight to complete on this node.
	verificationTimeout = 150 * time.Millisecond
	// verificationInterval doubles with each poll, because a node with a backlog has thousands of targets.
	verificationInterval = 5 * time.Millisecond
)

// positionSampleInterval is a mean. It keeps a busy node from waking a goroutine for each sync.
const positionSampleInterval = 200 * time.Millisecond

// reportPositions passes the synced position to the controllers, which thereby recognize an old copy of the disk.
func (s *server) reportPositions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.disk.store.GetSyncNotifications():
			s.control.NotifyPosition(s.disk.GetSyncedPosition())
			s.timerDelays.sleepAndSample(positionSampleInterval)
		}
	}
}

// collectReport describes only durable state: a commit counts as up to date once it is flushed.
func (s *server) collectReport(request *api.ReportRequest) (report api.NodeReport) {
	if len(request.UsageGroups) > 0 {
		return api.NodeReport{Usage: s.listUsage(request.UsageGroups)}
	}
	if len(request.LostBlobs) > 0 {
		return s.lostBlobSearcher.findFiles(&s.gate, s.disk.store.NewSnapshot, request.LostBlobs)
	}
	if len(request.DismissedStripes) > 0 {
		s.dismissStripes(request.DismissedStripes)
		return api.NodeReport{}
	}
	if request.CatalogEntry != nil {
		return api.NodeReport{LacksCatalogEntry: !s.syncCatalogEntry(*request.CatalogEntry)}
	}
	probes := s.startProbes(request)
	s.gate.run(func() {
		isReady, filesErr := s.node.IsReady(), s.fileCheck.loadResult(s.disk.store.CheckFiles)
		if request.BaselineRound == 0 {
			report.Groups = s.takeBaseline(request)
			s.addRepairReport(&report)
			report.UnknownGroups = *cmp.Or(s.unknownGroups.Load(), new([]cluster.GroupID))
			report.Findings = append(report.Findings, s.describeUnknownGroups(report.UnknownGroups)...)
			report.Findings = append(report.Findings, s.getUnprovenRollbacks().listFindings()...)
			report.Findings = append(report.Findings, s.listDiskFindings(filesErr)...)
			report.TimerDelay, report.ReadTime = s.timerDelays.getMedian(time.Now()), s.disk.store.GetReadTime()
			if rate, isMeasured := s.rpcServer.GetLossRate(); isMeasured {
				report.LossRate = &rate
			}
		} else {
			report.Groups = s.verifyTargets(request)
		}
		isDurable := s.disk.tryFlush() == nil
		for i := range report.Groups {
			report.Groups[i].Unverified = report.Groups[i].Unverified || !isReady || !isDurable
			if !isReady || !isDurable {
				report.Groups[i].TailDigest = 0
			}
			report.Groups[i].IsVolatile = filesErr != nil
			report.Groups[i].Expiring, report.Groups[i].ExpiringFragments = s.node.GetRepairer().FindExpiring(report.Groups[i].Group)
			report.Groups[i].IncompleteStaging = s.node.FindIncompleteStaging(report.Groups[i].Group)
		}
		s.diskProbe.waitForProbe()
		usage := s.disk.store.GetUsage()
		report.UsedBytes, report.CapacityBytes, report.AvailableBytes = usage.Used, usage.Capacity, usage.Available
		report.Filesystem, report.FilesystemFreeBytes = s.filesystemID, usage.FilesystemFree
		report.IsLowOnSpace = s.disk.store.GetSpaceLevel() != kv.SpaceAvailable || !isDurable
	})
	report.Probes = <-probes
	return report
}

// takeBaseline answers the first round of a health check, and keeps what the second needs.
func (s *server) takeBaseline(request *api.ReportRequest) (reports []api.GroupReport) {
	baselines := map[cluster.GroupID]*repair.Baseline{}
	for _, baseline := range s.node.GetRepairer().TakeBaselines(request.IncludesGroup) {
		baselines[baseline.Group] = baseline
		report := makeGroupReport(baseline.Summarize(nil))
		report.Active = baseline.ListActive()
		if request.IncludesTails {
			report.TailDigest = s.node.GetRepairer().ComputeTailDigest(baseline)
		}
		report.Copy = makeCopyReport(s.node.GetCopyProgress(baseline.Group))
		reports = append(reports, report)
	}
	s.baselines.Store(request.Round, baselines)
	time.AfterFunc(2*api.StatusEndpoint.Wait, func() { s.baselines.Delete(request.Round) })
	return reports
}

// verifyTargets answers the second round. A group whose baseline has expired gets no report.
func (s *server) verifyTargets(request *api.ReportRequest) (reports []api.GroupReport) {
	stored, _ := s.baselines.LoadAndDelete(request.BaselineRound)
	baselines, _ := stored.(map[cluster.GroupID]*repair.Baseline)
	var verifications []*repair.Verification
	for id, targets := range request.Targets {
		if baseline := baselines[id]; baseline != nil {
			verifications = append(verifications, s.node.GetRepairer().NewVerification(baseline, targets))
		}
	}
	pending := slices.Clone(verifications)
	for deadline, interval := time.Now().Add(verificationTimeout), verificationInterval; ; interval *= 2 {
		pending = slices.DeleteFunc(pending, (*repair.Verification).Poll)
		if len(pending) == 0 || time.Now().After(deadline) {
			break
		}
		time.Sleep(interval)
	}
	for _, verification := range verifications {
		report := makeGroupReport(verification.Summarize())
		report.Active, report.Reached = verification.ListVersions()
		reports = append(reports, report)
	}
	return reports
}

func makeGroupReport(status repair.GroupStatus) api.GroupReport {
	return api.GroupReport{
		Group:            status.Group,
		Epoch:            status.Epoch,
		Digest:           status.Digest,
		Allocations:      status.AllocationCount,
		Lagging:          status.LaggingCount,
		Joining:          status.JoiningCount,
		Tentative:        status.TentativeCount,
		MissingFragments: status.MissingFragmentCount,
		Unverified:       status.IsUnverified,
	}
}

func makeCopyReport(progress handover.Progress) api.CopyReport {
	report := api.CopyReport{IsReady: progress.IsReady, SyncedStopEpoch: progress.SyncedStopEpoch}
	if progress.Err != nil {
		report.Error = progress.Err.Error()
	}
	return report
}
