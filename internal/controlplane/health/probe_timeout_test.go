package health

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// answerProbeRequests reports as a node whose probes each take probeDuration.
func answerProbeRequests(ctx context.Context, reports *ReportCollector, id cluster.NodeID, probeDuration time.Duration) {
	for lastRound := uint64(0); wait.Sleep(ctx, 10*time.Millisecond); {
		requests, _ := reports.ListRequests(id, lastRound)
		for _, request := range requests {
			wait.Sleep(ctx, min(probeDuration, request.ProbeTimeout))
			submission := &api.ReportSubmission{Round: request.Round}
			for _, target := range request.ProbeTargets {
				probe := api.Probe{Node: target}
				if probeDuration > request.ProbeTimeout {
					probe.Error, probe.IsInconclusive = "no answer", true
				}
				submission.Report.Probes = append(submission.Report.Probes, probe)
			}
			reports.AddReport(id, submission)
			lastRound = request.Round
		}
	}
}

func TestNodeWithALongDelayIsReachable(t *testing.T) {
	for probeDuration, expected := range map[time.Duration]api.Health{
		time.Second: api.HealthHealthy, 1900 * time.Millisecond: api.HealthHealthy,
		// A client allows 2 s for the first round trip of a probe alone, so its saves can succeed.
		2500 * time.Millisecond: api.HealthDegraded,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, c := newStatusScenario(t, 1, cluster.MemberCount, 1), &Monitor{Reports: newReportCollector(), mirror: etcdmember.NewMirror(nil)}
			for id, report := range s.reports.Reports {
				report.Probes = []api.Probe{{Node: id%cluster.MemberCount + 1, Error: "no answer", IsInconclusive: true}}
				go answerProbeRequests(t.Context(), c.Reports, id, probeDuration)
			}
			s.confirmation = c.confirmProbes(t.Context(), s.view, s.reports, nil)
			require.Equal(t, expected, s.buildStatus().Health, "probes take %v", probeDuration)

			evidence := &Check{First: s.reports, Groups: map[cluster.GroupID]*GroupEvidence{}}
			successor := s.addNode("host-0").ID
			for id, group := range s.view.Groups {
				group.Incoming.Node = successor
				incoming := &api.GroupReport{Epoch: group.Epoch, Copy: api.CopyReport{IsReady: true}}
				evidence.Groups[id] = &GroupEvidence{Group: group, Incoming: incoming}
			}
			require.Equal(t, expected != api.HealthHealthy, c.FindUnreachableSuccessors(t.Context(), s.view, evidence)[successor])
		})
	}
}

func TestShortTimeoutOfAGatewayIsConfirmedForANodeWithoutASlot(t *testing.T) {
	for probeError, expected := range map[string]api.Health{"": api.HealthHealthy, "no answer": api.HealthDegraded} {
		s := newStatusScenario(t, 1, cluster.MemberCount, 1)
		spare := s.addNode("host-0").ID
		s.addGateway(true, 0)
		s.gatewayReports["g0"] = api.GatewayReport{Probes: []api.Probe{{Node: spare, Error: "no answer", IsInconclusive: true}}}
		inputs := &StatusInputs{View: s.view, Evidence: &Check{First: s.reports}, gatewayReports: s.gatewayReports}
		require.Equal(t, []cluster.NodeID{spare}, inputs.listDecisiveSuspects())
		s.gatewayProbes = map[string][]api.Probe{"g0": {{Node: spare, Error: probeError, IsInconclusive: probeError != ""}}}
		require.Equal(t, expected, s.buildStatus().Health, "the repetition has the error %q", probeError)
	}
}
