package history

import (
	"bytes"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// pruneReader serves the reads that a prune makes for each version from one open iterator for each kind of key.
// Those keys are old, so each separate read would open the index's tables anew, while the allocation's requests wait.
type pruneReader struct {
	base kv.Reader
	// A prune reads only records and old files that exist, so no seek scans the tombstones of earlier prunes.
	records, oldFiles, pins sharedIterator
}

// sharedIterator is opened at its first use.
type sharedIterator struct {
	prefix   []byte
	iterator kv.Iterator
}

func (s *sharedIterator) getIterator(base kv.Reader) kv.Iterator {
	if s.iterator == nil {
		s.iterator = base.NewIterator(s.prefix, kv.GetPrefixEnd(s.prefix))
	}
	return s.iterator
}

// shareIterators reads through a pruneReader until the call of closeIterators.
func (a *applier) shareIterators() (closeIterators func()) {
	reader := &pruneReader{base: a.effects.Writes.GetBase()}
	reader.records.prefix = kv.MakeKey(kv.SpaceHistory, a.keys.allocation, 0)
	reader.oldFiles.prefix, reader.pins.prefix = a.keys.makeNumberKey(tagOldFile), a.keys.makeNumberKey(tagPin)
	a.effects.Writes.SetBase(reader)
	return func() {
		a.effects.Writes.SetBase(reader.base)
		for _, iterator := range []kv.Iterator{reader.records.iterator, reader.oldFiles.iterator, reader.pins.iterator} {
			if iterator != nil {
				iterator.Close()
			}
		}
	}
}

// Get implements kv.Reader.
func (r *pruneReader) Get(key []byte) []byte {
	for _, shared := range []*sharedIterator{&r.records, &r.oldFiles} {
		if !bytes.HasPrefix(key, shared.prefix) {
			continue
		}
		if iterator := shared.getIterator(r.base); iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
			return bytes.Clone(iterator.Value())
		}
		return nil
	}
	return r.base.Get(key)
}

// NewIterator implements kv.Reader. Only one iterator over pins may be open at a time.
func (r *pruneReader) NewIterator(lower, upper []byte) kv.Iterator {
	if !bytes.HasPrefix(lower, r.pins.prefix) {
		return r.base.NewIterator(lower, upper)
	}
	return &borrowedIterator{Iterator: r.pins.getIterator(r.base), lower: lower, upper: upper}
}

// borrowedIterator restricts a shared iterator to [lower, upper), and leaves it open.
type borrowedIterator struct {
	kv.Iterator
	lower, upper []byte
}

func (i *borrowedIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.Iterator.SeekGE(key) && bytes.Compare(i.Key(), i.upper) < 0
}

func (i *borrowedIterator) Next() bool {
	return i.Iterator.Next() && bytes.Compare(i.Key(), i.upper) < 0
}

func (*borrowedIterator) Close() {}
