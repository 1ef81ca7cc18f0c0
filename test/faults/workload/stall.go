package workload

import (
	"context"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/picoleta/ostraka/test/faults/record"
)

// stallOffset is the number of bytes that a stalled put sends first. It exceeds one stripe, which the nodes then store.
const stallOffset = 2_000_000

// stallGate stops one upload. The methods of a nil gate have no effect.
type stallGate struct {
	// stalled receives the time at which the upload stops.
	stalled chan int64
	resumed <-chan struct{}
}

type stallGateKey struct{}

func getStallGate(ctx context.Context) *stallGate {
	gate, _ := ctx.Value(stallGateKey{}).(*stallGate)
	return gate
}

func (g *stallGate) waitForResumption() {
	if g == nil {
		return
	}
	select {
	case g.stalled <- record.GetTime():
	default:
	}
	<-g.resumed
}

// Read makes the gate an empty part of a body.
func (g *stallGate) Read([]byte) (int, error) {
	g.waitForResumption()
	return 0, io.EOF
}

func (g *stallGate) wrapBody(body io.Reader) io.Reader {
	return io.MultiReader(io.LimitReader(body, stallOffset), g, body)
}

// wrapHTTPClient stalls the body below the SDK, which first reads all of it for the signature.
func (g *stallGate) wrapHTTPClient(options *s3.Options) {
	if g != nil {
		options.HTTPClient = stallingHTTPClient{options.HTTPClient, g}
	}
}

type stallingHTTPClient struct {
	inner s3.HTTPClient
	gate  *stallGate
}

func (c stallingHTTPClient) Do(request *http.Request) (*http.Response, error) {
	request.Body, request.GetBody = io.NopCloser(c.gate.wrapBody(request.Body)), nil
	return c.inner.Do(request)
}
