package gateway_test

import (
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func testDefectiveS3fsMayOnlyRead(f *fixture) {
	withRelease := func(release string) *fixture {
		return f.withChangedRequests(func(request *http.Request) {
			request.Header.Set("User-Agent", "s3fs/"+release+" (commit hash unknown; GnuTLS(gcrypt))")
		})
	}
	withRelease("1.97").mustPut("file", []byte("0123456789"))
	defective, key, requireDenial := withRelease("1.90"), aws.String("file"), f.expectError(http.StatusForbidden, "AccessDenied")
	requireDenial(defective.put("file", make([]byte, 5), s3.PutObjectInput{}))
	requireDenial(defective.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key}))
	requireDenial(defective.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key}))
	defective.requireContent("file", []byte("0123456789"))
}
