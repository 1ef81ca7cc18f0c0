// Package audit writes and searches the audit log, which has one JSON object for each request of a user.
package audit

import (
	"bytes"
	"fmt"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/picoleta/ostraka/internal/base/jsontext"
)

// Action is the class of a request, whatever its interface.
type Action string

// The actions.
const (
	// ActionRead asks for the content of a file.
	ActionRead Action = "read"
	// ActionInspect asks only for metadata, such as a listing.
	ActionInspect Action = "inspect"
	ActionWrite   Action = "write"
	ActionAdmin   Action = "admin"
	// ActionConnect is a native connection that was refused.
	ActionConnect Action = "connect"
	// ActionLog is an event of the log itself: its start, its end, or a gap.
	ActionLog Action = "log"
)

// The results that all interfaces share.
const (
	ResultOK     = "ok"
	ResultDenied = "denied"
	ResultFailed = "failed"
	// ResultUnknown is that of a write which may have been applied.
	ResultUnknown = "unknown"
	// ResultAccepted is a member's vote for a write that the client coordinates.
	ResultAccepted = "accepted"
)

// Record is one line of the log. It takes no error message, header or query, because those can repeat a signature or a secret.
type Record struct {
	Time   time.Time `json:"time"`
	Server string    `json:"server"`
	// Identity is the ID of an access key that the request has proven to hold. Otherwise the ID is in ClaimedIdentity.
	Identity        string `json:"identity,omitempty"`
	IdentityName    string `json:"identity_name,omitempty"`
	ClaimedIdentity string `json:"claimed_identity,omitempty"`
	Address         string `json:"address,omitempty"`
	Interface       string `json:"interface,omitempty"`
	Action          Action `json:"action"`
	// Call is the name of the request in its interface.
	Call         string `json:"call,omitempty"`
	Allocation   string `json:"allocation,omitempty"`
	AllocationID string `json:"allocation_id,omitempty"`
	Path         string `json:"path,omitempty"`
	// Source is the path from which a native write copies or renames.
	Source  string `json:"source,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// Blobs relates a native fetch, which names no path, to the answer that told the client about its blob.
	Blobs  []string `json:"blobs,omitempty"`
	Result string   `json:"result"`
	// Reason is a constant, such as an S3 error code.
	Reason string `json:"reason,omitempty"`
	// RequestID is equal on all servers that take part in one request.
	RequestID    string         `json:"request_id,omitempty"`
	Parameters   map[string]any `json:"parameters,omitempty"`
	DroppedCount uint64         `json:"dropped_count,omitempty"`
}

// encodeLine escapes all characters that are not graphic, so that no name controls the terminal of a reader.
func (r *Record) encodeLine() ([]byte, error) {
	encoded, err := jsontext.Marshal(r)
	if err != nil || !bytes.ContainsFunc(encoded, needsEscape) {
		return append(encoded, '\n'), err
	}
	var line []byte
	for _, character := range string(encoded) {
		if !needsEscape(character) {
			line = utf8.AppendRune(line, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			line = fmt.Appendf(line, `\u%04x`, unit)
		}
	}
	return append(line, '\n'), nil
}

func needsEscape(character rune) bool { return character > '~' && !unicode.IsGraphic(character) }
