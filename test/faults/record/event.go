package record

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Event is one line of a record. One of its pointers is set.
type Event struct {
	Time int64 `json:"time"`
	// ID links a Response to its Request, within one file.
	ID         uint64          `json:"id,omitempty"`
	Header     *Header         `json:"header,omitempty"`
	Request    *Request        `json:"request,omitempty"`
	Response   *Response       `json:"response,omitempty"`
	Inspection *Inspection     `json:"inspection,omitempty"`
	Mount      *MountOperation `json:"mount,omitempty"`
}

// Header starts each file.
type Header struct {
	Client string `json:"client"`
	// ClockID differs between clocks whose times cannot be compared.
	ClockID string `json:"clock"`
}

// Inspection is the state of an allocation's members after the workload.
type Inspection struct {
	Allocation string   `json:"allocation"`
	Members    []Member `json:"members"`
	// IsReadBack marks the inspection before the final reads, for which members are stopped on purpose.
	IsReadBack bool `json:"read_back,omitempty"`
}

// Member has the fields of `ostraka allocation inspect --json`.
type Member struct {
	Node             string `json:"node"`
	State            string `json:"state"`
	Version          uint64 `json:"version"`
	HistoryHash      string `json:"history_hash"`
	TentativeBatches uint64 `json:"tentative_batches"`
	MissingFragments uint64 `json:"missing_fragments"`
}

// The sizes that the promises state.
const (
	MemberCount = 10
	WriteQuorum = 7
	ReadQuorum  = 6
)

// The values of Member.State that the checks distinguish.
const (
	StateVoting = "voting"
	StateDown   = "down"
)

// IsConverged reports whether all members vote, and have the same complete history.
func (i *Inspection) IsConverged() bool {
	for _, member := range i.Members {
		expected := Member{Node: member.Node, State: StateVoting, Version: i.Members[0].Version, HistoryHash: i.Members[0].HistoryHash}
		if member != expected {
			return false
		}
	}
	return len(i.Members) == MemberCount
}

// GetTime returns the machine's monotonic time in nanoseconds. Unlike that of time.Now, all processes share it.
func GetTime() int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return now.Nano()
}

// GetClockID identifies the clock of GetTime.
func GetClockID() string {
	host, _ := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has it.
	return host + "/" + strings.TrimSpace(string(bootID))
}
