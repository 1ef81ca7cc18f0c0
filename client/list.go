package client

import (
	"cmp"
	"context"
	"iter"
	"sync"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxPageSize is the largest page of a listing.
const MaxPageSize = 1000

// ListOptions selects paths, which are listed in byte order.
type ListOptions struct {
	Prefix string
	// Delimiter groups the paths that contain it after Prefix into one entry for each common prefix.
	Delimiter string
	// StartAfter excludes the entries, also common prefixes, that do not sort after it.
	StartAfter string
	// PageSize bounds the entries of a page. 0 selects MaxPageSize.
	PageSize int
	// WithAttributes fills FileInfo.Attributes.
	WithAttributes bool
	// WithoutVersion leaves Page.Version 0. The page then does not wait for undecided writes outside Prefix.
	WithoutVersion bool
}

// Entry is a file or a common prefix. Of a prefix, only Path is set, and it ends with the delimiter.
type Entry struct {
	FileInfo
	IsPrefix bool `json:"is_prefix,omitempty"`
}

// Page is a part of a listing, at one version of the allocation.
type Page struct {
	Entries []Entry
	// Version includes every write to the allocation that was acknowledged before the call.
	Version uint64
	// Next is the StartAfter of the next page, or empty on the last page.
	Next string
}

// ListPage returns one page. A page that is not the last may have fewer than PageSize entries, but is never empty.
func (a *Allocation) ListPage(ctx context.Context, options ListOptions) (Page, error) {
	query := history.Query{
		Kind: history.QueryList, Path: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter,
		Limit: getPageLimit(options.PageSize), WithoutAttributes: !options.WithAttributes,
	}
	pinned := a.getHandle().GetPinnedVersion()
	answer, err := a.beginCall().RunRead(ctx, coordinator.ReadOptions{
		Query: query, WithCurrentVersion: !options.WithoutVersion && pinned == nil,
	})
	if err != nil {
		return Page{}, a.wrapError("list", options.Prefix, err)
	}
	page := Page{Version: answer.Version, Entries: make([]Entry, len(answer.Entries))}
	if options.WithoutVersion {
		page.Version = 0
	} else if pinned != nil {
		page.Version = *pinned
	}
	for index := range answer.Entries {
		entry := &answer.Entries[index]
		if entry.IsPrefix {
			page.Entries[index] = Entry{FileInfo: FileInfo{Path: entry.Path}, IsPrefix: true}
		} else {
			page.Entries[index].FileInfo = makeFileInfo(entry.Path, &entry.File)
		}
		if answer.Truncated {
			page.Next = entry.Path
		}
	}
	return page, nil
}

func getPageLimit(pageSize int) uint32 {
	return uint32(min(cmp.Or(max(pageSize, 0), MaxPageSize), MaxPageSize))
}

// List iterates over all pages, and ends after an error. It requests a page while the caller consumes the one before.
// Each page shows the then current version, so a path that exists throughout the iteration appears exactly once.
func (a *Allocation) List(ctx context.Context, options ListOptions) iter.Seq2[Entry, error] {
	options.WithoutVersion = true
	return func(yield func(Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		page, err := a.ListPage(ctx, options)
		for err == nil {
			waitForNext := a.prefetchPage(ctx, options, page.Next)
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if waitForNext == nil {
				return
			}
			page, err = waitForNext()
		}
		yield(Entry{}, err)
	}
}

// prefetchPage returns a function that waits for the page after startAfter, or nil if that is empty.
func (a *Allocation) prefetchPage(ctx context.Context, options ListOptions, startAfter string) func() (Page, error) {
	if startAfter == "" {
		return nil
	}
	options.StartAfter = startAfter
	fetch := sync.OnceValues(func() (Page, error) { return a.ListPage(ctx, options) })
	go func() { _, _ = fetch() }()
	return fetch
}
