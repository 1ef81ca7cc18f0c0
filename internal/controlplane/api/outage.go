package api

// Outage sums up the loss of a failure domain or of many nodes, until they have returned or their data is rebuilt.
type Outage struct {
	// Loss, Effect, Rebuild and NextStep describe the other fields to an operator.
	Loss     string `json:"loss"`
	Effect   string `json:"effect"`
	Rebuild  string `json:"rebuild"`
	NextStep string `json:"next_step"`
	// LostNodes did not report. LostDomains have lost at least half of their nodes, and at least two.
	LostNodes   int      `json:"lost_nodes"`
	LostDomains []string `json:"lost_domains,omitempty"`
	// AffectedAllocations are in groups with a member that is lost or incomplete.
	AffectedAllocations int `json:"affected_allocations"`
	// WaitingBytes estimates the slots of lost nodes that have no successor yet, and MissingBytes what the running nodes lack.
	WaitingBytes   int64   `json:"waiting_bytes"`
	MissingBytes   int64   `json:"missing_bytes"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// EstimatedSeconds is the time that the slowest node needs for its MissingBytes. It is nil without any progress.
	EstimatedSeconds *float64 `json:"estimated_seconds"`
}
