package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/limiter"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

// handler serves S3 with the gateway's own identity, which may access every allocation. It enforces the grants itself.
type handler struct {
	control *api.Client
	engine  *engine.Engine
	// store is the file API of engine.
	store         *client.Client
	signingKeys   signingKeyCache
	ffmpegPuts    putSequences
	openCalls     openCalls
	answers       answeredCalls
	gatewayLosses gatewayLosses
	crashes       crashDetector
	// domains and readOnlyClients are those of Config.
	domains, readOnlyClients []string
	// ownHosts are the configured host names that include no bucket.
	ownHosts  []string
	logger    *slog.Logger
	failures  *failureLog
	metrics   *metrics
	admission *admission
	// requestLimiter and deletionLimiter are keyed by bucket name.
	requestLimiter, deletionLimiter *limiter.Limiter[string]
}

func newHandler(e *engine.Engine, config *Config, measured *metrics) *handler {
	return &handler{
		control: e.GetControl(), engine: e, store: (*client.Client)(e), readOnlyClients: config.ReadOnlyClients,
		domains: config.Domains, ownHosts: listOwnHosts(config), logger: config.Logger, failures: newFailureLog(config.Logger), metrics: measured,
		admission:       measured.admission,
		openCalls:       openCalls{running: map[cluster.UniqueID]callStart{}},
		gatewayLosses:   gatewayLosses{listGateways: e.GetControl().ListCachedGateways, lastLossTime: time.Now()},
		requestLimiter:  limiter.NewLimiter[string](int64(cmp.Or(config.MaxRequests, DefaultMaxRequests))),
		deletionLimiter: limiter.NewLimiter[string](maxConcurrentDeletions),
	}
}

// addCommonHeaders returns a new request ID.
func addCommonHeaders(response *http1.Response) (id [16]byte) {
	hex.Encode(id[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), rand.Uint64()))
	response.AddHeader("Server", "Ostraka")
	response.AddHeaderBytes("x-amz-request-id", id[:])
	return id
}

func (h *handler) serveHTTP(ctx context.Context, httpRequest *http1.Request, response *http1.Response) {
	r := &request{Request: httpRequest, ctx: ctx, response: response, startTime: httpRequest.ArrivalTime, control: h.control}
	r.id = addCommonHeaders(response)
	defer h.metrics.recordDuration(r)
	defer h.countTraffic(r)
	if r.isWrite() {
		r.attempt = parseAttempt(r.Header.Get(attemptHeader))
		// ffmpeg sends as soon as it has connected. The last packet of a large frame can follow the next frames.
		if connectTime := r.UncertainPeriod.ConnectTime; !connectTime.IsZero() && r.isFromFFmpeg() {
			r.startTime = connectTime
		}
	}
	err := h.serveRequest(r)
	if !r.requestID.IsZero() {
		h.openCalls.endAttempt(r, err != nil)
		r.recordAnswer(err)
	}
	if err != nil {
		err = r.refineUnavailability(err)
		failure := r.refineDenial(convertError(err))
		isServerError := failure.status >= http.StatusInternalServerError && failure.status != http.StatusNotImplemented
		// Only the log shows the failure of a write whose client does not wait for the response.
		if isServerError || (r.isWrite() && r.HasPeerClosed()) {
			h.logFailure(r, err)
		}
		h.metrics.errorCounts[failure.status].Add(1)
		r.sendError(failure)
	}
}

func (h *handler) serveRequest(r *request) error {
	if err := r.parseTarget(h.domains); err != nil {
		return err
	}
	if err := h.authenticateRequest(r); err != nil {
		r.MarkUnauthenticated()
		return err
	}
	r.isAuthenticated = true
	if err := h.refuseAmbiguousHost(r); err != nil {
		return err
	}
	route, err := findRoute(r)
	if err != nil {
		return err
	}
	err = h.authorizeRoute(r, route)
	if err == nil && r.isWrite() {
		r.ctx = engine.WithCommitCheck(r.ctx, r.describeCaller)
		err = r.checkCaller()
	}
	if err != nil {
		return err
	}
	return h.serveWithinLimit(r, route)
}

// findClientWrite returns the start of a call, its answer, or a sequence of PUTs.
func (h *handler) findClientWrite(id cluster.UniqueID) engine.ClientWrite {
	start := h.openCalls.findStart(id)
	if startTime := cmp.Or(start.time, h.answers.findLocalAnswer(id)); !startTime.IsZero() {
		return engine.ClientWrite{StartTime: startTime, IsFirstAttempt: start.isFirstAttempt}
	}
	return h.ffmpegPuts.findLastWrite(id)
}

func (h *handler) logFailure(r *request, err error) {
	if r.ctx.Err() == nil {
		h.failures.logFailure(r, err)
	}
}
