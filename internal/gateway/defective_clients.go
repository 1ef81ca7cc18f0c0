package gateway

import (
	"net/http"
	"slices"
	"strings"
)

// DefaultReadOnlyClient uploads wrong bytes that equal the correct uploads of other edits: journal/bugs/s3fs-truncation.md.
const DefaultReadOnlyClient = "s3fs/1.90"

// refuseDefectiveWriter covers deletions and copies too, because an editor that has removed or renamed the old file
// could not save the new one.
func (h *handler) refuseDefectiveWriter(r *request) error {
	product, _, _ := strings.Cut(r.Header.Get("user-agent"), " ")
	if !slices.Contains(h.readOnlyClients, product) {
		return nil
	}
	cause := "the gateway's --read-only-clients lists it"
	if product == DefaultReadOnlyClient {
		cause = "it uploads wrong bytes after a truncation; write through s3fs 1.97, rclone mount or ostraka mount"
	}
	return newError(http.StatusForbidden, "AccessDenied", "%s may only read, because %s", product, cause)
}
