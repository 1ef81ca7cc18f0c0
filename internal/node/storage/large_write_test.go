package storage

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// openWithIngestedWrites treats each write without a fragment as large.
func openWithIngestedWrites(path string, options Options) (*Store, error) {
	options.limits.minIngestedKeys = 1
	return Open(path, options)
}

func TestLargeWritesSurviveAPowerCutAtEveryOperation(t *testing.T) {
	checkPowerCutAtEveryOperation(t, openWithIngestedWrites)
}

func makeLargeWrite() (mutations []kv.Mutation) {
	for index := range 100 {
		mutations = append(mutations, kv.Mutation{Key: fmt.Appendf(nil, "%clarge%d", kv.SpaceOld, index), Value: fmt.Append(nil, index)})
	}
	return mutations
}

func TestSmallWritesCompleteDuringALargeWrite(t *testing.T) {
	held, released := make(chan struct{}), make(chan struct{})
	holdOnce := sync.OnceFunc(func() {
		close(held)
		<-released
	})
	limits, model := manualLimits, kvtest.Model{}
	limits.minIngestedKeys = 100
	store := openTestStore(t, newTestOptions(interceptWrites(newCrashableFS(), func(errorfs.Op) error {
		if strings.Contains(string(debug.Stack()), "ingestTable") {
			holdOnce()
		}
		return nil
	}), limits))
	var writer sync.WaitGroup
	writer.Go(func() { store.Write(makeLargeWrite()) })
	<-held
	writeFragments(store, model, 10, 100)
	close(released)
	writer.Wait()
	model.Apply(makeLargeWrite())
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestIndexWithoutALargeWriteIsLostState(t *testing.T) {
	filesystem, limits := newCrashableFS(), manualLimits
	limits.minIngestedKeys = 100
	store := openTestStore(t, newTestOptions(filesystem, limits))
	earlier := filesystem.cutPower(100, 0)
	kvtest.WaitForSync(store, store.Write(makeLargeWrite()))

	image, indexPath := filesystem.cutPower(100, 0), store.directory.getPath(indexDirectoryName)
	require.NoError(t, image.RemoveAll(indexPath))
	_, err := vfs.Clone(earlier, image, indexPath, indexPath)
	require.NoError(t, err)
	requireLostState(t, image, "earlier index")
}
