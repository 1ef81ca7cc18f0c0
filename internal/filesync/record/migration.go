package record

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// The formats 1 and 2 kept a database for each account outside the working copy, with "/" and the stored path as the key.
const (
	// firstBases has the Bases of format 1, and firstTracked the key of each directory on which a command had run.
	firstBases, firstTracked = "bases-1", "tracked-1"
	// secondPrefix starts a bucket of format 2, followed by the key of a directory, a null byte and its localfs.Directory.Label.
	secondPrefix = "bases-2 "
)

type legacyRecord struct {
	path string
	// importedKeys has the keys of format 1 by bucket, and importedBuckets the buckets of format 2.
	importedKeys    map[string]map[string][]byte
	importedBuckets []string
}

type legacyBase struct {
	plan.Base
	isFirstFormat, mayBeOutdated, isFetched bool
	// parents has a hash of 8 bytes for the label of each parent directory, innermost first.
	parents string
}

// Code implements codec.Value for decoding.
func (b *legacyBase) Code(c *codec.Codec) {
	codeBase(&b.Base, c)
	if b.isFirstFormat {
		b.Local.ModTime, b.isFetched = plan.MakeTimestamp(time.Unix(0, b.Local.ModTime.Nanoseconds)), true
		return
	}
	codec.Int(c, &b.Local.ModTime.Seconds)
	if c.HasTrailingFields(true) {
		c.Bool(&b.mayBeOutdated)
	}
	if c.HasTrailingFields(true) {
		c.Bool(&b.isFetched)
		c.String(&b.parents)
		c.SkipRemainder()
	}
}

// findLegacyRecord returns the database that an earlier release would use for p, if any, and whether p is a root in it.
func (r *Record) findLegacyRecord(p pairing) (*legacyRecord, bool, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		state = os.Getenv("HOME") + "/.local/state"
	}
	directory, label := state+"/ostraka/working-copies", r.statDirectory(p.directory).Label
	if _, err := os.Stat(directory); err != nil || label == "" {
		return nil, false, nil
	}
	identity, err := r.location.GetIdentity()
	if err != nil {
		return nil, false, err
	}
	outerKeys, isSameMount, anchor := []string{}, !r.statDirectory(p.directory).IsMountRoot, p
	for parent, hasParent := p.findParent(); hasParent; parent, hasParent = parent.findParent() {
		if anchor = parent; isSameMount {
			outerKeys, isSameMount = append(outerKeys, "/"+parent.prefix), !r.statDirectory(parent.directory).IsMountRoot
		}
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", identity, "/"+anchor.prefix, filepath.Clean(anchor.directory+"/")))
	legacy, exists := &legacyRecord{path: fmt.Sprintf("%s/%x.db", directory, hash[:16])}, false
	if !hasDatabase(legacy.path) {
		return nil, false, nil
	}
	err = legacy.readDatabase(func(transaction *bbolt.Tx) error {
		if tracked := transaction.Bucket([]byte(firstTracked)); tracked != nil {
			// Format 1 also marked the subdirectories of a working copy, and not its mount points.
			exists = tracked.Get([]byte("/"+p.prefix)) != nil || r.statDirectory(p.directory).IsMountRoot
			for _, key := range outerKeys {
				exists = exists && tracked.Get([]byte(key)) == nil
			}
			exists = exists && hasKeyWithPrefix(transaction.Bucket([]byte(firstBases)), "/"+p.prefix)
		}
		exists = exists || transaction.Bucket([]byte(secondPrefix+"/"+p.prefix+"\x00"+label)) != nil
		return nil
	})
	return legacy, exists, err
}

func hasKeyWithPrefix(bucket *bbolt.Bucket, prefix string) bool {
	if bucket != nil {
		for range scanPrefix(bucket.Cursor(), prefix) {
			return true
		}
	}
	return false
}

func (l *legacyRecord) readDatabase(read func(*bbolt.Tx) error) error {
	if err := runTransaction(l.path, false, read); err != nil {
		return fmt.Errorf("read %s, the record of an earlier release: %w; delete it to continue without a record", l.path, err)
	}
	return nil
}

// readLegacyBases returns the Bases of the files on the mount of s, by their keys in this format.
func (r *Record) readLegacyBases(s *store, transaction *bbolt.Tx) (map[string]*legacyBase, error) {
	bases, top := map[string]*legacyBase{}, "/"+s.prefix
	getKey := func(legacyKey string) (key string, isOnMount bool) {
		key = s.directory + legacyKey[len(top)-1:]
		for parent := plan.GetParentName(key); len(parent) > len(s.directory); parent = plan.GetParentName(parent) {
			if r.statDirectory(parent).IsMountRoot {
				return key, false
			}
		}
		return key, true
	}
	s.legacy.importedKeys = map[string]map[string][]byte{firstBases: {}, firstTracked: {}}
	for name := range scanPrefix(transaction.Cursor(), secondPrefix+top) {
		legacyKey, label, _ := strings.Cut(name[len(secondPrefix):], "\x00")
		if key, isOnMount := getKey(legacyKey); isOnMount && r.statDirectory(plan.GetParentName(key)).Label == label {
			s.legacy.importedBuckets = append(s.legacy.importedBuckets, name)
		}
	}
	for _, name := range append([]string{firstTracked, firstBases}, s.legacy.importedBuckets...) {
		bucket := transaction.Bucket([]byte(name))
		if bucket == nil {
			continue
		}
		for legacyKey, encoded := range scanPrefix(bucket.Cursor(), top) {
			key, isOnMount := getKey(legacyKey)
			if keys := s.legacy.importedKeys[name]; keys != nil && isOnMount {
				keys[legacyKey] = nil
			}
			if isOnMount && name != firstTracked {
				bases[key] = &legacyBase{isFirstFormat: name == firstBases}
				if err := codec.Decode(encoded, bases[key]); err != nil {
					return nil, fmt.Errorf("key %q: %w", legacyKey, err)
				}
			}
		}
	}
	return bases, nil
}

// importLegacyRecord adds the entries of the whole store to its updates.
// It has no earlier digests, so only a file that was saved after its Base, in the recorded directory, counts as an edit of it.
func (r *Record) importLegacyRecord(s *store) error {
	var bases map[string]*legacyBase
	if err := s.legacy.readDatabase(func(transaction *bbolt.Tx) (err error) {
		bases, err = r.readLegacyBases(s, transaction)
		return err
	}); err != nil {
		return err
	}
	// Format 1 knew a directory only by its path.
	entries, isSameDirectory := map[string]*value{}, len(s.legacy.importedBuckets) > 0
	for key, base := range bases {
		localPath, fileType := parseKey(key)
		entry := &value{Entry: plan.Entry{Base: &base.Base, IsFetched: base.isFetched, IsMigrated: true}, parents: r.listParents(s, localPath)}
		entries[key] = entry
		local, _ := localfs.StatFile(localPath)
		label := binary.BigEndian.AppendUint64(nil, xxh3.HashString(r.statDirectory(plan.GetParentName(key)).Label))
		switch {
		case fileType.IsDir():
		case base.Local.Size < 0:
			entry.Doubt = plan.InBackup
		case local == nil:
		case local.HasSameStat(&base.Local):
			isSameDirectory = true
		case base.mayBeOutdated || base.Local.Digest == plan.Digest{}:
			entry.Doubt = plan.Interrupted
		case local.Inode == base.Local.Inode && local.ModTime == base.Local.ModTime:
		case local.ModTime.GetTime().Before(time.Unix(0, base.Local.ChangeTime)),
			base.parents != "" && !strings.HasPrefix(base.parents, string(label)):
			entry.Doubt = plan.InBackup
		}
	}
	for key, entry := range entries {
		if isSameDirectory {
			s.setValue(key, entry)
		}
		if !isWithin(key, r.scope) {
			delete(s.values, key)
		}
	}
	return nil
}

// deleteImportedKeys keeps the Bases from being used again when they are outdated. A home directory may be read-only, though.
func (l *legacyRecord) deleteImportedKeys() {
	_ = runTransaction(l.path, true, func(transaction *bbolt.Tx) (err error) {
		for name, keys := range l.importedKeys {
			err = errors.Join(err, writeValues(transaction.Bucket([]byte(name)), keys))
		}
		for _, name := range l.importedBuckets {
			err = errors.Join(err, transaction.DeleteBucket([]byte(name)))
		}
		return err
	})
}
