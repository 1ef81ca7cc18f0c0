package server

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const findingUploadIncomplete api.FindingKind = "upload_incomplete"

// findIncompleteStaging returns the members that lack staged stripes of a running upload. Any member's report
// counts, because one that has just returned has not heard from the uploader yet.
func (e *groupEvidence) findIncompleteStaging() (incomplete cluster.SlotSet) {
	for _, report := range e.members {
		if report != nil {
			incomplete |= report.IncompleteStaging
		}
	}
	return incomplete
}

func (b *statusBuilder) checkUploads(group *cluster.Group) {
	if incomplete := b.evidence.groups[group.ID].findIncompleteStaging(); incomplete != 0 {
		b.addFindings(api.Finding{
			Kind: findingUploadIncomplete, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", group.ID),
			Description: "has a running upload whose earlier stripes these members lack: " + b.view.formatMembers(group, incomplete),
			NextStep:    "the uploader sends them once it reaches these nodes",
		})
	}
}
