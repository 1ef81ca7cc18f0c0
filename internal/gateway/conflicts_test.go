package gateway_test

import (
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func testOverlappingUploads(f *fixture) {
	var input s3.CompleteMultipartUploadInput
	loser, winner := f.createUpload("file", s3.CreateMultipartUploadInput{}), f.createUpload("file", s3.CreateMultipartUploadInput{})
	loser.appendPart(f, []byte("loser"))
	winner.appendPart(f.withSecondGateway(), []byte("winner"))
	for range 2 {
		_, err := winner.complete(input, winner.parts...)
		require.NoError(f, err)
		f.expectError(http.StatusConflict, "OperationAborted")(loser.complete(input, loser.parts...))
		f.requireContent("file", []byte("winner"))
	}
	_, err := loser.abort()
	require.NoError(f, err)

	later := f.createUpload("file", s3.CreateMultipartUploadInput{})
	later.appendPart(f, []byte("later"))
	_, err = later.complete(input, later.parts...)
	require.NoError(f, err)
	f.requireContent("file", []byte("later"))
}

func testModifiedSinceTheFuture(f *fixture) {
	f.mustPut("file", []byte("changed"))
	data, _, err := f.get("file", s3.GetObjectInput{IfModifiedSince: aws.Time(time.Now().Add(20 * time.Minute))})
	require.NoError(f, err)
	require.Equal(f, "changed", string(data))

	// Without a wrong clock, each later time that has passed gives 304.
	_, output, err := f.get("file", s3.GetObjectInput{})
	require.NoError(f, err)
	laterTime := output.LastModified.Add(time.Second)
	time.Sleep(time.Until(laterTime))
	_, _, err = f.get("file", s3.GetObjectInput{IfModifiedSince: &laterTime})
	f.requireError(err, http.StatusNotModified, "NotModified")
}
