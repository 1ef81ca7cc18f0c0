package gateway

import (
	"cmp"
	"maps"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/client"
)

// objectCopy is a CopyObject request and its result.
type objectCopy struct {
	admission *admission
	source    copySource
	options   client.CopyOptions
	// checksumName is set if the request selects a checksum algorithm.
	checksumName string

	result   client.CopyResult
	checksum storedChecksum
}

func (h *handler) parseObjectCopy(r *request) (c *objectCopy, err error) {
	c = &objectCopy{admission: h.admission}
	if c.source, err = h.openCopySource(r); err != nil {
		return nil, err
	}
	if c.options.Target, err = parseWriteCondition(r); err != nil {
		return nil, err
	}
	if c.checksumName, err = parseChecksumAlgorithm(r); err != nil {
		return nil, err
	}
	switch directive := r.Header.Get("x-amz-metadata-directive"); {
	case directive == "REPLACE":
		c.options.ReplaceAttributes = true
		c.options.Attributes, err = parseAttributes(r)
	case directive != "" && directive != "COPY":
		err = newBadRequest("InvalidArgument", "x-amz-metadata-directive %q is neither COPY nor REPLACE", directive)
	case c.source.bucket == r.bucket && c.source.key == r.key && c.checksumName == "":
		err = newBadRequest("InvalidRequest", "a copy of an object onto itself requires x-amz-metadata-directive: REPLACE")
	}
	return c, err
}

func (h *handler) copyObject(r *request) error {
	c, err := h.parseObjectCopy(r)
	if err != nil {
		return err
	}
	if c.source.bucket == r.bucket && !c.options.ReplaceAttributes && c.checksumName == "" && !hasCopyCondition(r) {
		c.result, err = c.admission.runCopy(r, c.source.bucket, func() (client.CopyResult, error) {
			return r.allocation.Copy(r.ctx, c.source.key, r.key, c.options)
		})
	} else {
		err = c.copyAfterReading(r)
	}
	if err != nil {
		return err
	}
	document := newCopyDocument("CopyObjectResult", c.result.ETag, c.result.ModTime)
	c.checksum.addValueAndType(document)
	r.sendDocument(http.StatusOK, document)
	return nil
}

// copyAfterReading begins the write first, because a checksum of the source or a repetition may take long.
func (c *objectCopy) copyAfterReading(r *request) error {
	target, err := r.beginWrite(r.key)
	if err != nil {
		return err
	}
	return c.source.runOnVersion(r, 0, client.MaxFileSize, func(source *client.Allocation, file *client.File) error {
		return c.copyVersion(r, source, file, target)
	})
}

func (c *objectCopy) copyVersion(r *request, source *client.Allocation, file *client.File, target *client.Allocation) (err error) {
	info := file.GetInfo()
	c.checksum = findStoredChecksum(info.Attributes)
	previousName := c.checksum.name
	needsChecksum := c.checksumName != "" && (c.checksumName != previousName || c.checksum.checksumType != fullObjectChecksum)
	if needsChecksum || c.source.bucket != r.bucket {
		if err := checkStreamedSize(info.Size); err != nil {
			return err
		}
	}
	if needsChecksum {
		hash := checksumAlgorithms[c.checksumName].newHash()
		if _, err := file.WriteTo(hash); err != nil {
			return err
		}
		c.checksum = storedChecksum{c.checksumName, formatChecksum(hash), fullObjectChecksum}
	}
	attributes := map[string]string{}
	maps.Copy(attributes, info.Attributes)
	delete(attributes, previousName)
	if c.options.ReplaceAttributes {
		// No S3 client can repeat the others, such as extended attributes and the parts that belong to the ETag.
		maps.DeleteFunc(attributes, func(name, _ string) bool { return isHeaderAttribute(name) })
		maps.Copy(attributes, c.options.Attributes)
	}
	c.checksum.storeIn(attributes)
	options := client.CopyOptions{SourceVersion: info.Version, Target: c.options.Target, ReplaceAttributes: true, Attributes: attributes}
	c.result, err = c.admission.runCopy(r, c.source.bucket, func() (client.CopyResult, error) {
		return target.CopyFrom(r.ctx, source, c.source.key, r.key, options)
	})
	return err
}

func newCopyDocument(root, etag string, modificationTime time.Time) *document {
	document := newDocument(root, s3Namespace)
	document.addETag(etag)
	document.addTime("LastModified", modificationTime)
	return document
}

// partCopy is an UploadPartCopy request.
type partCopy struct {
	source   copySource
	upload   *client.Upload
	number   int
	selected byteRange
}

func (h *handler) uploadPartCopy(r *request) (err error) {
	var c partCopy
	if c.number, err = parsePartNumber(r); err != nil {
		return err
	}
	if c.selected, err = parseCopyRange(r.Header.Get(copySourceHeader + "-range")); err != nil {
		return err
	}
	if c.source, err = h.openCopySource(r); err != nil {
		return err
	}
	if c.upload, err = r.openUpload(); err != nil {
		return err
	}
	var part client.PartInfo
	length := cmp.Or(c.selected.length, client.MaxFileSize)
	err = c.source.runOnVersion(r, c.selected.offset, length, func(source *client.Allocation, file *client.File) (err error) {
		part, err = c.copyVersion(r, source, file)
		return err
	})
	if err != nil {
		return err
	}
	document := newCopyDocument("CopyPartResult", part.ETag, part.ModTime)
	findStoredChecksum(part.Attributes).addValue(document)
	r.sendDocument(http.StatusOK, document)
	return nil
}

func (c *partCopy) copyVersion(r *request, source *client.Allocation, file *client.File) (client.PartInfo, error) {
	info := file.GetInfo()
	offset, length := c.selected.offset, cmp.Or(c.selected.length, info.Size)
	if offset+length > info.Size {
		return client.PartInfo{}, newBadRequest("InvalidArgument", "x-amz-copy-source-range ends at byte %d, but the source has %d bytes",
			offset+length-1, info.Size)
	}
	checksumName := findStoredChecksum(c.upload.GetInfo().Attributes).name
	if checksumName != "" || c.source.bucket != r.bucket {
		if err := checkStreamedSize(length); err != nil {
			return client.PartInfo{}, err
		}
	}
	if checksumName == "" {
		options := client.CopyPartOptions{Source: client.Condition{IfVersion: info.Version}, Offset: offset, Length: length}
		return c.upload.CopyPart(r.ctx, c.number, source, c.source.key, options)
	}
	options := client.PutOptions{Size: length}
	body := attachChecksum(checksumName, file, &options)
	return c.upload.PutPart(r.ctx, c.number, body, options)
}
