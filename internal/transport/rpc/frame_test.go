package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

type rawPayload []byte

func (p rawPayload) Code(c *codec.Codec) { c.Array(p) }

func TestFrameLayoutIsStable(t *testing.T) {
	frame, err := appendFrame(nil, header{frameType: frameRequest, code: 5, callID: 0x0102}, rawPayload("abc"), wire.MaxVersion)
	require.NoError(t, err)
	require.Equal(t, []byte("\x03\x00\x00\x00\x01\x05\x02\x01\x00\x00\x00\x00\x00\x00abc"), frame)
}

func TestDeclaredLengthAloneAllocatesLittle(t *testing.T) {
	input := append(binary.LittleEndian.AppendUint32(nil, MaxPayloadSize), make([]byte, 100)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := (&frameReader{source: bytes.NewReader(input)}).readFrame()
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(MaxPayloadSize/16))
}

func FuzzReadFrame(f *testing.F) {
	request, _ := appendFrame(nil, header{frameType: frameRequest, code: 2, callID: 7}, rawPayload("payload"), wire.MaxVersion)
	h, message := encodeError(7, ErrOverloaded)
	twoFrames, _ := appendFrame(bytes.Clone(request), h, message, wire.MaxVersion)
	for _, seed := range [][]byte{request, twoFrames, request[:headerSize+1], bytes.Repeat([]byte{255}, headerSize)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		var encoded []byte
		for h, payload, err := reader.readFrame(); err == nil; h, payload, err = reader.readFrame() {
			require.Error(t, decodeError(h, payload))
			encoded, err = appendFrame(encoded, h, rawPayload(payload), wire.MaxVersion)
			require.NoError(t, err)
		}
		require.True(t, bytes.HasPrefix(input, encoded))
	})
}
