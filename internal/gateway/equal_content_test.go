package gateway_test

import (
	"net/http"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
)

func testEqualUploadsDoNotConflict(f *fixture) {
	var input s3.CompleteMultipartUploadInput
	content := makeData(300 << 10)
	createUpload := func(owner string) *testUpload {
		upload := f.createUpload("file", s3.CreateMultipartUploadInput{Metadata: map[string]string{"owner": owner}})
		upload.appendPart(f, content)
		return upload
	}
	var equalUploads []*testUpload
	for range 50 {
		equalUploads = append(equalUploads, createUpload("a"))
	}
	otherUpload := createUpload("b")
	// Each completion is repeated, as after a lost response, both during the others and after them.
	for range 2 {
		var completions sync.WaitGroup
		for _, upload := range equalUploads {
			completions.Go(func() {
				for range 2 {
					_, err := upload.complete(input, upload.parts...)
					assert.NoError(f, err)
				}
			})
		}
		completions.Wait()
	}
	f.expectError(http.StatusConflict, "OperationAborted")(otherUpload.complete(input, otherUpload.parts...))
	f.requireContent("file", content)
}

func testEqualMD5HidesNoConflict(f *fixture) {
	allocation, ownContent := f.cluster.NewClient().Allocation(*f.bucket), collidingContents[0]
	putFile := func(path, content string) {
		_, err := allocation.PutBytes(f.ctx, path, []byte(content), client.PutOptions{})
		require.NoError(f, err)
	}
	beginUpload := func(path, content string) (commit func() error) {
		upload, err := allocation.CreateUpload(f.ctx, path, nil)
		require.NoError(f, err)
		part, err := upload.PutPart(f.ctx, 1, strings.NewReader(content), client.PutOptions{})
		require.NoError(f, err)
		return func() error {
			_, err := upload.Complete(f.ctx, []client.PartInfo{part}, client.CompleteOptions{})
			return err
		}
	}
	writes := map[string]func(begun *client.Allocation, path string) error{
		"copy": func(begun *client.Allocation, path string) error {
			_, err := begun.Copy(f.ctx, "source", path, client.CopyOptions{Source: client.Condition{IfExists: true}})
			return err
		},
		"rename": func(begun *client.Allocation, path string) error {
			_, err := begun.Rename(f.ctx, "source", path, client.RenameOptions{})
			return err
		},
		"batch": func(begun *client.Allocation, path string) error {
			batch := begun.NewBatch()
			require.NoError(f, batch.Put(f.ctx, "empty", strings.NewReader(""), client.PutOptions{}))
			require.NoError(f, batch.Put(f.ctx, "unrelated", strings.NewReader("unrelated"), client.PutOptions{}))
			require.NoError(f, batch.Put(f.ctx, "temporary", strings.NewReader(ownContent), client.PutOptions{}))
			batch.Rename("temporary", path, client.RenameOptions{})
			_, err := batch.Commit(f.ctx)
			return err
		},
	}
	for concurrentContent, expected := range map[string]error{ownContent: nil, collidingContents[1]: client.ErrConcurrentWrite} {
		for name, write := range writes {
			path := name + "/" + concurrentContent
			putFile("source", ownContent)
			begun, err := (*engine.Handle)(allocation).BeginCall().BeginWrite(f.ctx, "")
			require.NoError(f, err)
			putFile(path, concurrentContent)
			require.ErrorIs(f, write((*client.Allocation)(begun), path), expected, path)
			f.requireContent(path, []byte(concurrentContent))
		}
		path := "upload/" + concurrentContent
		commit := beginUpload(path, ownContent)
		require.NoError(f, beginUpload(path, concurrentContent)())
		require.ErrorIs(f, commit(), expected, path)
		f.requireContent(path, []byte(concurrentContent))
	}
}
