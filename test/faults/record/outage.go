package record

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const timelineName = "timeline.json"

// OutageKind is the type of a fault.
type OutageKind string

// The kinds of outage.
const (
	OutageKill      OutageKind = "kill"
	OutageGroupKill OutageKind = "group-kill"
	OutagePause     OutageKind = "pause"
	OutagePartition OutageKind = "partition"
	// OutageWipe and OutageOldDisk last until repair has replaced the node's fragments.
	// The OutageKill that accompanies them lasts until the node votes.
	OutageWipe    OutageKind = "wipe"
	OutageOldDisk OutageKind = "old-disk"
)

// Outage is one fault of one process. It may hold from Begun to Recovered, and certainly holds from Injected to Healing.
type Outage struct {
	// Fault numbers the injected faults. The outages of one partition share it.
	Fault   int        `json:"fault"`
	Kind    OutageKind `json:"kind"`
	Process string     `json:"process"`
	// Peers are the processes that cannot call Process. If it is empty, none can.
	Peers     []string `json:"peers,omitempty"`
	Begun     int64    `json:"begun"`
	Injected  int64    `json:"injected"`
	Healing   int64    `json:"healing"`
	Recovered int64    `json:"recovered"`
}

// The values of Status.Health.
const (
	HealthHealthy     = "healthy"
	HealthDegraded    = "degraded"
	HealthUnavailable = "unavailable"
)

// Status is one call for the cluster's status.
type Status struct {
	Period
	// Health is empty if the call failed.
	Health string `json:"health,omitempty"`
	// Causes has the error of a call that failed.
	Causes []string `json:"causes,omitempty"`
	// LostFiles has the files that the status names as impossible to rebuild.
	LostFiles []string `json:"lost_files,omitempty"`
}

// FailedAction is one failed attempt of an operator's action.
type FailedAction struct {
	Period
	Name  string `json:"name"`
	Error string `json:"error"`
}

// Timeline is what the fault injector knows. A record of faults from outside has none.
type Timeline struct {
	// Nodes has each node that ever ran. Outside MembershipChanges exactly 10 exist, and they are the members of every allocation.
	Nodes             []string  `json:"nodes"`
	Controllers       []string  `json:"controllers"`
	Gateways          []string  `json:"gateways"`
	Outages           []*Outage `json:"outages"`
	MembershipChanges []Period  `json:"membership_changes"`
	// Statuses is sorted by time, and its calls do not overlap.
	Statuses []Status `json:"statuses"`
	// FaultsEnded is the time from which a healthy status must follow.
	FaultsEnded int64 `json:"faults_ended"`
	// Actions counts the operator's completed actions, such as drains, by name.
	Actions map[string]int `json:"actions"`
	// FailedActions omits the removals, which a guard may refuse, and the waits for a process.
	FailedActions []FailedAction `json:"failed_actions,omitempty"`
	// ExpectedCounts names the faults, actions, successful operations and applied rules that the run must contain.
	ExpectedCounts []string `json:"expected_counts"`
	// Failures describes each process that crashed or did not recover.
	Failures []string `json:"failures"`
}

// WriteTimeline adds timeline to the record in directory.
func WriteTimeline(directory string, timeline *Timeline) error {
	content, err := json.Marshal(timeline)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, timelineName), content, 0o600)
}

// ReadTimeline returns the timeline of the record in directory, and whether it has one.
func ReadTimeline(directory string) (timeline Timeline, found bool, err error) {
	content, err := os.ReadFile(filepath.Join(directory, timelineName))
	if errors.Is(err, fs.ErrNotExist) {
		return timeline, false, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &timeline)
	}
	return timeline, err == nil, err
}
