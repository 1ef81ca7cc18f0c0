package gateway

import (
	"net/http"
	"strconv"

	"github.com/picoleta/ostraka/client"
)

func (h *handler) listParts(r *request) error {
	pageSize, err := parseCount(r, "max-parts", client.MaxPageSize, client.MaxPageSize)
	if err != nil {
		return err
	}
	marker, err := parseCount(r, "part-number-marker", 0, client.MaxPartNumber)
	if err != nil {
		return err
	}
	upload, err := r.openUpload()
	if err != nil {
		return err
	}
	document := r.newObjectDocument("ListPartsResult")
	addUploadInfo(document, upload.GetInfo())
	document.addInteger("PartNumberMarker", int64(marker))
	document.addInteger("MaxParts", int64(pageSize))
	partCount, isTruncated := 0, false
	for part, err := range upload.ListParts(r.ctx, marker) {
		if err != nil {
			return err
		}
		if partCount == pageSize {
			isTruncated = pageSize > 0
			break
		}
		addPart(document, &part)
		partCount, marker = partCount+1, part.Number
	}
	document.addInteger("NextPartNumberMarker", int64(marker))
	document.addText("IsTruncated", strconv.FormatBool(isTruncated))
	r.sendDocument(http.StatusOK, document)
	return nil
}

func addPart(document *document, part *client.PartInfo) {
	document.openElement("Part")
	document.addInteger("PartNumber", int64(part.Number))
	document.addTime("LastModified", part.ModTime)
	document.addETag(part.ETag)
	document.addInteger("Size", part.Size)
	findStoredChecksum(part.Attributes).addValue(document)
	document.closeElement("Part")
}

func addUploadInfo(document *document, info client.UploadInfo) {
	document.addText("UploadId", info.ID)
	document.openElement("Initiator")
	document.addText("ID", info.Author)
	document.addText("DisplayName", info.Author)
	document.closeElement("Initiator")
	addOwner(document)
	document.addText("StorageClass", "STANDARD")
	findStoredChecksum(info.Attributes).addAlgorithmAndType(document)
}

func (h *handler) listMultipartUploads(r *request) error {
	l, err := parseListing(r, "max-uploads")
	if err != nil {
		return err
	}
	options := client.ListUploadsOptions{
		Prefix: l.options.Prefix, Delimiter: l.options.Delimiter, PageSize: l.options.PageSize,
		StartAfter: l.getKeyParameter(r, "key-marker"), StartAfterID: r.getParameter("upload-id-marker"),
	}
	page, err := r.allocation.ListUploads(r.ctx, options)
	if err != nil {
		return err
	}
	if options.PageSize == 0 {
		page = client.UploadPage{}
	}
	document := newDocument("ListMultipartUploadsResult", s3Namespace)
	document.addText("Bucket", r.bucket)
	l.addParameters(document, "MaxUploads", page.IsTruncated)
	document.addText("KeyMarker", l.encodeKey(options.StartAfter))
	document.addText("UploadIdMarker", options.StartAfterID)
	if page.IsTruncated {
		last := &page.Entries[len(page.Entries)-1]
		document.addText("NextKeyMarker", l.encodeKey(last.Path))
		document.addText("NextUploadIdMarker", last.ID)
	}
	l.addUploads(document, page.Entries)
	r.sendDocument(http.StatusOK, document)
	return nil
}

func (l *listing) addUploads(document *document, entries []client.UploadEntry) {
	for _, entry := range entries {
		if !entry.IsPrefix {
			document.openElement("Upload")
			document.addText("Key", l.encodeKey(entry.Path))
			document.addTime("Initiated", entry.CreatedAt)
			addUploadInfo(document, entry.UploadInfo)
			document.closeElement("Upload")
		}
	}
	for _, entry := range entries {
		if entry.IsPrefix {
			l.addCommonPrefix(document, entry.Path)
		}
	}
}
