package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/control"
)

const maxBucketConfigurationSize = 16 << 10

func (h *handler) createBucket(r *request) error {
	if err := checkBucketConfiguration(r); err != nil {
		return err
	}
	if !r.accessKey.Admin {
		// rclone creates the bucket before it writes, and accepts only this answer for a bucket that it may use.
		err := h.authorize(r, control.AccessRead)
		if err == nil {
			return client.ErrAllocationExists
		}
		if convertError(err).status == http.StatusForbidden {
			return errAdminRequired
		}
		return err
	}
	_, err := h.store.CreateAllocation(r.Context(), r.bucket)
	if errors.Is(err, client.ErrInvalid) {
		return newBadRequest("InvalidBucketName", "%v", err)
	}
	if err == nil {
		r.response.Header().Set("Location", "/"+r.bucket)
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
		Others             []struct{ XMLName xml.Name } `xml:",any"`
	}
	if err := xml.Unmarshal(body, &configuration); err != nil {
		return newBadRequest("MalformedXML", "the body is not a CreateBucketConfiguration: %v", err)
	}
	if len(configuration.Others) > 0 {
		return newNotImplemented("element %q of CreateBucketConfiguration", configuration.Others[0].XMLName.Local)
	}
	return nil
}

func (h *handler) headBucket(r *request) error {
	_, err := h.store.StatAllocation(r.Context(), r.bucket)
	return err
}

func (h *handler) deleteBucket(r *request) error {
	if err := h.store.DeleteAllocation(r.Context(), r.bucket, client.DeleteAllocationOptions{}); err != nil {
		return err
	}
	r.response.WriteHeader(http.StatusNoContent)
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

func (h *handler) listBuckets(r *request) error {
	document := newDocument("ListAllMyBucketsResult", s3Namespace)
	addOwner(document)
	document.openElement("Buckets")
	for allocation, err := range h.control.ScanAllocations(r.Context(), control.AllocationQuery{VisibleTo: r.accessKey.ID}) {
		if err != nil {
			return err
		}
		document.openElement("Bucket")
		document.addText("Name", allocation.Name)
		document.addTime("CreationDate", allocation.CreatedAt)
		document.closeElement("Bucket")
	}
	document.closeElement("Buckets")
	r.sendDocument(http.StatusOK, document)
	return nil
}
