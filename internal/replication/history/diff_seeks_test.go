package history

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// fileSeekCounter counts the seeks among current files. In a real store, each skips all deleted keys that follow its target.
type fileSeekCounter struct {
	kv.Reader
	seekCount int
}

type fileSeekIterator struct {
	kv.Iterator
	counter *fileSeekCounter
}

func (c *fileSeekCounter) NewIterator(lower, upper []byte) kv.Iterator {
	return fileSeekIterator{c.Reader.NewIterator(lower, upper), c}
}

func (i fileSeekIterator) SeekGE(key []byte) bool {
	if key[0] == (keyBuilder{testAllocation}).makeFileKey("")[0] {
		i.counter.seekCount++
	}
	return i.Iterator.SeekGE(key)
}

func TestDiffSkipsARunOfDeletedFilesOnce(t *testing.T) {
	const movedCount = 300
	r := newTestReplica(t)
	r.commitNumberedFiles("shots/", movedCount)
	r.commitNumberedFiles("unchanged/", 1)
	query := Query{Kind: QueryDiff, Version: r.state.Head.Version, ToVersion: r.state.Head.Version + 1}
	r.commitChanges(Change{Kind: ChangeRenamePrefix, Source: "shots/", Path: "archive/"})
	reader := &fileSeekCounter{Reader: r.store}
	differences, _ := readAllPages(t, reader, &r.state, query)
	require.Len(t, differences, 2*movedCount)
	require.Less(t, reader.seekCount, 5)
}

// The unchanged files come first, so that the changed ranges, and not the scan of the prefix, find each difference.
func TestDiffOfChangedRangesEqualsTheScanOfEachPath(t *testing.T) {
	const pathCount = 30
	r, random := newTestReplica(t), rand.New(rand.NewPCG(1, 2))
	r.commitNumberedFiles("a/", 1000)
	makePath := func(index int) string { return fmt.Sprintf("b/%d/%d", index/10, index%10) }
	for range 200 {
		query := Query{Kind: QueryDiff, Version: r.state.Head.Version, Limit: random.Uint32N(4)}
		for range 1 + random.IntN(20) {
			path, other := makePath(random.IntN(pathCount)), makePath(random.IntN(pathCount))
			changes := []Change{
				makePut(path, ""), makePut(other, ""), makeDelete(path), {Kind: ChangeRenamePrefix, Source: path[:4], Path: other[:4]},
			}
			r.commitBatch(r.newOperation(changes[random.IntN(len(changes))])) // The source may be absent.
		}
		query.ToVersion = r.state.Head.Version
		actual, _ := readAllPages(t, r.store, &r.state, query)
		var expected []string
		for index := range pathCount {
			query.Path = makePath(index)
			differences, _ := readAllPages(t, r.store, &r.state, query)
			expected = append(expected, differences...)
		}
		require.Equal(t, expected, actual)
	}
}
