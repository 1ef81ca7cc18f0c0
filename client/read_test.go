package client_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"
	"testing/fstest"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

func testRoundTrip(t *testing.T, f *clienttest.Fixture) {
	attributes := map[string]string{"content-type": "image/x-exr", "": "empty key"}
	for _, size := range []int{0, 1, 8192, 8193, erasure.InlineLimit, erasure.InlineLimit + 1, erasure.StripeSize, clienttest.StagedSize} {
		path, content := fmt.Sprint("size/\xff %", size), clienttest.MakeContent("content", size)
		for _, options := range []client.PutOptions{{}, {Size: int64(size), SkipMD5: true}} {
			options.Attributes = attributes
			// The wrappers hide the length, and return io.EOF together with the last bytes.
			result, err := f.Put(t.Context(), path, iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(content))), options)
			require.NoError(t, err)
			if size <= erasure.InlineLimit || !options.SkipMD5 {
				require.Equal(t, fmt.Sprintf("%x", md5.Sum(content)), result.ETag)
			} else {
				require.Regexp(t, "^[0-9a-f]{32}-1$", result.ETag)
			}
			info := f.RequireFile(path, content)
			require.Equal(t, client.FileInfo{
				Path: path, Size: int64(size), Version: result.Version, ETag: result.ETag, ModTime: info.ModTime, Attributes: attributes,
				FileID: result.FileID, ContentVersion: result.ContentVersion, ContentTime: info.ModTime, Digest: info.Digest,
			}, info)
			require.Len(t, info.Digest, 64)

			inPlace := client.PutOptions{Condition: client.Condition{IfFileID: info.FileID, IfContentVersion: info.ContentVersion}}
			result, err = f.PutBytes(t.Context(), path, content, inPlace)
			require.NoError(t, err)
			require.Equal(t, info.FileID, result.FileID)
			_, err = f.PutBytes(t.Context(), path, nil, inPlace)
			require.ErrorIs(t, err, client.ErrConditionFailed)
		}
	}
}

func testBatchKeepsFileIDsUnique(t *testing.T, f *clienttest.Fixture) {
	original, err := f.PutBytes(t.Context(), "cut", []byte("old"), client.PutOptions{})
	require.NoError(t, err)
	batch := f.NewBatch()
	batch.Rename("cut", "backup", client.RenameOptions{})
	inPlace := client.PutOptions{Condition: client.Condition{IfFileID: original.FileID}}
	require.NoError(t, batch.Put(t.Context(), "cut", bytes.NewReader([]byte("new")), inPlace))
	_, err = batch.Commit(t.Context())
	require.NoError(t, err)
	require.Equal(t, original.FileID, f.RequireFile("backup", []byte("old")).FileID)
	require.NotEqual(t, original.FileID, f.RequireFile("cut", []byte("new")).FileID)
}

func testRanges(t *testing.T, f *clienttest.Fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1000, clienttest.StagedSize} {
		content := clienttest.MakeContent("content", size)
		f.PutFile("file", content)
		file, err := f.Open(t.Context(), "file")
		require.NoError(t, err)
		for range 20 {
			offset, length := random.IntN(size+2), random.IntN(size>>random.IntN(12)+2)
			expected := content[min(offset, size):min(offset+length, size)]
			actual, _, err := f.GetRange(t.Context(), "file", int64(offset), int64(length))
			require.NoError(t, err)
			clienttest.RequireBytes(t, expected, actual)

			buffer := make([]byte, length)
			readCount, err := file.ReadAt(buffer, int64(offset))
			require.Equal(t, len(expected) < length, errors.Is(err, io.EOF), "error: %v", err)
			clienttest.RequireBytes(t, expected, buffer[:readCount])

			_, err = file.Seek(int64(offset), io.SeekStart)
			require.NoError(t, err)
			actual, err = io.ReadAll(io.LimitReader(file, int64(length)))
			require.NoError(t, err)
			clienttest.RequireBytes(t, expected, actual)
		}
		require.NoError(t, file.Close())
		_, err = file.Read(make([]byte, 1))
		require.ErrorIs(t, err, fs.ErrClosed)
	}
}

func testOpenKeepsItsVersion(t *testing.T, f *clienttest.Fixture) {
	content := clienttest.MakeContent("first", clienttest.StagedSize)
	f.PutFile("file", content)
	file, err := f.Open(t.Context(), "file")
	require.NoError(t, err)
	defer file.Close()
	var output bytes.Buffer
	_, err = io.CopyN(&output, file, 100)
	require.NoError(t, err)

	f.PutFile("file", clienttest.MakeContent("second", clienttest.StagedSize))
	_, err = f.Delete(t.Context(), "file", client.DeleteOptions{})
	require.NoError(t, err)
	_, err = file.WriteTo(&output)
	require.NoError(t, err)
	clienttest.RequireBytes(t, content, output.Bytes())
}

func testCacheIsNeverStale(t *testing.T, f *clienttest.Fixture) {
	writer := f.OpenOtherHandle()
	for round := range 5 {
		content := clienttest.MakeContent(fmt.Sprint(round), 1000)
		_, err := writer.PutBytes(t.Context(), "file", content, client.PutOptions{})
		require.NoError(t, err)
		for range 3 {
			actual, _, err := f.Get(t.Context(), "file")
			require.NoError(t, err)
			require.Equal(t, content, actual)
			clear(actual) // The caller owns the result.
		}
	}
	_, err := writer.Delete(t.Context(), "file", client.DeleteOptions{})
	require.NoError(t, err)
	_, _, err = f.Get(t.Context(), "file")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func testList(t *testing.T, f *clienttest.Fixture) {
	for _, path := range []string{"a.txt", "a/1", "a/2", "a/b/3", "b", "c/4"} {
		f.PutFile(path, []byte(path))
	}
	for _, test := range []struct {
		options  client.ListOptions
		expected []string
	}{
		{client.ListOptions{}, []string{"a.txt", "a/1", "a/2", "a/b/3", "b", "c/4"}},
		{client.ListOptions{Delimiter: "/"}, []string{"a.txt", "a/", "b", "c/"}},
		{client.ListOptions{Prefix: "a/", Delimiter: "/"}, []string{"a/1", "a/2", "a/b/"}},
		{client.ListOptions{StartAfter: "a/2"}, []string{"a/b/3", "b", "c/4"}},
		{client.ListOptions{Prefix: "d"}, nil},
	} {
		for test.options.PageSize = range 3 {
			var actual []string
			for entry, err := range f.List(t.Context(), test.options) {
				require.NoError(t, err)
				require.Equal(t, entry.IsPrefix, entry.Size == 0)
				actual = append(actual, entry.Path)
			}
			require.Equal(t, test.expected, actual, "%+v", test.options)
		}
	}
}

func testLog(t *testing.T, f *clienttest.Fixture) {
	const writeCount = 260 // more than one page
	for index := range writeCount {
		f.PutFile(fmt.Sprint(index), nil)
	}
	var paths []string
	var child client.LogRecord
	for record, err := range f.Log(t.Context()) {
		require.NoError(t, err)
		if child.Version != 0 {
			require.Equal(t, child.Version-1, record.Version)
			require.Equal(t, child.ParentHash, record.Hash)
		}
		child = record
		for _, operation := range record.Operations {
			if operation.Result == "applied" {
				require.Equal(t, f.Cluster.GetManifest().AccessKey, operation.Author)
				paths = append(paths, operation.Changes[0].Path)
			}
		}
	}
	require.EqualValues(t, 1, child.Version)
	require.Len(t, paths, writeCount)
	require.Equal(t, fmt.Sprint(writeCount-1), paths[0])
}

func testFileSystem(t *testing.T, f *clienttest.Fixture) {
	expected := []string{"a.txt", "a/1", "a/b/2", "empty-file", "hides"}
	for _, path := range append([]string{"hides/directory", "marker/", "/absolute", "a//3", "a/../4", "\xff"}, expected...) {
		f.PutFile(path, []byte(path))
	}
	f.PutFile("empty-file", nil)
	view := f.FS(t.Context())
	require.NoError(t, fstest.TestFS(view, append(expected, "marker")...))
	_, err := view.Open("absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// The deletion frees the ID, so the put could keep it.
func testKnownBugPutAfterARenameInItsBatchGetsANewFileID(t *testing.T, f *clienttest.Fixture) {
	original, err := f.PutBytes(t.Context(), "cut", []byte("old"), client.PutOptions{})
	require.NoError(t, err)
	batch := f.NewBatch()
	batch.Rename("cut", "backup", client.RenameOptions{})
	inPlace := client.PutOptions{Condition: client.Condition{IfFileID: original.FileID}}
	require.NoError(t, batch.Put(t.Context(), "cut", bytes.NewReader([]byte("new")), inPlace))
	batch.Delete("backup", client.DeleteOptions{})
	_, err = batch.Commit(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, original.FileID, f.RequireFile("cut", []byte("new")).FileID, "the bug is fixed: remove the known issue")
}
