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

func TestOnlyWholeCopyKeepsMD5(t *testing.T) {
	const half, size = erasure.InlineLimit + 1, 2 * (erasure.InlineLimit + 1)
	store, source := newTestSource(NewCache(2<<20, nil))
	space, empty := &SpoolSpace{MaxMemoryBytes: 1 << 30}, NewVersion(source, nil)
	saveData := func(seed int) *Version {
		d := NewDraft(empty, store, space)
		require.NoError(t, d.WriteAt(makeData(seed, size), 0))
		saved, _ := saveDraft(t, d, empty)
		return saved
	}
	original, other := saveData(1), saveData(2)
	for name, change := range map[string]func(*Draft){
		"whole":     func(d *Draft) { d.ShareRange(half, original, half, half) },
		"shortened": func(d *Draft) { d.Truncate(half) },
		"extended":  func(d *Draft) { d.Truncate(size + 1) },
		"hole":      func(d *Draft) { d.PunchHole(1, 2) },
		"last-hole": func(d *Draft) { d.PunchHole(half, size) },
		"moved":     func(d *Draft) { d.ShareRange(half, original, 0, half) },
		"mixed":     func(d *Draft) { d.ShareRange(half, other, half, half) },
		"written":   func(d *Draft) { require.NoError(t, d.WriteAt([]byte{1}, 0)) },
	} {
		d := NewDraft(original, store, space)
		change(d)
		_, prepared := saveDraft(t, d, original)
		etag := prepared.Body.Content.ETag
		require.Equal(t, name == "whole", etag.PartCount == history.WholeFilePartCount, name)
		require.Equal(t, name == "whole", etag.MD5 == md5.Sum(makeData(1, size)), name)
	}
}

func TestDraftThatSkipsMD5HasItOnlyForASmallFile(t *testing.T) {
	store, source := newTestSource(NewCache(2<<20, nil))
	for size, expectedPartCount := range map[int]int{erasure.InlineLimit: 0, erasure.InlineLimit + 1: 1} {
		base := NewVersion(source, nil)
		d := NewDraft(base, store, &SpoolSpace{MaxMemoryBytes: 1 << 30})
		d.SkipsMD5 = true
		require.NoError(t, d.WriteAt(makeData(0, size), 0))
		_, prepared := saveDraft(t, d, base)
		require.EqualValues(t, expectedPartCount, prepared.Body.Content.ETag.PartCount, "size %d", size)
	}
}
