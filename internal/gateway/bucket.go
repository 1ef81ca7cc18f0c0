package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"math"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

const maxBucketConfigurationSize = 16 << 10

func (h *handler) createBucket(r *request) error {
	if err := h.authorizeBucket(r, api.Scope{IsAnyPath: true}, api.AccessRead); err != nil {
		if convertError(err).status == http.StatusForbidden {
			return errAdminRequired
		}
		return err
	}
	if err := checkBucketConfiguration(r); err != nil {
		return err
	}
	// rclone creates the bucket before it writes, and accepts only ErrAllocationExists. So that answer must need no controller.
	if !r.accessKey.Admin {
		if errors.Is(h.headBucket(r), client.ErrAllocationNotFound) {
			return errAdminRequired
		}
		return client.ErrAllocationExists
	}
	if h.control.HasCachedAllocation(r.bucket) && h.headBucket(r) == nil {
		return cmp.Or(engine.TranslateError(h.engine.ConfirmName(r.ctx, r.bucket)), client.ErrAllocationExists)
	}
	_, err := h.store.CreateAllocation(r.ctx, r.bucket)
	h.logAction(r, "CreateBucket", err)
	if errors.Is(err, client.ErrInvalid) {
		return newBadRequest("InvalidBucketName", "%v", err)
	}
	if err == nil {
		r.response.AddHeader("Location", "/"+r.bucket)
	}
	return err
}

// checkBucketConfiguration accepts any region, because the cluster serves them all.
func checkBucketConfiguration(r *request) error {
	body, err := readDocument(r, maxBucketConfigurationSize)
	if err != nil || len(body) == 0 {
		return err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Others             []xmlElement `xml:",any"`
	}
	if err := xml.Unmarshal(body, &configuration); err != nil {
		return newBadRequest("MalformedXML", "the body is not a CreateBucketConfiguration: %v", err)
	}
	return refuseElements(configuration.Others)
}

// headBucket reads from a quorum, because the cache of names learns of a deletion late.
func (h *handler) headBucket(r *request) error {
	_, err := (*engine.Handle)(r.allocation).BeginCall().ResolveCurrentName(r.ctx)
	return err
}

// logAction writes a line of the audit log. The controllers' line names only the gateway.
func (h *handler) logAction(r *request, action string, err error) {
	attributes := []any{
		"action", action, "address", r.GetPeerAddress(), "caller", r.accessKey.ID, "caller_name", r.accessKey.Name, "allocation", r.bucket,
	}
	if err != nil {
		h.logger.Warn(api.AuditMessage, append(attributes, "error", err)...)
	} else {
		h.logger.Info(api.AuditMessage, attributes...)
	}
}

func (h *handler) deleteBucket(r *request) error {
	err := h.store.DeleteAllocation(r.ctx, r.bucket, client.DeleteAllocationOptions{})
	h.logAction(r, "DeleteBucket", err)
	if err != nil {
		return err
	}
	r.response.WriteHeader(http.StatusNoContent, 0)
	return nil
}

// getBucketLocation answers with the default region.
func (h *handler) getBucketLocation(r *request) error {
	return h.sendEmptySetting(r, "LocationConstraint")
}

// getBucketVersioning answers that versioning was never enabled.
func (h *handler) getBucketVersioning(r *request) error {
	return h.sendEmptySetting(r, "VersioningConfiguration")
}

func (h *handler) sendEmptySetting(r *request, root string) error {
	if err := h.headBucket(r); err != nil {
		return err
	}
	r.sendDocument(http.StatusOK, newDocument(root, s3Namespace))
	return nil
}

// parseBucketQuery returns a page size of math.MaxInt without max-buckets. It accepts any bucket-region, because every bucket is in all.
func parseBucketQuery(r *request) (query api.AllocationQuery, pageSize int, err error) {
	query = api.AllocationQuery{VisibleTo: r.accessKey.ID, Prefix: r.getParameter("prefix")}
	if query.After, err = parseContinuationToken(r.getParameter("continuation-token")); err != nil {
		return query, 0, err
	}
	if pageSize, err = parseCount(r, "max-buckets", math.MaxInt, api.MaxPageSize); err == nil && pageSize == 0 {
		err = newBadRequest("InvalidArgument", "max-buckets is 0, expected 1 to %d", api.MaxPageSize)
	}
	// The extra entry shows whether another page follows.
	query.Limit = min(pageSize, api.MaxPageSize-1) + 1
	return query, pageSize, err
}

func (h *handler) listBuckets(r *request) error {
	query, pageSize, err := parseBucketQuery(r)
	if err != nil {
		return err
	}
	document := newDocument("ListAllMyBucketsResult", s3Namespace)
	addOwner(document)
	document.addOptionalText("Prefix", query.Prefix)
	document.openElement("Buckets")
	var lastName, token string
	for allocation, err := range h.control.ScanAllocations(r.ctx, query) {
		if err != nil {
			return err
		}
		if pageSize == 0 {
			token = formatContinuationToken(lastName)
			break
		}
		pageSize, lastName = pageSize-1, allocation.Name
		document.openElement("Bucket")
		document.addText("Name", allocation.Name)
		document.addTime("CreationDate", allocation.CreatedAt)
		document.closeElement("Bucket")
	}
	document.closeElement("Buckets")
	document.addOptionalText("ContinuationToken", token)
	r.sendDocument(http.StatusOK, document)
	return nil
}
