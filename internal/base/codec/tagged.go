package codec

import "bytes"

// taggedMarker starts a block of tagged fields. It is an overlong varint, which no integer encodes to.
const taggedMarker = "\x80\x00"

// Tag identifies a field within the tagged fields of one type. Tags start at 1, and are never reused.
type Tag uint32

// endTag ends a block.
const endTag Tag = 0

// TaggedFields codes the optional fields of a value: the marker, each present field after its tag, and endTag.
// A block without a field takes no bytes, so a new field changes no existing encoding, hash or digest.
type TaggedFields struct {
	codec *Codec
	// tag is the last one that was written or read.
	tag Tag
}

// BeginTagged starts the value's block. The next field after End must be a varint of the same value: an integer, a boolean,
// or a length. Fixed bytes or a nested value could themselves start with the marker.
func (c *Codec) BeginTagged() TaggedFields {
	fields := TaggedFields{codec: c}
	if c.decoding && bytes.HasPrefix(c.buffer, []byte(taggedMarker)) {
		c.buffer = c.buffer[len(taggedMarker):]
		if Uint(c, &fields.tag); fields.tag == endTag {
			c.Fail("block of tagged fields is empty")
		}
	}
	return fields
}

// CodeField calls codeValue if the field is present: when encoding if isSet, and when decoding if the input has tag.
// Calls must ascend by tag.
func (f *TaggedFields) CodeField(tag Tag, isSet bool, codeValue func()) {
	switch c := f.codec; {
	case c.decoding && f.tag == tag:
		codeValue()
		Uint(c, &f.tag)
	case !c.decoding && isSet:
		if f.tag == endTag {
			c.buffer = append(c.buffer, taggedMarker...)
		}
		f.tag = tag
		Uint(c, &tag)
		codeValue()
	}
}

// CodeUint codes an integer that is absent if it is 0.
func (f *TaggedFields) CodeUint(tag Tag, field *uint64) {
	f.CodeField(tag, *field != 0, func() { Uint(f.codec, field) })
}

// CodeFlag codes a boolean as the presence of tag.
func (f *TaggedFields) CodeFlag(tag Tag, field *bool) {
	f.CodeField(tag, *field, func() {
		if f.codec.decoding {
			*field = true
		}
	})
}

// End ends the block. Decoding fails at an unknown tag, because a member that ignored a field would diverge.
func (f *TaggedFields) End() {
	switch {
	case f.tag == endTag:
	case f.codec.decoding:
		f.codec.Fail("tag %d is unknown or out of order", f.tag)
	default:
		f.codec.buffer = append(f.codec.buffer, byte(endTag))
	}
}
