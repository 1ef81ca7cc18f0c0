package gateway

import (
	"net/http"

	"github.com/picoleta/ostraka/client"
)

func (h *handler) putObject(r *request) (err error) {
	options := client.PutOptions{ComputeMD5: true}
	if options.Condition, err = parseWriteCondition(r); err != nil {
		return err
	}
	if options.Attributes, err = parseAttributes(r); err != nil {
		return err
	}
	body, err := openPayload(r)
	if err != nil {
		return err
	}
	options.Size = max(body.size, 0)
	options.BeforeCommit = func(content *client.Content) error {
		err := body.verify(content.MD5)
		if body.checksum.name != "" {
			content.Attributes[body.checksum.name] = body.checksum.expected
		}
		return err
	}
	result, err := r.allocation.Put(r.Context(), r.key, body, options)
	if err != nil {
		return err
	}
	header := r.response.Header()
	header["ETag"] = []string{quoteETag(result.ETag)}
	if body.checksum.name != "" {
		header[body.checksum.name] = []string{body.checksum.expected}
	}
	return nil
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
