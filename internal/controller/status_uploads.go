package controller

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
)

const findingUploadIncomplete control.FindingKind = "upload_incomplete"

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
		b.addFindings(control.Finding{
			Kind: findingUploadIncomplete, Severity: control.HealthDegraded, Subject: fmt.Sprint("group ", group.ID),
			Description: "has a running upload whose earlier stripes these members lack: " + b.view.formatMembers(group, incomplete),
			NextStep:    "the uploader sends them once it reaches these nodes",
		})
	}
}
