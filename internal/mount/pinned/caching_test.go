//go:build linux

package pinned

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestLeaseEndsOnlyByRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lease
		checkCount := 0
		confirmAccess := func(checkErr error) (time.Duration, error) {
			return l.confirmAccess(t.Context(), func() error {
				checkCount++
				return checkErr
			})
		}
		l.extendFrom(time.Now())
		time.Sleep(leaseDuration - time.Second)
		remaining, err := confirmAccess(engine.ErrPermission)
		require.NoError(t, err)
		require.Equal(t, time.Second, remaining)
		require.Zero(t, checkCount)

		time.Sleep(time.Second)
		remaining, err = confirmAccess(engine.ErrUnavailable)
		require.NoError(t, err)
		require.Equal(t, leaseDuration, remaining)
		for _, refusal := range []error{engine.ErrPermission, engine.ErrVersionPruned, engine.ErrAllocationNotFound} {
			time.Sleep(leaseDuration)
			for _, checkErr := range []error{refusal, engine.ErrUnavailable} {
				_, err = confirmAccess(checkErr)
				require.ErrorIs(t, err, checkErr)
			}
			_, err = confirmAccess(nil)
			require.NoError(t, err)
		}
	})
}

func TestKernelCachesNamesUntilTheLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caches := &Caches{pages: pageCache{capacityBytes: listingMemoryBytes}}
		v, f := &View{caches: caches}, NewFileSystem(caches, nil)
		v.lease.extendFrom(time.Now())
		caches.pages.addPage(v.makePage(v.makePageKey("", ""), []history.Entry{{Path: "file"}}, true))
		f.SetRoot(v, true)
		time.Sleep(10 * time.Second)
		for name, isPresent := range map[string]bool{"file": true, "absent": false} {
			var out fuse.EntryOut
			require.Equal(t, fuse.OK, f.Lookup(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, name, &out))
			require.Equal(t, isPresent, out.NodeId != 0)
			require.Equal(t, leaseDuration-10*time.Second, out.EntryTimeout())
			f.Forget(out.NodeId, 1)
		}
		require.Len(t, f.nodes, 1)
	})
}

func TestOnlyABusySnapshotNameIsCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var name snapshotName
		for range 2 {
			for range exactLookupCount {
				require.Zero(t, name.recordLookup(time.Now()))
			}
			time.Sleep(leaseDuration)
			require.Equal(t, tree.CacheTimeout, name.recordLookup(time.Now()))
			time.Sleep(leaseDuration + 1)
		}
	})
}

func TestPageCacheKeepsRecentlyUsedPages(t *testing.T) {
	c := pageCache{capacityBytes: 10}
	for index := range 100 {
		c.addPage(&page{key: pageKey{directoryPath: fmt.Sprint(index)}, memorySize: 2, isPlaceholder: true})
		c.addPage(&page{key: pageKey{directoryPath: fmt.Sprint(index)}, memorySize: 3})
		require.False(t, c.findPage(pageKey{directoryPath: "0"}).isPlaceholder)
	}
	require.Len(t, c.elements, 3)
	require.Equal(t, 9, c.usedBytes)
}

func TestSiblingsArePrefetchedOnlyAfterSimilarReads(t *testing.T) {
	countPrefetches := func(entryCount int, readIndexes ...int) (counts []int) {
		stored := make([]history.Entry, entryCount)
		for index := range stored {
			stored[index] = history.Entry{Path: fmt.Sprintf("%04d.pyc", index), File: history.File{Size: 1}}
		}
		stored[3].Path, stored[4].File.Size = "0003.txt", 1<<20
		var reads siblingReads
		listed := new(View).makePage(pageKey{}, stored, true)
		for _, index := range readIndexes {
			counts = append(counts, len(reads.recordRead(listed, stored[index].Path)))
		}
		return counts
	}
	require.Equal(t, []int{0, 0, 0, siblingWindow - 3, 8, 0}, countPrefetches(siblingWindow+8, 9, 3, 7, 1, 2, 5))
	require.Equal(t, []int{0, 0, 0, siblingWindow, 1}, countPrefetches(1000, 500, 20, 700, 701, 702))
}
