package record

// MountMethod is the sequence of system calls of a MountOperation.
type MountMethod string

// The methods. All but the last three add an element to a file.
const (
	MountOverwrite MountMethod = "overwrite"
	MountRename    MountMethod = "rename"
	MountRange     MountMethod = "range"
	MountAppend    MountMethod = "append"
	// MountFcntl locks the file itself.
	MountFcntl MountMethod = "fcntl"
	// MountFlock locks another file.
	MountFlock MountMethod = "flock"
	MountRead  MountMethod = "read"
	// MountFinalRead and MountFinalCopyRead use the Go client. The latter reads a conflict copy of Path.
	MountFinalRead     MountMethod = "final-read"
	MountFinalCopyRead MountMethod = "final-copy"
	// MountFinalList follows the final reads of all files in the allocation Path. Only then is a file without one absent.
	MountFinalList MountMethod = "final-list"
)

// MountWrites has each method that adds an element.
var MountWrites = []MountMethod{MountOverwrite, MountRename, MountRange, MountAppend, MountFcntl, MountFlock}

// MountOperation reads or extends a file that is a list of elements. Each element has a unique seed, which generates its bytes.
// It is recorded only at its return, because the faults hit the mounts, and never the process that uses them.
type MountOperation struct {
	Period
	Mount  string      `json:"mount,omitempty"`
	Method MountMethod `json:"method"`
	// Path starts with the allocation.
	Path string `json:"path"`
	// Seed is that of the added element, or 0.
	Seed uint64 `json:"seed,omitempty"`
	// Outcome and Error have other keys than in a Response, so that the injector does not count them as answers.
	Outcome Outcome `json:"result"`
	Error   string  `json:"cause,omitempty"`
	// Read is nil unless the operation has read the file.
	Read *ListDigest `json:"read,omitempty"`
	// Seeds has the elements of a final read.
	Seeds      []uint64 `json:"seeds,omitempty"`
	Corruption string   `json:"corruption,omitempty"`
}

// ListDigest identifies a list of seeds.
type ListDigest struct {
	Count int    `json:"count"`
	Hash  uint64 `json:"hash"`
}

// AppendSeed returns the digest of the list with seed at its end.
func (d ListDigest) AppendSeed(seed uint64) ListDigest {
	const multiplier = 0x100000001b3
	return ListDigest{d.Count + 1, d.Hash*multiplier + seed}
}
