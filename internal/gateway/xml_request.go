package gateway

import "encoding/xml"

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
	if tagCount := countTagsAndAttributes(data); tagCount > maxTagsPerItem*maxItemCount {
		return newBadRequest("MalformedXML", "the body has %d tags and attributes, too many for %d items", tagCount, maxItemCount)
	}
	if err := xml.Unmarshal(data, value); err != nil {
		return newBadRequest("MalformedXML", "parse the body: %.200s", err)
	}
	return nil
}

// countTagsAndAttributes returns an upper bound, without decoding data.
func countTagsAndAttributes(data []byte) (count int) {
	isInTag, quote := false, byte(0)
	for _, character := range data {
		switch {
		case character == '<':
			isInTag, quote = true, 0
			count++
		case !isInTag:
		case quote != 0:
			if character == quote {
				quote = 0
			}
		case character == '"' || character == '\'':
			quote = character
			count++
		case character == '>':
			isInTag = false
		}
	}
	return count
}

func refuseElements(elements []xmlElement) error {
	if len(elements) > 0 {
		return newNotImplemented("element %.80q", elements[0].XMLName.Local)
	}
	return nil
}
