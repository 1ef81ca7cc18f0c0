package gateway

import (
	"net/http"

	"github.com/picoleta/ostraka/client"
)

func (h *handler) putObject(r *request) error {
	body, err := openPayload(r)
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
	result, err := r.allocation.Put(r.Context(), r.key, body, options)
	if err != nil {
		return err
	}
	r.setWriteHeaders(result.ETag, body.checksum.name, body.checksum.expected)
	return nil
}

// makePutOptions returns the options that verify the payload before the commit, and store its checksum.
func (p *payload) makePutOptions() client.PutOptions {
	return client.PutOptions{Size: max(p.size, 0), ComputeMD5: true, BeforeCommit: func(content *client.Content) error {
		err := p.verify(content.MD5)
		if p.checksum.name != "" {
			content.Attributes[p.checksum.name] = p.checksum.expected
		}
		return err
	}}
}

func (r *request) setWriteHeaders(etag, checksumName, checksumValue string) {
	header := r.response.Header()
	header["ETag"] = []string{quoteETag(etag)}
	if checksumName != "" {
		header[checksumName] = []string{checksumValue}
	}
}

func (h *handler) deleteObject(r *request) error {
	condition, err := parseWriteCondition(r)
	if err != nil {
		return err
	}
	options := client.DeleteOptions{Condition: condition, IgnoreMissing: true}
	if _, err := r.allocation.Delete(r.Context(), r.key, options); err != nil {
		return err
	}
	r.response.WriteHeader(http.StatusNoContent)
	return nil
}

func quoteETag(etag string) string { return `"` + etag + `"` }
