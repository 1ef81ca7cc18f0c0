package gateway

import (
	"cmp"
	"io"
	"net/http"
	"strconv"

	"github.com/picoleta/ostraka/client"
)

func (h *handler) createMultipartUpload(r *request) error {
	attributes, err := parseAttributes(r)
	if err != nil {
		return err
	}
	selected, err := parseUploadChecksum(r)
	if err != nil {
		return err
	}
	if attributes == nil {
		attributes = map[string]string{}
	}
	selected.storeIn(attributes)
	upload, err := r.allocation.CreateUpload(r.ctx, r.key, attributes)
	if err != nil {
		return err
	}
	if selected.name != "" {
		r.response.AddHeader(checksumPrefix+"algorithm", formatAlgorithm(selected.name))
		r.response.AddHeader(checksumTypeName, selected.checksumType)
	}
	document := r.newObjectDocument("InitiateMultipartUploadResult")
	document.addText("UploadId", upload.GetInfo().ID)
	r.sendDocument(http.StatusOK, document)
	return nil
}

func (r *request) newObjectDocument(root string) *document {
	document := newDocument(root, s3Namespace)
	document.addText("Bucket", r.bucket)
	document.addText("Key", r.key)
	return document
}

func parseUploadChecksum(r *request) (storedChecksum, error) {
	name, err := parseChecksumAlgorithm(r)
	checksumType := r.Header.Get("x-amz-checksum-type")
	if err != nil || (name == "" && checksumType == "") {
		return storedChecksum{}, err
	}
	return selectChecksumType(name, checksumType)
}

// selectChecksumType applies S3's default and its table of the types that each algorithm allows.
func selectChecksumType(name, checksumType string) (storedChecksum, error) {
	if name == crc64Name {
		checksumType = cmp.Or(checksumType, fullObjectChecksum)
	}
	switch checksumType = cmp.Or(checksumType, compositeChecksum); {
	case checksumType == compositeChecksum && name != "" && name != crc64Name:
	case checksumType == fullObjectChecksum && checksumAlgorithms[name].polynomial != 0:
	default:
		return storedChecksum{}, newBadRequest("InvalidRequest", "checksum type %q cannot be used with checksum algorithm %q",
			checksumType, formatAlgorithm(name))
	}
	return storedChecksum{name: name, checksumType: checksumType}, nil
}

func (r *request) openUpload() (*client.Upload, error) {
	return r.allocation.OpenUpload(r.ctx, r.key, r.getParameter("uploadId"))
}

func parsePartNumber(r *request) (int, error) {
	text := r.getParameter("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > client.MaxPartNumber {
		return 0, newBadRequest("InvalidArgument", "partNumber %q is not an integer between 1 and %d", text, client.MaxPartNumber)
	}
	return number, nil
}

func (h *handler) uploadPart(r *request) error {
	number, err := parsePartNumber(r)
	if err != nil {
		return err
	}
	body, err := openContent(r)
	if err != nil {
		return err
	}
	upload, err := r.openUpload()
	if err != nil {
		return err
	}
	source, options := io.Reader(body), body.makePutOptions()
	switch name := findStoredChecksum(upload.GetInfo().Attributes).name; {
	case name == "" || name == body.checksum.name:
	case body.checksum.name == "":
		source = attachChecksum(name, source, &options)
	default:
		return newBadRequest("InvalidRequest", "the part has %s, but the upload was created for %s", body.checksum.name, name)
	}
	part, err := upload.PutPart(r.ctx, number, source, options)
	if err != nil {
		return err
	}
	stored := findStoredChecksum(part.Attributes)
	r.addWriteHeaders(part.ETag, stored.name, stored.value)
	return nil
}

func (h *handler) abortMultipartUpload(r *request) error {
	upload, err := r.openUpload()
	if err == nil {
		err = upload.Abort(r.ctx)
	}
	if err == nil {
		r.response.WriteHeader(http.StatusNoContent, 0)
	}
	return err
}
