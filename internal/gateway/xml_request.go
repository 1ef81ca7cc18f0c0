package gateway

import (
	"bytes"
	"encoding/xml"
)

const (
	// maxDocumentSize allows for 1,000 keys of the greatest length in which every character is escaped.
	maxDocumentSize = 8 << 20
	// maxTagsPerItem allows for a part with every checksum.
	maxTagsPerItem = 32
)

// xmlElement is an element that a document's type does not name.
type xmlElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// decodeDocument reads and verifies a body that lists at most maxItemCount items. The caller checks their exact count.
func (p *payload) decodeDocument(value any, maxItemCount int) error {
	data, err := p.readAll(maxDocumentSize)
	if err != nil {
		return err
	}
	// A decoded element takes many times the memory of its text, so the size limit alone is too weak.
	if tagCount := bytes.Count(data, []byte("<")); tagCount > maxTagsPerItem*maxItemCount {
		return newBadRequest("MalformedXML", "the body has %d tags, too many for a list of at most %d items", tagCount, maxItemCount)
	}
	if err := xml.Unmarshal(data, value); err != nil {
		return newBadRequest("MalformedXML", "parse the body: %.200s", err)
	}
	return nil
}

func refuseElements(elements []xmlElement) error {
	if len(elements) > 0 {
		return newNotImplemented("element %.80q", elements[0].XMLName.Local)
	}
	return nil
}
