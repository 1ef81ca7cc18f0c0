//go:build linux

package tree

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// No change of a name stores the time of its directory. So the mount compares the names with those that it has last listed.

// maxSmallNameCount is the size up to which a directory is compared without a look at the log.
const maxSmallNameCount = 500

// ListingDigest identifies the names that a directory had from version on, while its pages were read.
type ListingDigest struct {
	hash, version uint64
	nameCount     int
	// startedAt precedes the read at version. expiresAt is when a stat must check the names again.
	startedAt, expiresAt time.Time
	// storedModTime is as in nameChange.
	storedModTime string
}

// AddPage takes the next page of the directory at path, whose read began at startedAt.
func (d *ListingDigest) AddPage(path string, answer *history.Answer, startedAt time.Time) {
	if d.startedAt.IsZero() {
		d.version, d.startedAt = answer.Version, startedAt
	}
	// A listing of many pages may take longer than CacheTimeout.
	d.expiresAt = startedAt.Add(CacheTimeout)
	for i := range answer.Entries {
		// A marker does not change the names.
		if name := answer.Entries[i].Path[len(path):]; name != "" {
			d.hash, d.nameCount = xxh3.HashStringSeed(name, d.hash), d.nameCount+1
		}
	}
}

// RecordListing takes a complete listing of the directory n. Other names than in the last one change its time.
// The caller holds the mutex.
func (n *Node) RecordListing(digest ListingDigest) (hasChanged bool) {
	listings := n.volume.directoryTimes.listings
	known, isKnown := listings[n.GetInode()]
	digest.storedModTime = n.Entry.Attributes[posixattr.ModTimeKey]
	if hasChanged = isKnown && digest.hash != known.hash && digest.storedModTime == known.storedModTime; hasChanged {
		n.RecordNameChange()
	}
	if len(listings) >= maxChangedDirectories {
		clear(listings)
	}
	if digest.version < known.version {
		digest = known
	}
	listings[n.GetInode()] = digest
	return hasChanged
}

// WasListedWithAtMost reports whether the last listing of the directory n is known, and had up to nameCount names.
// The caller holds the mutex.
func (n *Node) WasListedWithAtMost(nameCount int) bool {
	known, isKnown := n.volume.directoryTimes.listings[n.GetInode()]
	return isKnown && known.nameCount <= nameCount
}

// HasExpiredListing reports whether a stat of n must check its names. The caller holds the mutex.
func (n *Node) HasExpiredListing() bool {
	if !n.FileType.IsDir() || n.volume == nil {
		return false
	}
	known, isKnown := n.volume.directoryTimes.listings[n.GetInode()]
	return isKnown && (time.Now().After(known.expiresAt) || known.startedAt.Before(n.volume.LockedAt))
}

// NeedsComparison reports whether CompareListing would read. The caller holds the mutex.
func (n *Node) NeedsComparison() bool {
	if !n.HasExpiredListing() || !n.IsAttached() {
		return false
	}
	// The root of an allocation has no entry that would be read.
	return n.GetPath() == "" || n.Entry.Version > n.volume.directoryTimes.listings[n.GetInode()].version
}

// CompareListing precedes a stat of n. A program can keep only a listing that this mount has given, so no other directory costs a read.
func (n *Node) CompareListing(ctx context.Context) {
	var known ListingDigest
	var isNeeded bool
	n.tree.runLocked(func() {
		if isNeeded = n.NeedsComparison(); isNeeded {
			known = n.volume.directoryTimes.listings[n.GetInode()]
		}
	})
	if !isNeeded {
		return
	}
	// The stat of a mount point must not wait for a quorum. Any other directory has just had one.
	if n.ID == rootID {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, CacheTimeout)
		defer cancel()
	}
	isLarge := known.nameCount > maxSmallNameCount
	if isLarge && n.confirmListingByLog(ctx, known) {
		return
	}
	digest, err := n.readDigest(ctx)
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	if err != nil {
		n.renewListing(known, known.version, time.Now())
	} else if n.RecordListing(digest) && isLarge {
		// No program has a listing with the new time, so a directory that keeps growing need not be read at each stat.
		delete(n.volume.directoryTimes.listings, n.GetInode())
	}
}

// readDigest lists the whole directory n.
func (n *Node) readDigest(ctx context.Context) (digest ListingDigest, _ error) {
	for query := (history.Query{WithoutAttributes: true}); ; {
		startedAt := time.Now()
		path, answer, err := n.ReadListing(ctx, query)
		if err != nil {
			return digest, err
		}
		if digest.AddPage(path, answer, startedAt); !answer.Truncated {
			return digest, nil
		}
		query.StartAfter = answer.Entries[len(answer.Entries)-1].Path[len(path):]
	}
}

// confirmListingByLog reports whether nothing below the directory n was written since known. It reads no more batches than n has names.
func (n *Node) confirmListingByLog(ctx context.Context, known ListingDigest) (isUnchanged bool) {
	var path string
	var lastVersion uint64
	var readAt time.Time
	n.tree.runLocked(func() { path, lastVersion, readAt = n.GetPath(), n.Entry.Version, n.Entry.ReadAt })
	if path == "" || lastVersion > known.version+uint64(known.nameCount) {
		return false
	}
	isWrite := func(change history.Change) bool { return change.MayWritePrefix(path) }
	if isWritten, err := n.volume.scanLog(ctx, path, known.version+1, lastVersion, isWrite); isWritten || err != nil {
		return false
	}
	n.tree.runLocked(func() { n.renewListing(known, lastVersion, readAt) })
	return true
}

// renewListing spares the directory n further checks of known for CacheTimeout from ReadAt. The caller holds the mutex.
func (n *Node) renewListing(known ListingDigest, version uint64, readAt time.Time) {
	if listings := n.volume.directoryTimes.listings; listings[n.GetInode()] == known {
		known.version, known.startedAt, known.expiresAt = version, readAt, readAt.Add(CacheTimeout)
		listings[n.GetInode()] = known
	}
}

// RecordEmptyListing follows this mount's creation of the directory n, whose creator knows its names too. The caller holds the mutex.
func (n *Node) RecordEmptyListing() {
	n.RecordListing(ListingDigest{version: n.Entry.Version, startedAt: n.Entry.ReadAt, expiresAt: n.Entry.ReadAt.Add(CacheTimeout)})
}
