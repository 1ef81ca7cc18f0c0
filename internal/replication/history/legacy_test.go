package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The file has four random histories, each batch with the digest that the format 2 release computed. It never changes.
// A straggler or a stored tail applies such batches after the upgrade, and must not diverge from the other members.
func TestBatchesOfFormat2KeepTheirDigests(t *testing.T) {
	requireRecordedDigests(t, "testdata/format-2-batches.txt.gz", "isLegacy")
}

// During a rolling upgrade, members of both releases apply the same batches of format 3.
func TestBatchesOfFormat3KeepTheirDigests(t *testing.T) {
	requireRecordedDigests(t, "testdata/format-3-batches.txt.gz", "hasFormat(4)")
}

func requireRecordedDigests(t *testing.T, path, guard string) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	text, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	var r *testReplica
	batchCount := 0
	for lines := bufio.NewScanner(text); lines.Scan(); batchCount++ {
		var encoded []byte
		var expected uint64
		_, err := fmt.Sscanf(lines.Text(), "%x %x", &encoded, &expected)
		require.NoError(t, err)
		batch, err := ParseBatch(encoded)
		require.NoError(t, err)
		if batch.Version == 1 {
			r = newTestReplica(t)
		}
		r.commitEffects(r.machine.Apply(r.store, r.state, batch))
		require.Equal(t, expected, r.state.Digest, "line %d; a new rule needs the guard %s: %+v", batchCount+1, guard, batch.Operations)
	}
	require.Equal(t, 1600, batchCount)
}
