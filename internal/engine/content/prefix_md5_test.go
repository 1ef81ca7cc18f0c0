package content

import (
	"crypto/md5"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestFileThatIsWrittenInOrderHasItsMD5(t *testing.T) {
	const chunkSize = erasure.InlineLimit + 1
	store, source := newTestSource(NewCache(2<<20, nil))
	space, random := &SpoolSpace{MaxMemoryBytes: 1 << 30}, rand.New(rand.NewPCG(1, 1))
	base := NewVersion(source, nil)
	for round := range 60 {
		d := NewDraft(base, store, space)
		d.Truncate(0)
		isInOrder, chunkCount := round%4 == 0, 3
		if round == 0 {
			chunkCount = 100 // several segments
		}
		for index := range chunkCount {
			require.NoError(t, d.WriteAt(makeData(round+index, chunkSize), d.GetSize()))
			if isInOrder || random.IntN(2) == 0 {
				continue
			}
			switch offset := random.Int64N(d.GetSize()); random.IntN(5) {
			case 0:
				require.NoError(t, d.WriteAt(makeData(index, 100), offset))
			case 1:
				d.PunchHole(offset, offset+100)
			case 2:
				size := d.GetSize()
				d.Truncate(offset)
				d.Truncate(size)
			case 3:
				d.ShareRange(offset, base, 0, 100)
			default:
				d.ReplacePrefix(0, base)
			}
		}
		data := make([]byte, d.GetSize())
		require.NoError(t, d.ReadAt(t.Context(), data, 0))
		saved, prepared := saveDraft(t, d, base)
		etag := prepared.Body.Content.ETag
		if isInOrder || etag.PartCount == history.WholeFilePartCount || (etag.PartCount == 0 && prepared.Pieces == nil) {
			require.Equal(t, md5.Sum(data), etag.MD5, "round %d", round)
		}
		if round > 0 {
			base = saved
		} else {
			base = NewVersion(source, []history.Extent{{Length: 100}})
		}
	}
}
