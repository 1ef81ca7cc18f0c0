package control

import "fmt"

// FindingKind names a class of findings. It is a metric label and a JSON value, so a released kind never changes.
type FindingKind string

// Finding is one condition that an operator should know about. The health of a cluster is the worst Severity of its findings.
type Finding struct {
	Kind FindingKind `json:"kind"`
	// Severity is HealthHealthy for a notice, which needs attention but costs no redundancy or availability now.
	Severity Health `json:"severity"`
	// Subject names what is affected, such as "node n3", "group 7" or "allocation film".
	Subject string `json:"subject"`
	// Description says what is wrong, or what a background operation waits for.
	Description string `json:"description"`
	// NextStep says what the operator should do, or that the cluster resolves the finding itself.
	NextStep string `json:"next_step"`
}

func (f Finding) String() string {
	return fmt.Sprintf("%s: %s; %s", f.Subject, f.Description, f.NextStep)
}
