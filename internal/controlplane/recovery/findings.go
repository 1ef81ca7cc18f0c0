package recovery

import (
	"fmt"
	"slices"
	"time"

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
	FindingUnconfirmedGroup api.FindingKind = "unconfirmed_group"
	FindingRevivedKey       api.FindingKind = "revived_admin_key"
)

// ListFindings describes what a recovery waits for, and what it has left to an admin.
func ListFindings(s *state.State) []api.Finding {
	findings := slices.Concat(
		ListProvisionalNameFindings(s), listWithdrawnGrantFindings(s), listUnreportedNodeFindings(s), listConflictingGroupFindings(s),
	)
	if id := s.Header.RevivedAdminKey; s.GetKey(id) != nil {
		findings = append(findings, api.Finding{
			Kind: FindingRevivedKey, Severity: api.HealthDegraded, Subject: "access key " + id,
			Description: "it was revoked, and is valid again because the recovery left no other admin key",
			NextStep:    "run `ostraka key create --admin`, and revoke this key with the new one",
		})
	}
	findings = slices.Concat(findings, listVerificationFindings(s), listUnconfirmedGroupFindings(s))
	progress := s.Header.Recovery
	if !s.Header.IsRecovering() && time.Since(progress.StartedAt) < recoveryNoticePeriod {
		findings = append(findings, api.Finding{
			Kind: FindingRecovered, Severity: api.HealthHealthy, Subject: "controllers",
			Description: fmt.Sprintf("recovered from the nodes at %s; %s", progress.StartedAt.Format(time.RFC3339), progress.DescribeKeys()),
			NextStep:    "review `ostraka key list`: create later keys again, and repeat later grants",
		})
	}
	return findings
}

func listVerificationFindings(s *state.State) []api.Finding {
	finding := api.Finding{
		Kind: FindingRecovering, Severity: api.HealthUnavailable, Subject: "controllers",
		NextStep: "start every node; to go on without those that are down, run `ostraka cluster finish-recovery --force`",
	}
	switch {
	case s.Header.IsRecovering():
		finding.Description = fmt.Sprintf("recovering their state from the nodes, of which they have heard %d and need %d; "+
			"no allocation can be created, and no node can join", countHeardNodes(s), countRecoveryQuorum(s))
	case !s.IsVerified():
		finding.Description = fmt.Sprintf("they have started, and wait for %d nodes to verify that their state is current",
			s.CountRequiredVerifiers())
	case !s.IsComplete():
		unreported := fmt.Sprintf("more than %d nodes", CountToleratedUnreportedNodes(s))
		if NeedsGroupRecorders(s) {
			unreported += ", or 5 members of one group,"
		}
		finding.Severity = api.HealthDegraded
		finding.Description = fmt.Sprintf("%s have not called with their disks since the controllers started; "+
			"allocations cannot be created or listed, no backup can be taken, and no new node can join", unreported)
	default:
		return nil
	}
	return []api.Finding{finding}
}

func listUnconfirmedGroupFindings(s *state.State) (findings []api.Finding) {
	for _, group := range listUnconfirmedGroups(s) {
		if HasHeardQuorum(s, group) && s.Header.IsRecovering() {
			continue
		}
		finding := api.Finding{
			Kind: FindingUnconfirmedGroup, Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID),
			Description: fmt.Sprintf("the recovery needs 6 members with their disks, and has not heard %v", listUnreportedMembers(s, group)),
			NextStep:    "start every node, also those that joined later; ",
		}
		switch {
		case HasHeardQuorum(s, group):
			finding.Description, finding.NextStep = "its members have just been heard", "wait a few seconds for its confirmation"
		case s.Header.Recovery.IsForced:
			finding.NextStep += fmt.Sprintf("if 5 members are lost for good, delete its allocations with `ostraka cluster discard-group %d --force`",
				group.ID)
		default:
			finding.NextStep += "to let the other groups go on meanwhile, run `ostraka cluster finish-recovery --force`"
		}
		findings = append(findings, finding)
	}
	return findings
}
