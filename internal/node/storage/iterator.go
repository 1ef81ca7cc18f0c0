package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// cursorBatchSize is the number of entries that a cursor copies for each acquisition of the lock.
const cursorBatchSize = 16

// memtableCursor walks a range of a memtable that may change between its steps.
type memtableCursor struct {
	table       *memtable
	batch       [cursorBatchSize]entry
	index, size int
}

func (c *memtableCursor) isValid() bool { return c.index < c.size }

// loadBatch moves to the first key from start on. It requires the store's read lock.
func (c *memtableCursor) loadBatch(start, upper []byte, includeStart bool) {
	c.index, c.size = 0, 0
	for item := range c.table.scanEntries(start, upper) {
		if includeStart || c.size > 0 || !bytes.Equal(start, item.key) {
			c.batch[c.size] = item
			c.size++
			if c.size == len(c.batch) {
				return
			}
		}
	}
}

// mergingIterator overlays memtables on the index.
type mergingIterator struct {
	store   *Store
	cursors []memtableCursor // newest first
	base    indexIterator
	lower   []byte
	upper   []byte
	// key is nil when the iterator is not at a key.
	key, value []byte
}

func newMergingIterator(
	store *Store, memtables memtableStack, reader pebble.Reader, lower, upper []byte, mode readMode,
) (*mergingIterator, error) {
	if bytes.Compare(lower, firstUserKey) < 0 {
		lower = firstUserKey
	}
	if bytes.Compare(upper, lower) < 0 {
		upper = lower
	}
	base, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	cursors := make([]memtableCursor, len(memtables))
	for i, table := range memtables {
		cursors[i].table = table
	}
	return &mergingIterator{store: store, cursors: cursors, base: indexIterator{source: base, mode: mode}, lower: lower, upper: upper}, err
}

func (m *mergingIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, m.lower) < 0 {
		key = m.lower
	}
	m.store.mutex.RLock()
	for i := range m.cursors {
		m.cursors[i].loadBatch(key, m.upper, true)
	}
	m.store.mutex.RUnlock()
	m.store.checkIndexRead(m.base.seekKey(key))
	return m.selectLowestKey()
}

func (m *mergingIterator) Next() bool {
	if m.key == nil {
		return false
	}
	m.skipKey()
	return m.selectLowestKey()
}

// selectLowestKey moves to the lowest key, at or after the sources' positions, that is not deleted.
func (m *mergingIterator) selectLowestKey() bool {
	for {
		m.key, m.value = m.base.key, m.base.value
		for i := len(m.cursors) - 1; i >= 0; i-- {
			if cursor := &m.cursors[i]; cursor.isValid() {
				if item := &cursor.batch[cursor.index]; m.key == nil || bytes.Compare(item.key, m.key) <= 0 {
					m.key, m.value = item.key, item.value
				}
			}
		}
		if m.key == nil || m.value != nil {
			return m.key != nil
		}
		m.skipKey()
	}
}

// skipKey advances every source that is at m.key. The base is last, because m.key may alias its buffer.
func (m *mergingIterator) skipKey() {
	for i := range m.cursors {
		cursor := &m.cursors[i]
		if !cursor.isValid() || !bytes.Equal(cursor.batch[cursor.index].key, m.key) {
			continue
		}
		cursor.index++
		if cursor.index == cursorBatchSize {
			m.store.mutex.RLock()
			cursor.loadBatch(cursor.batch[cursorBatchSize-1].key, m.upper, false)
			m.store.mutex.RUnlock()
		}
	}
	if bytes.Equal(m.base.key, m.key) {
		m.store.checkIndexRead(m.base.advance())
	}
}

func (m *mergingIterator) Key() []byte   { return m.key }
func (m *mergingIterator) Value() []byte { return m.value }
func (m *mergingIterator) Close()        { m.store.checkIndexRead(m.base.close()) }

// indexIterator moves a Pebble iterator through readIndex.
type indexIterator struct {
	source *pebble.Iterator
	mode   readMode
	// key is nil when the iterator is not at a key.
	key, value []byte
	// target is where a move that has missed the cache is repeated. The miss invalidates source's position and buffers.
	target []byte
	// hasMissed means that the last move of source has ended with a cache miss.
	hasMissed bool
}

func (i *indexIterator) seekKey(key []byte) error {
	if i.mode == readBlocking {
		i.target = append(i.target[:0], key...)
		key = i.target
	}
	return readIndex(i.mode, func() error { return i.seekSource(key) })
}

// seekSource never reuses an iterator that has failed. After a failed read of a value, Pebble answers
// the next seek as exhausted, without an error. A clone has the same view of the index, and no position.
func (i *indexIterator) seekSource(key []byte) error {
	if i.hasMissed {
		clone, err := i.source.Clone(pebble.CloneOptions{})
		if err != nil {
			return err
		}
		err = i.close()
		i.source = clone
		if err != nil {
			return err
		}
	}
	return i.loadEntry(i.source.SeekGE(key))
}

func (i *indexIterator) advance() error {
	if i.mode == readBlocking {
		i.target = append(append(i.target[:0], i.key...), 0)
	}
	return readIndex(i.mode, func() error {
		if i.hasMissed {
			return i.seekSource(i.target)
		}
		return i.loadEntry(i.source.Next())
	})
}

func (i *indexIterator) loadEntry(isValid bool) error {
	i.key, i.value = nil, nil
	if isValid {
		i.key, i.value = i.source.Key(), i.source.Value()
	}
	err := i.source.Error()
	i.hasMissed = getCacheMiss(err) != nil
	return err
}

// close ignores a cache miss, which the move has already reported.
func (i *indexIterator) close() error {
	if err := i.source.Close(); getCacheMiss(err) == nil {
		return err
	}
	return nil
}
