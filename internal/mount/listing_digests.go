//go:build linux

package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// No change of a name stores the time of its directory. So the mount compares the names with those that it has last listed.

// maxSmallNameCount is the size up to which a directory is compared without a look at the log.
const maxSmallNameCount = 500

// listingDigest identifies the names that a directory had from version on, while its pages were read.
type listingDigest struct {
	hash, version uint64
	nameCount     int
	// startedAt precedes the read at version. expiresAt is when a stat must check the names again.
	startedAt, expiresAt time.Time
	// storedModTime is as in nameChange.
	storedModTime string
}

func (d *listingDigest) addPage(path string, answer *history.Answer, startedAt time.Time) {
	if d.startedAt.IsZero() {
		d.version, d.startedAt = answer.Version, startedAt
	}
	// A listing of many pages may take longer than cacheTimeout.
	d.expiresAt = startedAt.Add(cacheTimeout)
	for i := range answer.Entries {
		// A marker does not change the names.
		if name := answer.Entries[i].Path[len(path):]; name != "" {
			d.hash, d.nameCount = xxh3.HashStringSeed(name, d.hash), d.nameCount+1
		}
	}
}

// recordListing takes a complete listing of the directory n. Other names than in the last one change its time.
// The caller holds the mutex.
func (n *node) recordListing(digest listingDigest) (hasChanged bool) {
	if n.volume.isSnapshot() {
		return false
	}
	listings := n.volume.directoryTimes.listings
	known, isKnown := listings[n.getInode()]
	digest.storedModTime = n.entry.attributes[posixattr.ModTimeKey]
	if hasChanged = isKnown && digest.hash != known.hash && digest.storedModTime == known.storedModTime; hasChanged {
		n.recordNameChange()
	}
	if len(listings) >= maxChangedDirectories {
		clear(listings)
	}
	if digest.version < known.version {
		digest = known
	}
	listings[n.getInode()] = digest
	return hasChanged
}

// hasExpiredListing reports whether a stat of n must check its names. The caller holds the mutex.
func (n *node) hasExpiredListing() bool {
	if !n.fileType.IsDir() || n.volume == nil {
		return false
	}
	known, isKnown := n.volume.directoryTimes.listings[n.getInode()]
	return isKnown && (time.Now().After(known.expiresAt) || known.startedAt.Before(n.volume.lockedAt))
}

// compareListing precedes a stat of n. A program can keep only a listing that this mount has given, so no other directory costs a read.
func (f *fileSystem) compareListing(ctx context.Context, n *node) {
	var known listingDigest
	var isNeeded bool
	f.runLocked(func() {
		if n.hasExpiredListing() && n.isAttached() {
			// The root of an allocation has no entry that would be read.
			known = n.volume.directoryTimes.listings[n.getInode()]
			isNeeded = n.getPath() == "" || n.entry.version > known.version
		}
	})
	if !isNeeded {
		return
	}
	// The stat of a mount point must not wait for a quorum. Any other directory has just had one.
	if n.id == fuse.FUSE_ROOT_ID {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, cacheTimeout)
		defer cancel()
	}
	isLarge := known.nameCount > maxSmallNameCount
	if isLarge && f.confirmListingByLog(ctx, n, known) {
		return
	}
	digest, err := f.readDigest(ctx, n)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		n.renewListing(known, known.version, time.Now())
	} else if n.recordListing(digest) && isLarge {
		// No program has a listing with the new time, so a directory that keeps growing need not be read at each stat.
		delete(n.volume.directoryTimes.listings, n.getInode())
	}
}

// readDigest lists the whole directory n.
func (f *fileSystem) readDigest(ctx context.Context, n *node) (digest listingDigest, _ error) {
	for query := (history.Query{WithoutAttributes: true}); ; {
		startedAt := time.Now()
		path, answer, err := f.readListing(ctx, n, query)
		if err != nil {
			return digest, err
		}
		if digest.addPage(path, answer, startedAt); !answer.Truncated {
			return digest, nil
		}
		query.StartAfter = answer.Entries[len(answer.Entries)-1].Path[len(path):]
	}
}

// confirmListingByLog reports whether nothing below the directory n was written since known. It reads no more batches than n has names.
func (f *fileSystem) confirmListingByLog(ctx context.Context, n *node, known listingDigest) (isUnchanged bool) {
	var path string
	var lastVersion uint64
	var readAt time.Time
	f.runLocked(func() { path, lastVersion, readAt = n.getPath(), n.entry.version, n.entry.readAt })
	if path == "" || lastVersion > known.version+uint64(known.nameCount) {
		return false
	}
	isWrite := func(change history.Change) bool { return change.MayWritePrefix(path) }
	if isWritten, err := n.volume.scanLog(ctx, path, known.version+1, lastVersion, isWrite); isWritten || err != nil {
		return false
	}
	f.runLocked(func() { n.renewListing(known, lastVersion, readAt) })
	return true
}

// renewListing spares the directory n further checks of known for cacheTimeout from readAt. The caller holds the mutex.
func (n *node) renewListing(known listingDigest, version uint64, readAt time.Time) {
	if listings := n.volume.directoryTimes.listings; listings[n.getInode()] == known {
		known.version, known.startedAt, known.expiresAt = version, readAt, readAt.Add(cacheTimeout)
		listings[n.getInode()] = known
	}
}
