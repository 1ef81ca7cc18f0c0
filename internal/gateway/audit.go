package gateway

import (
	"errors"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/audit"
	"github.com/picoleta/ostraka/internal/base/security"
)

var errAuditBacklog = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "%v", audit.ErrBacklogFull)

// auditState is what a request collects for the audit log.
type auditState struct {
	log  *audit.Log
	call string
	// claimedKeyID is not verified until isAuthenticated.
	claimedKeyID    string
	isAuthenticated bool
	isRecorded      bool
}

// identifyCall precedes the authentication, so that a refusal names the call too.
func (r *request) identifyCall() {
	if r.audit.log == nil {
		return
	}
	if route, _ := findRoute(r); route != nil {
		r.audit.call = route.name
	}
}

// recordRequest records r once. A download calls it before its first byte, because the gateway may not live to see the last.
func (r *request) recordRequest(err error) {
	if r.audit.log == nil || r.audit.isRecorded {
		return
	}
	r.audit.isRecorded = true
	record := r.makeAuditRecord(r.key, err)
	r.audit.log.Append(&record)
	if r.getResourceKind() != copyResource {
		return
	}
	if source, err := parseCopySource(r.Header.Get(copySourceHeader)); err == nil {
		record.Action, record.Allocation, record.Path = audit.ActionRead, truncateName(source.bucket), source.key
		r.audit.log.Append(&record)
	}
}

// recordKey records the outcome for one of the keys in the body of r.
func (r *request) recordKey(key string, err error) {
	if r.audit.log != nil {
		r.audit.log.Append(new(r.makeAuditRecord(key, err)))
	}
}

func (r *request) makeAuditRecord(key string, err error) audit.Record {
	record := audit.Record{
		Address: r.GetPeerAddress(), Interface: "s3", Action: audit.ActionInspect, Allocation: truncateName(r.bucket), Path: truncateName(key),
		Call: r.audit.call, RequestID: string(r.id[:]), Result: audit.ResultOK,
	}
	if r.audit.isAuthenticated {
		record.Identity, record.IdentityName = r.accessKey.ID, r.accessKey.Name
	} else if r.audit.claimedKeyID != "" {
		record.ClaimedIdentity = security.DescribeKeyID(r.audit.claimedKeyID)
	}
	switch {
	case record.Call == "GetObject":
		record.Action = audit.ActionRead
	case r.isWrite() && r.key == "" && r.Method != http.MethodPost:
		record.Action = audit.ActionAdmin
	case r.isWrite():
		record.Action = audit.ActionWrite
	}
	if version := r.getParameter("versionId"); version != "" {
		record.Parameters = map[string]any{"version_id": truncateName(version)}
	}
	if err != nil {
		record.Result, record.Reason = describeAuditedFailure(err)
	}
	return record
}

func describeAuditedFailure(err error) (result, reason string) {
	switch failure := convertError(err); {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return audit.ResultUnknown, failure.code
	case failure.status == http.StatusForbidden:
		return audit.ResultDenied, failure.code
	default:
		return audit.ResultFailed, failure.code
	}
}

// truncateName bounds the record of an invalid request, which needs no key.
func truncateName(name string) string { return name[:min(len(name), maxKeyLength)] }
