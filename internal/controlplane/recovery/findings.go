package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The findings of a recovery.
const (
	// recoveryNoticePeriod is how long the status says that keys may be outdated.
	recoveryNoticePeriod = 7 * 24 * time.Hour

	// FindingRecovering means that the controllers wait for nodes.
	FindingRecovering       api.FindingKind = "controllers_recovering"
	FindingRecovered        api.FindingKind = "controllers_recovered"
	FindingUnreportedNode   api.FindingKind = "unheard_node"
	FindingUnconfirmedGroup api.FindingKind = "unconfirmed_group"
)

// ListFindings describes what a recovery waits for, and what it has left to an admin.
func ListFindings(s *state.State, now time.Time) []api.Finding {
	findings := slices.Concat(
		ListProvisionalNameFindings(s), listWithdrawnGrantFindings(s), listUnreportedNodeFindings(s), listConflictingGroupFindings(s),
	)
	findings = slices.Concat(findings, listVerificationFindings(s), listUnconfirmedGroupFindings(s))
	progress := s.Header.Recovery
	if !progress.IsActive && now.Sub(progress.StartedAt) < recoveryNoticePeriod {
		findings = append(findings, api.Finding{
			Kind: FindingRecovered, Severity: api.HealthHealthy, Subject: "controllers",
			Description: "recovered from the nodes at " + progress.StartedAt.Format(time.RFC3339),
			NextStep:    "take a new backup with `ostraka cluster backup`",
		})
	}
	return findings
}

// lostNodeAdvice is the only way to end a wait for nodes.
const lostNodeAdvice = "start every node on its own disk; run `ostraka nodes remove --force` only on those whose disks are lost for good"

func listVerificationFindings(s *state.State) []api.Finding {
	finding := api.Finding{Kind: FindingRecovering, Severity: api.HealthUnavailable, Subject: "controllers", NextStep: lostNodeAdvice}
	if !UseKeys.IsPermitted(s) {
		finding.NextStep += ", after a restart of the controllers with --trusted-key"
	}
	switch {
	case s.Header.Recovery.IsActive:
		finding.Description = fmt.Sprintf("recovering their state from the nodes, of which they have heard %d of %d%s; "+
			"allocations cannot be created or listed, and no new node can join", countHeardNodes(s), countExpectedNodes(s),
			describeUnreportedNodes(s))
	case !isVerified(s):
		finding.Description = fmt.Sprintf("they have started, and wait for %d nodes to verify that their state is current",
			CountRequiredVerifiers(s))
	case GetPhase(s) == PhaseUnreportedGroups:
		finding.Severity = api.HealthDegraded
		finding.Description = "5 members of one group have not called with their disks since the controllers started; " +
			"no backup can be taken, and no new node can join"
	case s.Header.IsIncomplete:
		finding.Severity = api.HealthDegraded
		finding.Description = "too many nodes have not called with their disks since the controllers started; " +
			"allocations cannot be created or listed, no backup can be taken, and no new node can join"
	default:
		return nil
	}
	return []api.Finding{finding}
}

func describeUnreportedNodes(s *state.State) (description string) {
	if names := listUnreportedNodes(s); len(names) > 0 {
		description += ", and not " + api.FormatNames(names)
	}
	if count := countUnlistedNodes(s); count > 0 {
		description += "; they also expect " + api.FormatCount(count, "unlisted node")
	}
	return description
}

func listUnconfirmedGroupFindings(s *state.State) (findings []api.Finding) {
	rule := newConfirmationRule(s, &s.Header)
	for _, group := range s.Groups {
		if s.Header.IsConfirmed(group) || rule.mayConfirm(group) {
			continue
		}
		finding := api.Finding{
			Kind: FindingUnconfirmedGroup, Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID), NextStep: lostNodeAdvice,
			Description: fmt.Sprintf("the recovery needs %d members with their disks, or %d while it has heard too few nodes, and has not heard %s",
				cluster.DataCount, earlyConfirmationCount, api.FormatNames(listUnreportedMembers(s, group))),
		}
		if holders := listUnrecordedHolders(s, group); len(holders) > 0 {
			finding.Description += "; a lost change under release 0.1.0 gave its data to " + api.FormatNames(holders)
			finding.NextStep = "start the controllers on their latest disks"
		}
		findings = append(findings, finding)
	}
	return findings
}

func listUnreportedNodeFindings(s *state.State) (findings []api.Finding) {
	for id, node := range s.Nodes {
		if !isCollecting(&s.Header) && !node.Up && IsUnreportedSinceRecovery(s, id) {
			findings = append(findings, api.Finding{
				Kind: FindingUnreportedNode, Severity: api.HealthDegraded, Subject: "node " + node.Name,
				Description: "has not been heard since the controllers' recovery, and may have changes that no other node knows",
				NextStep:    "start it, or run `ostraka nodes remove --force " + node.Name + "` if it is lost for good",
			})
		}
	}
	return findings
}
