// Package job runs a command as a transaction on an allocation. docs/guide-jobs.md has its contract.
//
// The command sees the kernel's overlay file system, in a mount namespace of its own. The lower layer is a pinned view,
// which this process serves, and the upper layer is a local directory. A supervisor process owns the namespace, and ends
// the command's descendants. The upper layer then becomes one operation, conditional on the pinned version of each path.
package job

import (
	"io"
	"log/slog"
	"time"

	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// SupervisorName is argument 0 of a process of this program that must call Supervise.
const SupervisorName = "ostraka-job-supervisor"

// Config describes one job.
type Config struct {
	Allocation string
	// Prefix is empty, or the stored path of the root directory, which ends with a slash.
	Prefix string
	Pin    pinned.Selector
	// Directory is where the command sees the files.
	Directory string
	Command   []string
	// CacheDirectory takes up to CacheBytes of cached content, the job's output, and output that was not published.
	CacheDirectory string
	CacheBytes     int64
	// Timeout bounds each wait for a quorum.
	Timeout time.Duration

	Logger *slog.Logger
	// StartProgress runs before the upload.
	StartProgress func() Progress
}

// Progress counts an upload. Its methods are safe for concurrent use.
type Progress interface {
	// Write counts bytes.
	io.Writer
	AddTotal(fileCount, byteCount int64)
	AddDone(fileCount, byteCount int64)
}

// Result is valid also with an error, once HasRun is set.
type Result struct {
	HasRun bool `json:"-"`
	// ExitCode is the command's, or 128 plus the signal that has ended it.
	ExitCode      int    `json:"command_exit_code"`
	PinnedVersion uint64 `json:"pinned_version"`
	// Version is 0 unless changes were published.
	Version uint64 `json:"version,omitempty"`
	// WrittenCount and RemovedCount include directories and links.
	WrittenCount  int   `json:"written"`
	RemovedCount  int   `json:"removed"`
	UploadedBytes int64 `json:"bytes"`
	// OutputDirectory has the files of a command that has succeeded, if their publication has failed.
	OutputDirectory string `json:"output_directory,omitempty"`
}
