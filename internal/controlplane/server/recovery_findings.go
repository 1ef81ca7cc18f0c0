package server

import (
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// recoveryNoticePeriod is how long the status says that keys may be outdated.
	recoveryNoticePeriod = 7 * 24 * time.Hour

	findingRecovering       api.FindingKind = "controllers_recovering"
	findingRecovered        api.FindingKind = "controllers_recovered"
	findingUnconfirmedGroup api.FindingKind = "unconfirmed_group"
	findingRevivedKey       api.FindingKind = "revived_admin_key"
)

func (p *recoveryProgress) describeKeys() string {
	source := "the controllers' older state"
	if !p.BackupTime.IsZero() {
		source = "the backup of " + p.BackupTime.Format(time.RFC3339)
	}
	return fmt.Sprintf("keys and grants are as in %s, except that revoked keys and removed grants stay invalid", source)
}

func (s *state) listRecoveryFindings() []api.Finding {
	findings := slices.Concat(
		s.listProvisionalNameFindings(), s.listWithdrawnGrantFindings(), s.listUnheardNodeFindings(), s.listConflictingGroupFindings(),
	)
	if id := s.header.RevivedAdminKey; s.getKey(id) != nil {
		findings = append(findings, api.Finding{
			Kind: findingRevivedKey, Severity: api.HealthDegraded, Subject: "access key " + id,
			Description: "it was revoked, and is valid again because the recovery left no other admin key",
			NextStep:    "run `ostraka key create --admin`, and revoke this key with the new one",
		})
	}
	findings = slices.Concat(findings, s.listVerificationFindings(), s.listUnconfirmedGroupFindings())
	progress := s.header.Recovery
	if !s.header.isRecovering() && time.Since(progress.StartedAt) < recoveryNoticePeriod {
		findings = append(findings, api.Finding{
			Kind: findingRecovered, Severity: api.HealthHealthy, Subject: "controllers",
			Description: fmt.Sprintf("recovered from the nodes at %s; %s", progress.StartedAt.Format(time.RFC3339), progress.describeKeys()),
			NextStep:    "review `ostraka key list`: create later keys again, and repeat later grants",
		})
	}
	return findings
}

func (s *state) listVerificationFindings() []api.Finding {
	finding := api.Finding{
		Kind: findingRecovering, Severity: api.HealthUnavailable, Subject: "controllers",
		NextStep: "start every node; to go on without those that are down, run `ostraka cluster finish-recovery --force`",
	}
	switch {
	case s.header.isRecovering():
		finding.Description = fmt.Sprintf("recovering their state from the nodes, of which they have heard %d and need %d; "+
			"no allocation can be created, and no node can join", s.countHeardNodes(), s.countRecoveryQuorum())
	case !s.isVerified():
		finding.Description = fmt.Sprintf("they have started, and wait for %d nodes to verify that their state is current",
			s.countRequiredWitnesses())
	case !s.isComplete():
		unheard := fmt.Sprintf("more than %d nodes", s.countToleratedUnheardNodes())
		if s.needsGroupWitnesses() {
			unheard += ", or 5 members of one group,"
		}
		finding.Severity = api.HealthDegraded
		finding.Description = fmt.Sprintf("%s have not called with their disks since the controllers started; "+
			"allocations cannot be created or listed, no backup can be taken, and no new node can join", unheard)
	default:
		return nil
	}
	return []api.Finding{finding}
}

func (s *state) listUnconfirmedGroupFindings() (findings []api.Finding) {
	for _, group := range s.listUnconfirmedGroups() {
		if s.hasHeardQuorum(group) && s.header.isRecovering() {
			continue
		}
		finding := api.Finding{
			Kind: findingUnconfirmedGroup, Severity: api.HealthUnavailable, Subject: fmt.Sprint("group ", group.ID),
			Description: fmt.Sprintf("the recovery needs 6 members with their disks, and has not heard %v", s.listUnheardMembers(group)),
			NextStep:    "start every node, also those that joined later; ",
		}
		switch {
		case s.hasHeardQuorum(group):
			finding.Description, finding.NextStep = "its members have just been heard", "wait a few seconds for its confirmation"
		case s.header.Recovery.IsForced:
			finding.NextStep += fmt.Sprintf("if 5 members are lost for good, delete its allocations with `ostraka cluster discard-group %d --force`",
				group.ID)
		default:
			finding.NextStep += "to let the other groups go on meanwhile, run `ostraka cluster finish-recovery --force`"
		}
		findings = append(findings, finding)
	}
	return findings
}
