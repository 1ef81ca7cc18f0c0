package client_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// createSecondFixture returns another allocation, through the same client.
func createSecondFixture(f *clienttest.Fixture) *clienttest.Fixture {
	second, name := *f, f.GetName()+"-second"
	_, err := f.Client.CreateAllocation(f.T.Context(), name)
	require.NoError(f.T, err)
	second.Allocation = f.Client.Allocation(name)
	return &second
}

func testCopy(t *testing.T, f *clienttest.Fixture) {
	ctx, attributes := t.Context(), map[string]string{"color": "red"}
	for _, target := range []*clienttest.Fixture{f, createSecondFixture(f)} {
		for _, size := range []int{0, 100, clienttest.StagedSize} {
			path, content := fmt.Sprint("copy-", size), clienttest.MakeContent("copy", size)
			source, err := f.PutBytes(ctx, "source", content, client.PutOptions{Attributes: attributes})
			require.NoError(t, err)
			copyFile := func(options client.CopyOptions) (client.CopyResult, error) {
				return target.CopyFrom(ctx, f.Allocation, "source", path, options)
			}
			_, err = copyFile(client.CopyOptions{Source: client.Condition{IfVersion: source.Version + 1}})
			require.ErrorIs(t, err, client.ErrConditionFailed)
			_, err = copyFile(client.CopyOptions{SourceVersion: source.Version + 1})
			require.ErrorIs(t, err, client.ErrConditionFailed)
			result, err := copyFile(client.CopyOptions{SourceVersion: source.Version, Source: client.Condition{IfETag: source.ETag}})
			require.NoError(t, err)
			_, err = copyFile(client.CopyOptions{Target: client.Condition{IfAbsent: true}})
			require.ErrorIs(t, err, client.ErrConditionFailed)
			digest := f.RequireFile("source", content).Digest
			_, err = f.Delete(ctx, "source", client.DeleteOptions{})
			require.NoError(t, err)
			expected := client.FileInfo{
				Path: path, Size: int64(size), Version: result.Version, ETag: source.ETag, ModTime: result.ModTime, Attributes: attributes,
				FileID: result.FileID, ContentVersion: result.ContentVersion, ContentTime: result.ModTime, Digest: digest,
			}
			require.Equal(t, expected, target.RequireFile(path, content))
			_, err = copyFile(client.CopyOptions{})
			require.ErrorIs(t, err, client.ErrNotFound)

			_, err = target.Copy(ctx, path, path, client.CopyOptions{ReplaceAttributes: true})
			require.NoError(t, err)
			require.Empty(t, target.RequireFile(path, content).Attributes)
		}
	}
}

func testMultipart(t *testing.T, f *clienttest.Fixture) {
	const partSize = client.MinPartSize
	ctx, second, content := t.Context(), createSecondFixture(f), clienttest.MakeContent("multipart", partSize+100)
	f.PutFile("source", content)
	second.PutFile("source", content)
	created, err := f.CreateUpload(ctx, "file", map[string]string{"color": "red"})
	require.NoError(t, err)
	upload, err := f.OpenUpload(ctx, "file", created.GetInfo().ID)
	require.NoError(t, err)
	require.Equal(t, created.GetInfo(), upload.GetInfo())

	var parts []client.PartInfo
	addPart := func(part client.PartInfo, err error) {
		require.NoError(t, err)
		parts = append(parts, part)
	}
	addPart(upload.PutPart(ctx, 1, bytes.NewReader(content), client.PutOptions{}))
	for index, source := range []*clienttest.Fixture{f, second} {
		addPart(upload.CopyPart(ctx, 2+index, source.Allocation, "source", client.CopyPartOptions{Offset: 7, Length: partSize}))
		_, err = upload.CopyPart(ctx, 9, source.Allocation, "source", client.CopyPartOptions{Offset: 101, Length: partSize})
		require.ErrorIs(t, err, client.ErrInvalidRange)
	}
	addPart(upload.CopyPart(ctx, 4, second.Allocation, "source", client.CopyPartOptions{Offset: partSize}))
	addPart(upload.PutPart(ctx, 5, bytes.NewReader(nil), client.PutOptions{}))
	var listed []client.PartInfo
	for part, err := range upload.ListParts(ctx, 0) {
		require.NoError(t, err)
		listed = append(listed, part)
	}
	require.Equal(t, parts, listed)
	page, err := f.ListUploads(ctx, client.ListUploadsOptions{})
	require.NoError(t, err)
	require.Equal(t, client.UploadPage{Entries: []client.UploadEntry{{UploadInfo: upload.GetInfo()}}}, page)

	for expected, invalid := range map[error][]client.PartInfo{
		client.ErrPartTooSmall: parts, client.ErrInvalidPartOrder: {parts[1], parts[0]},
		client.ErrInvalidPart: {{Number: 1, ETag: parts[1].ETag}},
	} {
		_, err = upload.Complete(ctx, invalid, client.CompleteOptions{})
		require.ErrorIs(t, err, expected)
	}
	f.RequireAbsent("file")
	result, err := upload.Complete(ctx, parts[:4], client.CompleteOptions{Attributes: map[string]string{"shape": "round"}})
	require.NoError(t, err)
	expected := slices.Concat(content, content[7:][:partSize], content[7:][:partSize], content[partSize:])
	info := f.RequireFile("file", expected)
	// The last part is exactly one inline blob, which must not be taken for the whole file.
	for _, offset := range []int{0, partSize + 50, len(expected) - 100, len(expected) - 1, len(expected)} {
		requireOpenedRange(f, "file", expected, offset)
	}
	f.PutFile("inline", content[:500])
	requireOpenedRange(f, "inline", content[:500], 200)
	require.Equal(t, client.WriteResult{
		Version: info.Version, Size: info.Size, ETag: info.ETag, FileID: info.FileID, ContentVersion: info.ContentVersion,
	}, result)
	require.Equal(t, map[string]string{"color": "red", "shape": "round"}, info.Attributes)
	require.ErrorIs(t, upload.Abort(ctx), client.ErrUploadNotFound)
}

func requireOpenedRange(f *clienttest.Fixture, path string, content []byte, offset int) {
	const length = 100
	file, err := f.OpenRange(f.T.Context(), path, int64(offset), length)
	require.NoError(f.T, err)
	defer file.Close()
	require.EqualValues(f.T, len(content), file.GetInfo().Size)
	actual, err := io.ReadAll(file)
	require.NoError(f.T, err)
	require.Equal(f.T, content[offset:min(offset+length, len(content))], actual)
	_, err = file.ReadAt(make([]byte, 1), int64(offset-1))
	require.ErrorIs(f.T, err, client.ErrInvalid)
}
