package gateway

import (
	"encoding/base64"
	"net/http"
	"strconv"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// listing holds the parameters that both versions of ListObjects and ListMultipartUploads share.
type listing struct {
	options       client.ListOptions
	isURLEncoded  bool
	includesOwner bool
}

func parseListing(r *request, pageSizeName string) (l *listing, err error) {
	l = new(listing)
	if l.options.PageSize, err = parseCount(r, pageSizeName, client.MaxPageSize, client.MaxPageSize); err != nil {
		return nil, err
	}
	encoding := r.getParameter("encoding-type")
	l.isURLEncoded = encoding == "url"
	if encoding != "" && !l.isURLEncoded {
		return nil, newBadRequest("InvalidArgument", `encoding-type %q is not "url"`, encoding)
	}
	l.options.Prefix, l.options.Delimiter = l.getKeyParameter(r, "prefix"), l.getKeyParameter(r, "delimiter")
	return l, nil
}

// getKeyParameter returns a parameter that is a key or a part of one, as it is stored.
func (l *listing) getKeyParameter(r *request, name string) string {
	if l.isURLEncoded {
		return r.getParameter(name)
	}
	return restoreSubstitutedBytes(r.getParameter(name))
}

func formatContinuationToken(position string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(position))
}

func parseContinuationToken(token string) (string, error) {
	position, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return "", newBadRequest("InvalidArgument", "continuation-token %q was not issued by a listing", token)
	}
	return string(position), nil
}

func (h *handler) listObjects(r *request) error {
	l, err := parseListing(r, "max-keys")
	if err != nil {
		return err
	}
	l.includesOwner, l.options.StartAfter = true, l.getKeyParameter(r, "marker")
	page, err := h.fetchPage(r, l.options)
	if err != nil {
		return err
	}
	document := l.beginDocument(r.bucket, &page)
	document.addText("Marker", l.encodeKey(l.options.StartAfter))
	document.addOptionalText("NextMarker", l.encodeKey(page.Next))
	l.addEntries(document, page.Entries)
	r.sendDocument(http.StatusOK, document)
	return nil
}

func (h *handler) listObjectsV2(r *request) error {
	if version := r.getParameter("list-type"); version != "2" {
		return newNotImplemented("list-type %q", version)
	}
	l, err := parseListing(r, "max-keys")
	if err != nil {
		return err
	}
	startAfter := l.getKeyParameter(r, "start-after")
	l.includesOwner, l.options.StartAfter = r.getParameter("fetch-owner") == "true", startAfter
	token, hasToken := r.findParameter("continuation-token")
	if token != "" {
		if l.options.StartAfter, err = parseContinuationToken(token); err != nil {
			return err
		}
	}
	page, err := h.fetchPage(r, l.options)
	if err != nil {
		return err
	}
	document := l.beginDocument(r.bucket, &page)
	document.addInteger("KeyCount", int64(len(page.Entries)))
	document.addOptionalText("StartAfter", l.encodeKey(startAfter))
	if hasToken {
		document.addText("ContinuationToken", token)
	}
	document.addOptionalText("NextContinuationToken", formatContinuationToken(page.Next))
	l.addEntries(document, page.Entries)
	r.sendDocument(http.StatusOK, document)
	return nil
}

func (h *handler) fetchPage(r *request, options client.ListOptions) (client.Page, error) {
	if options.PageSize == 0 {
		return client.Page{}, h.headBucket(r)
	}
	options.WithoutVersion = true
	return r.allocation.ListPage(r.ctx, options)
}

func (l *listing) beginDocument(bucket string, page *client.Page) *document {
	document := newDocument("ListBucketResult", s3Namespace)
	document.addText("Name", bucket)
	l.addParameters(document, "MaxKeys", page.Next != "")
	return document
}

func (l *listing) addParameters(document *document, pageSizeName string, isTruncated bool) {
	document.addText("Prefix", l.encodeKey(l.options.Prefix))
	document.addOptionalText("Delimiter", l.encodeKey(l.options.Delimiter))
	document.addInteger(pageSizeName, int64(l.options.PageSize))
	document.addText("IsTruncated", strconv.FormatBool(isTruncated))
	if l.isURLEncoded {
		document.addText("EncodingType", "url")
	}
}

func (l *listing) addEntries(document *document, entries []client.Entry) {
	for index := range entries {
		if entry := &entries[index]; !entry.IsPrefix {
			document.data = l.appendContentsStart(document.data, &entry.FileInfo)
			if l.includesOwner {
				addOwner(document)
			}
			document.closeElement("Contents")
		}
	}
	for index := range entries {
		if entry := &entries[index]; entry.IsPrefix {
			l.addCommonPrefix(document, entry.Path)
		}
	}
}

// appendContentsStart joins adjacent tags into constants, because it writes nearly all of a listing.
func (l *listing) appendContentsStart(data []byte, file *client.FileInfo) []byte {
	data = append(data, "<Contents><Key>"...)
	if l.isURLEncoded {
		data = sigv4.AppendEscapedPath(data, file.Path)
	} else {
		data = appendEscapedText(data, file.Path)
	}
	data = appendTime(append(data, "</Key><LastModified>"...), file.ModTime)
	data = appendETagElement(append(data, "</LastModified>"...), file.ETag)
	data = strconv.AppendInt(append(data, "<Size>"...), file.Size, 10)
	return append(data, "</Size><StorageClass>STANDARD</StorageClass>"...)
}

func (l *listing) addCommonPrefix(document *document, prefix string) {
	document.openElement("CommonPrefixes")
	document.addText("Prefix", l.encodeKey(prefix))
	document.closeElement("CommonPrefixes")
}

func (l *listing) encodeKey(key string) string {
	if !l.isURLEncoded {
		return key
	}
	return string(sigv4.AppendEscapedPath(make([]byte, 0, 256), key))
}

// addOwner names the cluster, because files and allocations have no individual owner.
func addOwner(document *document) {
	document.openElement("Owner")
	document.addText("ID", "ostraka")
	document.addText("DisplayName", "ostraka")
	document.closeElement("Owner")
}
