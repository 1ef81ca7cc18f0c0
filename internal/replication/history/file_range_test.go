package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func makeFileOfParts(partCount int, getPartSize func() int64) *File {
	file := &File{Version: 1, Attributes: []Attribute{{Key: "a", Value: "b"}}}
	for index := range partCount {
		blob := Blob{ID: cluster.UniqueID{Origin: 1, Sequence: uint64(index)}, Size: getPartSize()}
		file.Size, file.Extents = file.Size+blob.Size, append(file.Extents, makeWholeExtent(blob))
	}
	return file
}

func TestRangeDecoderEqualsSlicingTheWholeFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		file := makeFileOfParts(random.IntN(5), func() int64 { return 1 + random.Int64N(5) })
		selected := fileRange{offset: random.Int64N(20), length: random.Int64N(20), keepsInlineBlob: random.IntN(2) == 0}
		expected := *file
		isInline := selected.keepsInlineBlob && len(file.Extents) == 1
		if !isInline {
			expected.Extents = SliceExtents(file.Extents, selected.offset, selected.length)
		}
		answer := Answer{File: selected.decodeFile(encodeFile(file))}
		require.Equal(t, &expected, answer.File)
		_, hasInlineBlob := answer.GetInlineBlob()
		require.True(t, hasInlineBlob == isInline || len(file.Extents) == 1)
	}
}

func BenchmarkDecodeFileOfMaxParts(b *testing.B) {
	file := makeFileOfParts(MaxParts, func() int64 { return MinPartSize })
	data := encodeFile(file)
	for name, decode := range map[string]fileDecoder{
		"whole": decodeFile, "header": decodeFileHeader, "middle": fileRange{offset: file.Size / 2, length: 4096}.decodeFile,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				decode(data)
			}
		})
	}
}
