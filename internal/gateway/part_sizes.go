package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
)

const (
	// partSizesAttribute lists the sizes of a multipart file's parts as runs, such as "8388608x12,100x1".
	// A file without it has one part.
	partSizesAttribute = "s3-part-sizes"
	// maxPartSizesLength keeps irregular sizes from enlarging the metadata that every read of the file returns.
	maxPartSizesLength = 1024
)

// formatPartSizes returns "" if the text would be too long. It omits an empty last part, which no range can describe.
func formatPartSizes(parts []client.PartInfo) string {
	var runs []string
	for len(parts) > 0 && parts[0].Size > 0 {
		count := slices.IndexFunc(parts, func(part client.PartInfo) bool { return part.Size != parts[0].Size })
		if count < 0 {
			count = len(parts)
		}
		runs, parts = append(runs, fmt.Sprintf("%dx%d", parts[0].Size, count)), parts[count:]
	}
	if text := strings.Join(runs, ","); len(text) <= maxPartSizesLength {
		return text
	}
	return ""
}

// locatePart returns the range of a part, which is empty if the file has no such part.
// partCount is 0 unless text describes a file of fileSize bytes: a Go client can store any attribute.
func locatePart(text string, fileSize int64, number int) (part byteRange, partCount int) {
	var offset int64
	for run := range strings.SplitSeq(text, ",") {
		sizeText, countText, _ := strings.Cut(run, "x")
		size, sizeError := strconv.ParseInt(sizeText, 10, 64)
		count, countError := strconv.Atoi(countText)
		if sizeError != nil || countError != nil || size < 1 || count < 1 || int64(count) > (fileSize-offset)/size {
			return byteRange{}, 0
		}
		if index := number - 1 - partCount; index >= 0 && index < count {
			part = byteRange{offset + int64(index)*size, size, true}
		}
		offset, partCount = offset+int64(count)*size, partCount+count
	}
	if offset != fileSize {
		return byteRange{}, 0
	}
	return part, partCount
}

// selectPart applies the partNumber parameter of a read.
func selectPart(r *request, info *client.FileInfo) (byteRange, error) {
	number, err := parsePartNumber(r)
	if err != nil {
		return byteRange{}, err
	}
	if getByteRangeHeader(r) != "" {
		return byteRange{}, newBadRequest("InvalidRequest", "a request cannot have both Range and partNumber")
	}
	part, partCount := locatePart(info.Attributes[partSizesAttribute], info.Size, number)
	switch {
	case number > max(partCount, 1):
		return byteRange{}, newError(http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "partNumber is %d, but the object has %d",
			number, max(partCount, 1))
	case partCount == 0:
		return byteRange{length: info.Size, isPartial: info.Size > 0}, nil
	}
	r.response.AddHeader("x-amz-mp-parts-count", strconv.Itoa(partCount))
	return part, nil
}
