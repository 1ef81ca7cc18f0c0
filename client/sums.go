package client

import (
	"context"
	"iter"
	"strings"

	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// DirectoryUsage sums the files below a directory. Directory markers do not count.
type DirectoryUsage struct {
	Path      string `json:"path"`
	FileCount int64  `json:"files"`
	ByteCount int64  `json:"bytes"`
	// Directories has the immediate subdirectories in byte order, without theirs.
	Directories []DirectoryUsage `json:"directories,omitempty"`
}

// addFiles adds files of directory, which is Path or the last subdirectory so far, or follows that.
func (u *DirectoryUsage) addFiles(directory string, fileCount, byteCount int64) {
	u.FileCount, u.ByteCount = u.FileCount+fileCount, u.ByteCount+byteCount
	if directory == u.Path {
		return
	}
	if len(u.Directories) == 0 || u.Directories[len(u.Directories)-1].Path != directory {
		u.Directories = append(u.Directories, DirectoryUsage{Path: directory})
	}
	u.Directories[len(u.Directories)-1].addFiles(directory, fileCount, byteCount)
}

// GetDirectoryUsage sums the files whose paths start with prefix, which is empty or ends with a slash. It reads stored sums,
// and at most about a thousand files for each subdirectory. As in List, a file that exists throughout the call counts exactly once.
func (a *Allocation) GetDirectoryUsage(ctx context.Context, prefix string) (DirectoryUsage, error) {
	usage := DirectoryUsage{Path: prefix}
	if !a.hasScanQueries() {
		return a.sumListing(ctx, prefix)
	}
	for scan, err := range a.scanPages(ctx, history.Query{Kind: history.QueryUsage, Path: prefix}) {
		if err != nil {
			return DirectoryUsage{}, a.wrapError("sum", prefix, err)
		}
		for _, directory := range scan.Directories {
			usage.addFiles(directory.Path, directory.FileCount, directory.ByteCount)
		}
	}
	return usage, nil
}

func (a *Allocation) sumListing(ctx context.Context, prefix string) (DirectoryUsage, error) {
	usage := DirectoryUsage{Path: prefix}
	for entry, err := range a.List(ctx, ListOptions{Prefix: prefix}) {
		if err != nil {
			return DirectoryUsage{}, err
		}
		directory := entry.Path[:len(prefix)+strings.IndexByte(entry.Path[len(prefix):], '/')+1]
		if posixattr.IsDirectoryMarker(entry.Path, entry.Size) {
			usage.addFiles(directory, 0, 0)
		} else {
			usage.addFiles(directory, 1, entry.Size)
		}
	}
	return usage, nil
}

// hasScanQueries reports whether all members answer the queries of scanPages.
func (a *Allocation) hasScanQueries() bool {
	return a.getEngine().GetControl().GetMap().ClusterVersion >= 5
}

// scanPages iterates over the pages of a query that sets Answer.Scan, and ends after an error.
func (a *Allocation) scanPages(ctx context.Context, query history.Query) iter.Seq2[*history.Scan, error] {
	return func(yield func(*history.Scan, error) bool) {
		for {
			answer, err := a.beginCall().RunQuery(ctx, query)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(answer.Scan, nil) || !answer.Truncated {
				return
			}
			query.StartAfter = answer.Scan.Position
		}
	}
}
