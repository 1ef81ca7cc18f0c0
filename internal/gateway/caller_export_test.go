package gateway

import (
	"context"
	"io"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

// NewAdminBodyReader returns the reader of body for an authorized write of the admin key.
func NewAdminBodyReader(ctx context.Context, control *api.Client, key *api.Key, body io.Reader) io.Reader {
	r := &request{Request: &http1.Request{Body: body}, ctx: ctx, control: control, grants: []api.Permission{{Access: api.AccessWrite}}}
	r.accessKey = key
	return bodyReader{r}
}
