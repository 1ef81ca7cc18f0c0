package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

type record struct {
	Small    uint8
	Large    uint64
	Signed   int32
	Random   uint64
	Flag     bool
	Hash     [2]byte
	Data     []byte
	Name     string
	Chunks   [][]byte
	Children []entry
	Parent   *entry
}

type entry struct{ Value int64 }

func (e *entry) Code(c *Codec) { Int(c, &e.Value) }

func (r *record) Code(c *Codec) {
	Uint(c, &r.Small)
	Uint(c, &r.Large)
	Int(c, &r.Signed)
	c.Fixed64(&r.Random)
	c.Bool(&r.Flag)
	c.Array(r.Hash[:])
	c.Bytes(&r.Data)
	c.String(&r.Name)
	c.ByteSlices(&r.Chunks)
	Slice(c, &r.Children, (*entry).Code)
	Optional(c, &r.Parent, (*entry).Code)
}

func newRecord() *record {
	return &record{
		Small: 7, Large: 300, Signed: -2, Random: 0x0102, Flag: true, Hash: [2]byte{8, 9}, Data: []byte("ab"), Name: "c",
		Chunks: [][]byte{nil, []byte("d")}, Children: []entry{{1}, {-1}}, Parent: &entry{2},
	}
}

// valueFunc adapts a function to Value.
type valueFunc func(*Codec)

func (f valueFunc) Code(c *Codec) { f(c) }

func TestLayoutIsStable(t *testing.T) {
	expected := "\x07" + "\xac\x02" + "\x03" + "\x02\x01\x00\x00\x00\x00\x00\x00" + "\x01" + "\x08\x09" +
		"\x02ab" + "\x01c" + "\x02\x00\x01d" + "\x02\x02\x01" + "\x01\x04"
	require.Equal(t, []byte("prefix"+expected), Append([]byte("prefix"), newRecord()))
}

func TestValuesRoundTrip(t *testing.T) {
	extremes := &record{
		Small: math.MaxUint8, Large: math.MaxUint64, Signed: math.MinInt32, Random: math.MaxUint64, Name: "\xff\x00",
		Data: bytes.Repeat([]byte{1}, 1<<16), Children: append(make([]entry, 100), entry{math.MinInt64}, entry{math.MaxInt64}),
	}
	for _, expected := range []*record{{}, newRecord(), extremes} {
		var actual record
		require.NoError(t, Decode(Encode(expected), &actual))
		require.Equal(t, expected, &actual)
	}
}

func TestTruncatedOrExtendedInputIsMalformed(t *testing.T) {
	encoded := Encode(newRecord())
	for length := range encoded {
		require.ErrorIs(t, Decode(encoded[:length], &record{}), ErrMalformed)
	}
	require.ErrorContains(t, Decode(append(encoded, 0), &record{}), "1 trailing bytes")
	require.NoError(t, Decode(encoded, &record{}), "an earlier error must not persist")
}

func TestOutOfRangeInputIsMalformed(t *testing.T) {
	maximum := binary.AppendUvarint(nil, math.MaxUint64)
	for name, test := range map[string]struct {
		input []byte
		code  valueFunc
	}{
		"unsigned overflow": {binary.AppendUvarint(nil, 256), func(c *Codec) { Uint(c, new(uint8)) }},
		"signed overflow":   {binary.AppendVarint(nil, math.MinInt32-1), func(c *Codec) { Int(c, new(int32)) }},
		"overlong varint":   {bytes.Repeat([]byte{0xff}, 11), func(c *Codec) { Uint(c, new(uint64)) }},
		"boolean":           {[]byte{2}, func(c *Codec) { c.Bool(new(bool)) }},
		"length":            {maximum, func(c *Codec) { c.Bytes(new([]byte)) }},
		"count":             {maximum, func(c *Codec) { c.ByteSlices(new([][]byte)) }},
	} {
		require.ErrorIs(t, Decode(test.input, test.code), ErrMalformed, name)
	}
}

func TestAppendToDecodedBytesLeavesTheInputIntact(t *testing.T) {
	encoded := Encode(newRecord())
	var decoded record
	require.NoError(t, Decode(encoded, &decoded))
	_ = append(decoded.Data, 0xff)
	require.Equal(t, Encode(newRecord()), encoded)
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(newRecord()))
	f.Add(Encode(&record{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second record
		if err := Decode(input, &first); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.NoError(t, Decode(Encode(&first), &second))
		require.Equal(t, first, second)
	})
}
