package api

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// FindingKind names a class of findings. It is a metric label and a JSON value, so a released kind never changes.
// Each kind is a constant beside the code that reports it, and has a row in the table of findings in docs/operations.md.
type FindingKind string

// FindingStoreFilesMissing is reported by nodes and by controllers.
const FindingStoreFilesMissing FindingKind = "store_files_missing"

// Finding is one condition that an operator should know about. The health of a cluster is the worst Severity of its findings.
type Finding struct {
	Kind FindingKind `json:"kind"`
	// Severity is HealthHealthy for a notice, which needs attention but costs no redundancy or availability now.
	Severity Health `json:"severity"`
	// Subject names what is affected, such as "node n3", "group 7" or "allocation film".
	// A node or gateway may leave it empty. The controller then names Allocation if that is set, and otherwise the sender.
	Subject string `json:"subject"`
	// Allocation is set by a node, which knows no names. The controller drops a finding about a deleted allocation.
	Allocation cluster.AllocationID `json:"allocation_id,omitzero"`
	// Description says what is wrong, or what a background operation waits for.
	Description string `json:"description"`
	// NextStep says what the operator should do, or that the cluster resolves the finding itself.
	NextStep string `json:"next_step"`
}

func (f Finding) String() string {
	return fmt.Sprintf("%s: %s; %s", f.Subject, f.Description, f.NextStep)
}

// IsNotice reports whether the finding leaves the cluster healthy.
func (f Finding) IsNotice() bool { return f.Severity == HealthHealthy }

// MaxListedFindings bounds the findings of one kind and severity in a Status.
const MaxListedFindings = 10

// FindingCount is the number of findings of one kind and severity, including those that a Status does not list.
type FindingCount struct {
	Kind     FindingKind `json:"kind"`
	Severity Health      `json:"severity"`
	Count    int         `json:"count"`
}

// KindCurrentFile is the UnrebuildableFile.Kind of content that users can open.
const KindCurrentFile = "current file"

// GatewayReport is what a gateway's heartbeat says about its health.
type GatewayReport struct {
	Findings []Finding `json:"findings,omitempty"`
	Probes   []Probe   `json:"probes,omitempty"`
}

// ControllerStatus is one controller, as the leader sees it.
type ControllerStatus struct {
	Name string `json:"name"`
	// Up means that the controller answered, and votes.
	Up       bool `json:"up"`
	IsLeader bool `json:"leader,omitempty"`
	// Build is zero if the controller did not answer.
	Build cluster.Build `json:"build,omitzero"`
}
