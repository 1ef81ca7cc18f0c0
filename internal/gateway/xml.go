package gateway

import (
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	s3Namespace    = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
)

// document builds an XML response. encoding/xml is too slow for listings, and replaces control characters in keys irreversibly.
type document struct {
	root string
	data []byte
}

var documentPool = sync.Pool{New: func() any { return new(document) }}

func newDocument(root, attributes string) *document {
	d := documentPool.Get().(*document)
	d.root, d.data = root, append(d.data[:0], xmlDeclaration+"<"...)
	d.data = append(append(append(d.data, root...), attributes...), '>')
	return d
}

func (d *document) openElement(name string) {
	d.data = append(append(append(d.data, '<'), name...), '>')
}

func (d *document) closeElement(name string) {
	d.data = append(append(append(d.data, "</"...), name...), '>')
}

func (d *document) addText(name, text string) {
	d.openElement(name)
	d.data = appendEscapedText(d.data, text)
	d.closeElement(name)
}

func (d *document) addOptionalText(name, text string) {
	if text != "" {
		d.addText(name, text)
	}
}

func (d *document) addInteger(name string, value int64) {
	d.openElement(name)
	d.data = strconv.AppendInt(d.data, value, 10)
	d.closeElement(name)
}

func (d *document) addTime(name string, value time.Time) {
	d.openElement(name)
	d.data = appendTime(d.data, value)
	d.closeElement(name)
}

func (d *document) addETag(etag string) { d.data = appendETagElement(d.data, etag) }

// appendTime writes whole seconds, as S3 does, so that a listing agrees with Last-Modified.
func appendTime(output []byte, value time.Time) []byte {
	output = value.UTC().AppendFormat(output, time.RFC3339)
	return append(output[:len(output)-1], ".000Z"...)
}

// appendETagElement escapes nothing, because an ETag of the store has only hexadecimal digits and a hyphen.
func appendETagElement(output []byte, etag string) []byte {
	return append(append(append(output, "<ETag>&quot;"...), etag...), "&quot;</ETag>"...)
}

// sendDocument completes the response and releases d.
func (r *request) sendDocument(status int, d *document) {
	r.recordAnswer(nil)
	d.closeElement(d.root)
	// rclone cannot use a substituted key. After the references that S3 sends, which are not XML, it lists again with encoding-type=url.
	if d.root == "ListBucketResult" && strings.HasPrefix(r.Header.Get("user-agent"), "rclone/") {
		d.data = replaceSubstitutesWithReferences(d.data)
	}
	data := d.data
	if r.response.IsChunked() {
		data = data[len(xmlDeclaration):] // sendKeepAlive has sent it, with status 200
	} else {
		r.response.AddHeader("Content-Type", "application/xml")
		r.response.WriteHeader(status, int64(len(data)))
	}
	_, _ = r.response.Write(data) // the peer is gone, and the server closes the connection
	documentPool.Put(d)
}
