package server

import (
	"cmp"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// unprovenRollbackPeriod gives an admin who has restored old disks the time to notice a missing write. A restart begins it again.
	unprovenRollbackPeriod = 24 * time.Hour

	findingUnprovenRollback api.FindingKind = "unproven_rollback"
)

// unprovenRollbacks has, for each group that the node has left, the time of the first rebuild.ErrRollbackUnproven. It is immutable.
type unprovenRollbacks map[cluster.GroupID]time.Time

func (s *server) getUnprovenRollbacks() unprovenRollbacks {
	return *cmp.Or(s.unprovenRollbacks.Load(), new(unprovenRollbacks))
}

func (u unprovenRollbacks) hasExpired(id cluster.GroupID, now time.Time) bool {
	since, isFound := u[id]
	return isFound && now.Sub(since) >= unprovenRollbackPeriod
}

func (u unprovenRollbacks) listFindings() (findings []api.Finding) {
	for id := range u {
		findings = append(findings, api.Finding{
			Kind: findingUnprovenRollback, Severity: api.HealthHealthy,
			Description: fmt.Sprintf("keeps an interrupted write of group %d, which the group's members do not have", id),
			NextStep:    "none after a power cut, because the node erases it within a day; if members got old disks, stop this node to keep it",
		})
	}
	return findings
}
