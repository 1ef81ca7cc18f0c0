package gateway

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// completionAttribute identifies the requests that completed a file, so that their retries succeed although the upload is gone.
const completionAttribute = engine.CompletionAttribute

// completion is a CompleteMultipartUpload request.
type completion struct {
	XMLName xml.Name     `xml:"CompleteMultipartUpload"`
	Parts   []listedPart `xml:"Part"`
	Others  []xmlElement `xml:",any"`

	condition client.Condition
	// checksum is that of the whole file, not of the request's body.
	checksum checksum
}

type listedPart struct {
	PartNumber int
	ETag       string
	Checksums  []xmlElement `xml:",any"`
}

func (r *request) isCompletion() bool {
	return r.Method == http.MethodPost && r.hasParameter("uploadId")
}

func parseCompletion(r *request) (c *completion, err error) {
	c = new(completion)
	if c.condition, err = parseWriteCondition(r); err != nil {
		return nil, err
	}
	body, err := openPayload(r)
	if err != nil {
		return nil, err
	}
	c.checksum, body.checksum = body.checksum, checksum{}
	if err := body.decodeDocument(c, client.MaxPartNumber); err != nil {
		return nil, err
	}
	if len(c.Parts) == 0 || len(c.Parts) > client.MaxPartNumber {
		return nil, newBadRequest("MalformedXML", "the request lists %d parts, expected 1 to %d", len(c.Parts), client.MaxPartNumber)
	}
	for index := range c.Parts {
		part := &c.Parts[index]
		part.ETag = strings.Trim(strings.TrimSpace(part.ETag), `"`)
		if index > 0 && part.PartNumber <= c.Parts[index-1].PartNumber {
			return nil, client.ErrInvalidPartOrder
		}
	}
	return c, refuseElements(c.Others)
}

func (h *handler) completeMultipartUpload(r *request) error {
	c, err := parseCompletion(r)
	if err != nil {
		return err
	}
	attributes := map[string]string{completionAttribute: c.computeDigest(r.getParameter("uploadId"))}
	var etag string
	err = r.runWithKeepAlive(func() (err error) {
		etag, err = c.commitFile(r, attributes)
		return err
	})
	// A condition is evaluated before the upload is looked up, so a retry that races the first request can fail either way.
	if errors.Is(err, client.ErrUploadNotFound) || errors.Is(err, client.ErrConditionFailed) {
		var info client.FileInfo
		info, err = confirmEarlierCompletion(attributes[completionAttribute], err,
			func() (client.FileInfo, error) { return r.allocation.Stat(r.ctx, r.key) },
			func(version uint64) error {
				return (*engine.Handle)(r.allocation).BeginCall().ConfirmFile(r.ctx, r.key, version)
			})
		etag, attributes = info.ETag, info.Attributes
	}
	if err == nil {
		r.sendCompletionResult(etag, attributes)
	}
	return err
}

func (r *request) sendCompletionResult(etag string, attributes map[string]string) {
	document := r.newObjectDocument("CompleteMultipartUploadResult")
	document.addText("Location", r.formatLocation())
	document.addETag(etag)
	findStoredChecksum(attributes).addValueAndType(document)
	r.sendDocument(http.StatusOK, document)
}

// confirmEarlierCompletion returns the confirmed file if it lists digest. Otherwise commitError stands, unless an earlier file listed it.
func confirmEarlierCompletion(
	digest string, commitError error, statFile func() (client.FileInfo, error), confirmFile func(version uint64) error,
) (client.FileInfo, error) {
	for lastError := commitError; ; {
		info, err := statFile()
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return client.FileInfo{}, err
		}
		if err != nil || !slices.Contains(strings.Fields(info.Attributes[completionAttribute]), digest) {
			return client.FileInfo{}, lastError
		}
		// The first request may have ended before enough members held the file. The file of an equal completion lists digest too.
		if lastError = confirmFile(info.Version); !errors.Is(lastError, engine.ErrFileReplaced) {
			return info, lastError
		}
	}
}

func (r *request) formatLocation() string {
	scheme := "http://"
	if r.IsTLS {
		scheme = "https://"
	}
	return string(sigv4.AppendEscapedPath([]byte(scheme+r.Host), r.Path))
}

func (c *completion) computeDigest(uploadID string) string {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %q", uploadID, c.checksum.expected)
	for _, part := range c.Parts {
		fmt.Fprintf(digest, "%d %q", part.PartNumber, part.ETag)
	}
	return hex.EncodeToString(digest.Sum(nil)[:12])
}

// commitFile adds to attributes, and returns the ETag. Its checks of the parts
// stay valid until the commit, which fails if a part's ETag has changed.
func (c *completion) commitFile(r *request, attributes map[string]string) (string, error) {
	upload, err := r.openUpload()
	if err != nil {
		return "", err
	}
	parts, err := c.loadParts(r, upload)
	if err != nil {
		return "", err
	}
	if err := checkObjectSize(r, parts); err != nil {
		return "", err
	}
	combined, err := c.computeChecksum(r, findStoredChecksum(upload.GetInfo().Attributes), parts)
	if err != nil {
		return "", err
	}
	combined.storeIn(attributes)
	if sizes := formatPartSizes(parts); sizes != "" {
		attributes[partSizesAttribute] = sizes
	}
	result, err := upload.Complete(r.ctx, parts, client.CompleteOptions{Condition: c.condition, Attributes: attributes})
	return result.ETag, err
}

// loadParts returns the stored form of each listed part.
func (c *completion) loadParts(r *request, upload *client.Upload) ([]client.PartInfo, error) {
	parts := make([]client.PartInfo, 0, len(c.Parts))
	for part, err := range upload.ListParts(r.ctx, 0) {
		if err != nil {
			return nil, err
		}
		if listed := &c.Parts[len(parts)]; listed.PartNumber == part.Number {
			if err := listed.checkAgainst(&part); err != nil {
				return nil, err
			}
			parts = append(parts, part)
			if len(parts) == len(c.Parts) {
				return parts, nil
			}
		}
	}
	return nil, newBadRequest("InvalidPart", "part %d was not uploaded", c.Parts[len(parts)].PartNumber)
}

func (p *listedPart) checkAgainst(stored *client.PartInfo) error {
	if p.ETag != stored.ETag {
		return newBadRequest("InvalidPart", "part %d has ETag %q, not %.80q", p.PartNumber, stored.ETag, p.ETag)
	}
	for index, element := range p.Checksums {
		algorithm, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
		if !isChecksum {
			return refuseElements(p.Checksums[index:])
		}
		if actual := stored.Attributes[checksumPrefix+strings.ToLower(algorithm)]; element.Text != "" && element.Text != actual {
			return newBadRequest("InvalidPart", "part %d has %.80s checksum %q, not %.100q", p.PartNumber, algorithm, actual, element.Text)
		}
	}
	return nil
}

func checkObjectSize(r *request, parts []client.PartInfo) error {
	var size int64
	for index := range parts {
		size += parts[index].Size
	}
	if expected := r.Header.Get("x-amz-mp-object-size"); expected != "" && expected != strconv.FormatInt(size, 10) {
		return newBadRequest("InvalidRequest", "x-amz-mp-object-size is %q, but the parts have %d bytes", expected, size)
	}
	return nil
}

// computeChecksum returns the file's checksum, verified against the request's. selected is the choice made at the upload's creation.
func (c *completion) computeChecksum(r *request, selected storedChecksum, parts []client.PartInfo) (_ storedChecksum, err error) {
	checksumType := r.Header.Get("x-amz-checksum-type")
	switch {
	case selected.name == "" && c.checksum.name == "":
		return storedChecksum{}, nil
	case selected.name == "":
		if selected, err = selectChecksumType(c.checksum.name, checksumType); err != nil {
			return storedChecksum{}, err
		}
	case c.checksum.name != "" && c.checksum.name != selected.name:
		return storedChecksum{}, newBadRequest("InvalidRequest", "the request has %s, but the upload was created for %s",
			c.checksum.name, selected.name)
	case checksumType != "" && checksumType != selected.checksumType:
		return storedChecksum{}, newBadRequest("BadDigest", "x-amz-checksum-type is %q, but the upload was created for %s",
			checksumType, selected.checksumType)
	}
	if selected.value, err = combineChecksums(selected.name, selected.checksumType, parts); err != nil {
		return storedChecksum{}, err
	}
	// Clients send a composite checksum with or without the part count.
	if digest, _, _ := strings.Cut(selected.value, "-"); c.checksum.name != "" && c.checksum.expected != selected.value &&
		c.checksum.expected != digest {
		return storedChecksum{}, newBadRequest("BadDigest", "%s is %q, but the parts give %q", selected.name, c.checksum.expected, selected.value)
	}
	return selected, nil
}
