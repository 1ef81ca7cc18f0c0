package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type taggedSample struct {
	count  uint64
	isSet  bool
	number uint64
}

func (s *taggedSample) Code(c *Codec) {
	fields := c.BeginTagged()
	fields.CodeUint(1, &s.count)
	fields.CodeFlag(3, &s.isSet)
	fields.End()
	Uint(c, &s.number)
}

func TestTaggedFieldsRoundTrip(t *testing.T) {
	for encoded, expected := range map[string]taggedSample{
		"\x00":                         {},
		"\x80\x01":                     {number: 128},
		"\x80\x00\x03\x00\x07":         {isSet: true, number: 7},
		"\x80\x00\x01\x05\x03\x00\x00": {count: 5, isSet: true},
	} {
		require.Equal(t, encoded, string(Encode(&expected)))
		var decoded taggedSample
		require.NoError(t, Decode([]byte(encoded), &decoded))
		require.Equal(t, expected, decoded)
	}
}

func TestTaggedFieldsRejectMalformedBlocks(t *testing.T) {
	for encoded, expected := range map[string]string{
		"\x80\x00\x00\x00":             "is empty",
		"\x80\x00\x02\x00\x00":         "tag 2 is unknown",
		"\x80\x00\x03\x01\x05\x00\x00": "tag 1 is unknown or out of order",
		"\x80\x00\x03\x03\x00\x00":     "tag 3 is unknown or out of order",
		"\x80\x00\x01\x05":             "truncated",
	} {
		require.ErrorContains(t, Decode([]byte(encoded), new(taggedSample)), expected)
	}
}
