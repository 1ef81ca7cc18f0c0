package workload

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/picoleta/ostraka/test/faults/record"
)

// stallOffset is the number of bytes that a stalled put sends first. It exceeds one stripe, which the nodes then store.
const stallOffset = 2_000_000

// A drain under load can outlast record.MaxGatewayStall. A stalled put then sends
// trickleSize bytes, which exceed the HTTP client's buffer and complete no stripe.
const trickleSize = 8 << 10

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

func (g *stallGate) reportStall() {
	select {
	case g.stalled <- record.GetTime():
	default:
	}
}

func (g *stallGate) waitForResumption() {
	if g != nil {
		g.reportStall()
		<-g.resumed
	}
}

// stalledPart is the part of a body that is read until the gate resumes.
type stalledPart struct {
	gate *stallGate
	body io.Reader
}

// Read passes a few bytes after each record.MaxGatewayStall.
func (p stalledPart) Read(buffer []byte) (int, error) {
	select {
	case <-p.gate.resumed:
		return 0, io.EOF
	case <-time.After(record.MaxGatewayStall):
		return p.body.Read(buffer[:min(len(buffer), trickleSize)])
	}
}

// Read makes the gate an empty part of a body, which reports the stall.
func (g *stallGate) Read([]byte) (int, error) {
	g.reportStall()
	return 0, io.EOF
}

func (g *stallGate) wrapBody(body io.Reader) io.Reader {
	return io.MultiReader(io.LimitReader(body, stallOffset), g, stalledPart{g, body}, body)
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
