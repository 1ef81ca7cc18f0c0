package gateway

import (
	"fmt"
	"io"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

func (h *handler) headObject(r *request) error {
	info, err := r.allocation.Stat(r.ctx, r.key)
	if err != nil {
		return err
	}
	response, err := newObjectResponse(r, info)
	if err != nil {
		return err
	}
	response.sendHeader()
	return nil
}

func (h *handler) getObject(r *request) error {
	bounds := boundRange(r)
	file, err := r.allocation.OpenRange(r.ctx, r.key, bounds.offset, bounds.length)
	if err != nil {
		return err
	}
	defer io.Closer(file).Close()
	response, err := newObjectResponse(r, file.GetInfo())
	if err != nil {
		return err
	}
	if response.selected.length > 0 {
		_, err = file.WriteRangeTo(response, response.selected.offset, response.selected.length)
	}
	if err != nil && response.isHeaderSent {
		if !response.isPeerGone {
			h.logFailure(r, err)
		}
		return nil // the server closes the connection, which tells the receiver that the body is incomplete
	}
	if err == nil {
		response.sendHeader()
	}
	return err
}

func (h *handler) getObjectTagging(r *request) error {
	if _, err := r.allocation.Stat(r.ctx, r.key); err != nil {
		return err
	}
	document := newDocument("Tagging", s3Namespace)
	document.addText("TagSet", "")
	r.sendDocument(http.StatusOK, document)
	return nil
}

// objectResponse sends its header with the first data, so that a failure before that still gets an error response.
type objectResponse struct {
	request      *request
	info         client.FileInfo
	status       int
	selected     byteRange
	isHeaderSent bool
	isPeerGone   bool
}

func newObjectResponse(r *request, info client.FileInfo) (response *objectResponse, err error) {
	response = &objectResponse{request: r, info: info, status: evaluateConditions(r, &readConditionHeaders, &info)}
	switch response.status {
	case http.StatusPreconditionFailed:
		return nil, errPreconditionFailed
	case http.StatusOK:
		if response.selected, err = selectRange(r, &info); response.selected.isPartial {
			response.status = http.StatusPartialContent
		}
	}
	return response, err
}

func (o *objectResponse) sendHeader() {
	if o.isHeaderSent {
		return
	}
	o.isHeaderSent = true
	r, selected := o.request, o.selected
	r.addETagHeader(o.info.ETag)
	r.response.AddHeaderBytes("Last-Modified", http1.AppendDate(make([]byte, 0, len(http.TimeFormat)), o.info.ModTime))
	r.response.AddHeader("Accept-Ranges", "bytes")
	if selected.isPartial {
		r.response.AddHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, o.info.Size))
	}
	r.addAttributeHeaders(o.info.Attributes, o.status == http.StatusOK)
	r.response.WriteHeader(o.status, selected.length)
}

func (o *objectResponse) Write(data []byte) (int, error) {
	if err := o.request.checkGrants(); err != nil {
		return 0, err
	}
	o.sendHeader()
	count, err := o.request.response.Write(data)
	o.isPeerGone = err != nil
	o.request.sentByteCount += int64(count)
	return count, err
}
