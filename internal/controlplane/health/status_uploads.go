package health

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const findingUploadIncomplete api.FindingKind = "upload_incomplete"

// FindIncompleteStaging returns the members that lack staged stripes of a running upload. Any member's report
// counts, because one that has just returned has not heard from the uploader yet.
func (e *GroupEvidence) FindIncompleteStaging() (incomplete cluster.SlotSet) {
	for _, report := range e.Members {
		if report != nil {
			incomplete |= report.IncompleteStaging
		}
	}
	return incomplete
}

func (b *statusBuilder) checkUploads(group *cluster.Group) {
	if incomplete := b.Evidence.Groups[group.ID].FindIncompleteStaging(); incomplete != 0 {
		b.addFindings(api.Finding{
			Kind: findingUploadIncomplete, Severity: api.HealthDegraded, Subject: fmt.Sprint("group ", group.ID),
			Description: "has a running upload whose earlier stripes these members lack: " + FormatMembers(b.View, group, incomplete),
			NextStep:    "the uploader sends them once it reaches these nodes",
		})
	}
}
