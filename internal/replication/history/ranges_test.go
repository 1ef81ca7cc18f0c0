package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func makeRangeWrite(path string, content Content, pieces ...Piece) Change {
	return Change{Kind: ChangeWriteRanges, Path: path, Source: path, Content: content, Pieces: pieces}
}

// expandExtents returns one extent for each byte.
func expandExtents(extents []Extent) (bytes []Extent) {
	for _, extent := range extents {
		for offset := range extent.Length {
			if extent.IsHole() {
				bytes = append(bytes, Extent{})
			} else {
				bytes = append(bytes, Extent{Blob: extent.Blob, Offset: extent.Offset + offset})
			}
		}
	}
	return bytes
}

func TestRangeWritesComposeTheirPiecesAndReleaseEachBlobOnce(t *testing.T) {
	r, random := newTestReplica(t), rand.New(rand.NewPCG(1, 2))
	isLive := map[cluster.UniqueID]bool{}
	trackBlobs := func(effects *Effects) {
		for _, blob := range effects.Named {
			isLive[blob.ID] = true
		}
		for _, blob := range effects.Released {
			require.True(t, isLive[blob.ID])
			delete(isLive, blob.ID)
		}
	}
	trackBlobs(r.commitChanges(makePut("a", "initial")))
	for index := range uint64(300) {
		content := makeInlineContent("0123456789")
		if index%2 == 0 {
			content = makeStagedContent(1e6+index, 10)
		}
		sources := [][]Extent{PieceContent: make([]Extent, 10), PieceSource: expandExtents(r.getFile("a").Extents), PieceHole: make([]Extent, 9)}
		change := makeRangeWrite("a", content)
		for kind := PieceContent; len(change.Pieces) < 4; kind = PieceContent + PieceKind(random.IntN(3)) {
			offset := random.IntN(len(sources[kind]))
			change.Pieces = append(change.Pieces, Piece{kind, int64(offset), int64(1 + random.IntN(len(sources[kind])-offset))})
		}
		effects := r.commitChanges(change)
		trackBlobs(effects)
		sources[PieceContent] = expandExtents([]Extent{makeWholeExtent(effects.Named[0])})
		var expected []Extent
		for _, piece := range change.Pieces {
			expected = append(expected, sources[piece.Kind][piece.Offset:][:piece.Length]...)
		}
		file := r.getFile("a")
		require.Equal(t, expected, expandExtents(file.Extents))
		require.EqualValues(t, len(expected), file.Size)

		if index%5 == 0 {
			trackBlobs(r.commitChanges(makePrune(r.state.Head.Version)))
			referenced := map[cluster.UniqueID]bool{}
			for _, extent := range omitHoles(slices.Clone(file.Extents)) {
				referenced[extent.Blob.ID] = true
			}
			require.Equal(t, referenced, isLive)
		}
		require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
	}
}

func TestRangeWriteRefusesPiecesOutsideTheirSource(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "abc"))
	for _, test := range []struct {
		change   Change
		expected Status
	}{
		{makeRangeWrite("a", Content{}, Piece{PieceSource, 1, 3}), StatusInvalidRange},
		{makeRangeWrite("a", Content{}, Piece{PieceSource, 4, ToEnd}), StatusInvalidRange},
		{makeRangeWrite("a", makeInlineContent("x"), Piece{PieceContent, 0, 2}), StatusInvalidRange},
		{makeRangeWrite("b", Content{}, Piece{PieceSource, 0, ToEnd}), StatusNotFound},
		{makeRangeWrite("a", Content{}, Piece{PieceSource, 0, ToEnd}, Piece{PieceHole, 0, MaxFileSize}), StatusTooLarge},
		{makeRangeWrite("b", Content{}, Piece{PieceHole, 0, MaxFileSize}), StatusOK},
	} {
		require.Equal(t, test.expected, r.commitOperation(r.newOperation(test.change)).Status, test.change.Pieces)
	}
	for _, piece := range []Piece{{0, 0, 1}, {PieceHole + 1, 0, 1}, {PieceHole, 0, ToEnd}, {PieceSource, -1, 1}, {PieceContent, 0, 0}} {
		require.Error(t, validatePieces([]Piece{piece}))
	}
}

func TestOnlyAppendsKeepTheAppendBase(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a", "abc"))
	first := r.getFile("a")
	change := makeRangeWrite("a", makeInlineContent("d"), Piece{PieceSource, 0, ToEnd}, Piece{PieceContent, 0, 1})
	change.FileID, change.IsAppend = first.ID, true
	r.commitChanges(change, change)
	r.commitChanges(Change{Kind: ChangeRename, Source: "a", Path: "b"}, Change{Kind: ChangeCopy, Source: "b", Path: "c"})
	require.EqualValues(t, 5, r.getFile("b").Size)
	require.NotEqual(t, first.ETag, r.getFile("b").ETag)
	require.Equal(t, first.GetAppendBase(), r.getFile("b").GetAppendBase())
	require.NotEqual(t, first.GetAppendBase(), r.getFile("c").GetAppendBase())

	change.Path, change.Source, change.IsAppend = "b", "b", false
	r.commitChanges(change)
	require.NotEqual(t, first.GetAppendBase(), r.getFile("b").GetAppendBase())
}

func TestFallbacksResolveLinksAndDirectories(t *testing.T) {
	for stored, expected := range map[string][]string{"a.link": {"a.link"}, "a/": {"a/"}, "a/b/c": {"a/"}, "a.linked": nil, "a0": nil} {
		r, query := newTestReplica(t), Query{Kind: QueryFile, Path: "a", FallbackSuffix: ".link"}
		require.Equal(t, expected != nil, r.commitChanges(makePut(stored, "")).Affects(&query), stored)
		require.Equal(t, StatusNotFound, r.runQuery(query).Status)
		var paths []string
		for _, entry := range r.runQuery(query).Entries {
			paths = append(paths, entry.Path)
			require.Equal(t, entry.Path != stored, entry.IsPrefix)
			require.Equal(t, entry.IsPrefix, entry.File.ID == 0)
		}
		require.Equal(t, expected, paths)
	}
}

func TestListingWithMarkersHasEachDirectoryOnce(t *testing.T) {
	r := newTestReplica(t)
	r.commitChanges(makePut("a/", ""), makePut("a/1", ""), makePut("b/1", ""))
	query := Query{Kind: QueryList, Delimiter: "/", WithMarkers: true, Limit: 1}
	require.Equal(t, []Entry{{Path: "a/", File: *r.getFile("a/")}}, r.runQuery(query).Entries)
	query.StartAfter = "a/"
	require.Equal(t, []Entry{{Path: "b/", IsPrefix: true}}, r.runQuery(query).Entries)
}
