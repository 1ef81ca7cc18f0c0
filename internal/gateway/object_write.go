package gateway

import (
	"net/http"

	"github.com/picoleta/ostraka/client"
)

func (h *handler) putObject(r *request) error {
	body, err := openContent(r)
	if err != nil {
		return err
	}
	options := body.makePutOptions()
	if options.Condition, err = parseWriteCondition(r); err != nil {
		return err
	}
	if options.Attributes, err = parseAttributes(r); err != nil {
		return err
	}
	var result client.WriteResult
	if r.isFromFFmpeg() {
		result, err = h.ffmpegPuts.putInOrder(r, body, options)
	} else {
		result, err = r.putPayload(body, options)
	}
	if err != nil {
		return err
	}
	r.addWriteHeaders(result.ETag, body.checksum.name, body.checksum.expected)
	return nil
}

// putPayload saves a small file a buffer and a copy, and the timer of a body that may be slow to arrive.
func (r *request) putPayload(body *payload, options client.PutOptions) (client.WriteResult, error) {
	if body.chunks == nil {
		if data, isTaken := r.TakeBufferedBody(); isTaken {
			body.recordData(data, true)
			return r.allocation.PutBytes(r.ctx, r.key, data, options)
		}
	}
	return r.allocation.Put(r.ctx, r.key, body, options)
}

// makePutOptions returns the options that verify the payload before the commit, and store its checksum.
func (p *payload) makePutOptions() client.PutOptions {
	return client.PutOptions{Size: max(p.size, 0), BeforeCommit: func(content *client.Content) error {
		err := p.verify(content.MD5)
		if p.checksum.name != "" {
			content.Attributes[p.checksum.name] = p.checksum.expected
		}
		return err
	}}
}

func (r *request) addWriteHeaders(etag, checksumName, checksumValue string) {
	r.addETagHeader(etag)
	if checksumName != "" {
		r.response.AddHeader(checksumName, checksumValue)
	}
}

func (r *request) addETagHeader(etag string) {
	r.response.AddHeaderBytes("ETag", append(append(append(make([]byte, 0, 64), '"'), etag...), '"'))
}

func (h *handler) deleteObject(r *request) error {
	condition, err := parseWriteCondition(r)
	if err != nil {
		return err
	}
	options := client.DeleteOptions{Condition: condition, IgnoreMissing: true}
	if _, err := r.allocation.Delete(r.ctx, r.key, options); err != nil {
		return err
	}
	r.response.WriteHeader(http.StatusNoContent, 0)
	return nil
}
