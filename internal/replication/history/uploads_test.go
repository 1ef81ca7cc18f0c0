package history

import (
	"crypto/md5"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
)

var testParts = []Content{1: makeStagedContent(1, MinPartSize), 2: makeInlineContent("small"), 3: makeInlineContent("last")}

// startUpload returns a replica with an upload of "a" that has testParts.
func startUpload(t *testing.T) *testReplica {
	r := newTestReplica(t)
	r.commitChanges(Change{Kind: ChangeCreateUpload, Path: "a", Upload: makeID(9), Attributes: []Attribute{{"type", "1"}, {"sum", "1"}}})
	for number := uint32(1); int(number) < len(testParts); number++ {
		r.commitChanges(Change{Kind: ChangePutPart, Path: "a", Upload: makeID(9), PartNumber: number, Content: testParts[number]})
	}
	return r
}

func makeCompletion(numbers ...uint32) Change {
	change := Change{Kind: ChangeCompleteUpload, Path: "a", Upload: makeID(9), Attributes: []Attribute{{"sum", "2"}}}
	for _, number := range numbers {
		change.Parts = append(change.Parts, CompletedPart{number, testParts[number].ETag})
	}
	return change
}

func TestCompleteUpload(t *testing.T) {
	r := startUpload(t)
	r.time = 5
	effects := r.commitChanges(makeCompletion(1, 3))
	etag := ETag{MD5: md5.Sum(slices.Concat(testParts[1].ETag.MD5[:], testParts[3].ETag.MD5[:])), PartCount: 2}
	expected := Result{Version: 5, Time: 5, FileCount: 1, ETag: etag, Size: MinPartSize + 4, FileID: 1, ContentVersion: 1}
	require.Equal(t, expected, effects.Outcome.Results[0])
	require.Len(t, effects.Released, 1)
	require.Equal(t, []Attribute{{"type", "1"}, {"sum", "2"}}, r.getFile("a").Attributes)
	require.Zero(t, r.countKeys(kv.SpaceUpload))
	require.EqualValues(t, MinPartSize+4, r.state.GetUsedBytes())
}

func TestUploadErrors(t *testing.T) {
	otherETag, absentPart, otherPath := makeCompletion(1), makeCompletion(1), makeCompletion(1)
	otherETag.Parts[0].ETag, absentPart.Parts[0].Number, otherPath.Path = makeETag("other"), 4, "b"
	makeCopyPart := func(offset, length int64) Change {
		return Change{Kind: ChangeCopyPart, Path: "a", Upload: makeID(9), PartNumber: 1, Source: "source", Offset: offset, Length: length}
	}
	manyBlobs := Change{Kind: ChangePutPart, Path: "a", Upload: makeID(9), PartNumber: 4, Content: Content{Size: MaxExtents}}
	manyBlobs.Content.Staged = slices.Repeat([]Blob{{ID: makeID(2), Size: 1}}, MaxExtents)

	r := startUpload(t)
	r.commitChanges(makePut("source", "1234"))
	for name, test := range map[string]struct {
		change   Change
		expected Status
	}{
		"descending parts":   {makeCompletion(3, 1), StatusInvalidPartOrder},
		"repeated part":      {makeCompletion(1, 1), StatusInvalidPartOrder},
		"small part":         {makeCompletion(2, 3), StatusPartTooSmall},
		"other ETag":         {otherETag, StatusInvalidPart},
		"absent part":        {absentPart, StatusInvalidPart},
		"other path":         {otherPath, StatusNoSuchUpload},
		"reused upload ID":   {Change{Kind: ChangeCreateUpload, Path: "a", Upload: makeID(9)}, StatusConflict},
		"range past the end": {makeCopyPart(2, 3), StatusInvalidRange},
		"offset past it":     {makeCopyPart(5, ToEnd), StatusInvalidRange},
		"too many extents":   {manyBlobs, StatusTooLarge},
	} {
		require.Equal(t, []Status{test.expected}, collectStatuses(r.evaluateBatch(r.newOperation(test.change))), name)
	}
}

func TestListParts(t *testing.T) {
	r := startUpload(t)
	answer := r.runQuery(Query{Kind: QueryParts, Path: "a", Upload: makeID(9), AfterPart: 1, Limit: 1})
	require.True(t, answer.Truncated)
	require.Equal(t, "author", answer.Upload.Author)
	require.Equal(t, []Part{{Number: 2, File: File{Version: 3, Size: 5, ETag: testParts[2].ETag, Digest: testParts[2].Digest}}}, answer.Parts)
	require.Len(t, r.commitChanges(Change{Kind: ChangeAbortUpload, Path: "a", Upload: makeID(9)}).Released, 3)
	require.Equal(t, StatusNoSuchUpload, r.runQuery(Query{Kind: QueryParts, Path: "a", Upload: makeID(9)}).Status)
}

func TestListUploadsInPages(t *testing.T) {
	r := newTestReplica(t)
	for i, path := range []string{"a", "a", "a\x00", "b/1", "b/2", "c"} {
		r.commitChanges(Change{Kind: ChangeCreateUpload, Path: path, Upload: makeID(uint64(i + 1))})
	}
	var paths []string
	for query := (Query{Kind: QueryUploads, Delimiter: "/", Limit: 1}); ; {
		answer := r.runQuery(query)
		paths = append(paths, answer.Uploads[0].Path)
		if !answer.Truncated {
			break
		}
		query.StartAfter, query.Upload = answer.Uploads[0].Path, answer.Uploads[0].ID
	}
	require.Equal(t, []string{"a", "a", "a\x00", "b/", "c"}, paths)
}

func TestSliceExtents(t *testing.T) {
	first, second := Blob{ID: makeID(1), Size: 10}, Blob{ID: makeID(2), Size: 10}
	extents := []Extent{{first, 2, 5}, {second, 0, 10}}
	require.Equal(t, extents, SliceExtents(extents, 0, 15))
	require.Equal(t, []Extent{{first, 6, 1}, {second, 0, 2}}, SliceExtents(extents, 4, 3))
	require.Equal(t, []Extent{{second, 0, 1}}, SliceExtents(extents, 5, 1))
	require.Empty(t, SliceExtents(extents, 3, 0))
}
