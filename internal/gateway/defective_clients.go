package gateway

import (
	"net/http"
	"strings"
)

var errDefectiveS3fs = &apiError{
	http.StatusForbidden, "AccessDenied",
	"s3fs 1.90 may only read, because it uploads wrong bytes after a truncation; write through s3fs 1.97 or rclone mount",
}

// refuseDefectiveWriter refuses a client whose wrong uploads equal the correct uploads of other edits: journal/bugs/s3fs-truncation.md.
// It covers deletions and copies too, because an editor that has removed or renamed the old file could not save the new one.
func refuseDefectiveWriter(r *request) error {
	if strings.HasPrefix(r.Header.Get("user-agent"), "s3fs/1.90 ") {
		return errDefectiveS3fs
	}
	return nil
}
