package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/audit"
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
	store       *client.Client
	signingKeys signingKeyCache
	ffmpegPuts  putSequences
	// domains and readOnlyClients are those of Config.
	domains, readOnlyClients []string
	// ownHosts are the configured host names that include no bucket.
	ownHosts  []string
	logger    *slog.Logger
	failures  *failureLog
	auditLog  *audit.Log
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
		auditLog:        config.AuditLog,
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
	r.id, r.audit.log = addCommonHeaders(response), h.auditLog
	defer h.metrics.recordDuration(r)
	if r.isWrite() {
		r.attempt = parseAttempt(r.Header.Get(attemptHeader))
	}
	if err := h.serveRequest(r); err != nil {
		err = r.refineUnavailability(err)
		failure := r.refineDenial(convertError(err))
		isServerError := failure.status >= http.StatusInternalServerError && failure.status != http.StatusNotImplemented
		// Only the log shows the failure of a write whose client does not wait for the response.
		if isServerError || (r.isWrite() && r.HasPeerClosed()) {
			h.logFailure(r, err)
		}
		h.metrics.errorCounts[failure.status].Add(1)
		r.recordRequest(err)
		r.sendError(failure)
	}
	r.recordRequest(nil)
}

func (h *handler) serveRequest(r *request) error {
	if h.auditLog.AdmitRequest() != nil {
		r.audit.isRecorded = true
		r.MarkUnauthenticated()
		return errAuditBacklog
	}
	if err := r.parseTarget(h.domains); err != nil {
		return err
	}
	r.identifyCall()
	if err := h.authenticateRequest(r); err != nil {
		r.MarkUnauthenticated()
		return err
	}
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

func (h *handler) logFailure(r *request, err error) {
	if r.ctx.Err() == nil {
		h.failures.logFailure(r, err)
	}
}
