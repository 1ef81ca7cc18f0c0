package wireformat

import (
	"bytes"
	"testing"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The messages of one save and one open of a 4 KiB file.
var (
	fragment    = bytes.Repeat([]byte{1}, 699)
	batch       = bytes.Repeat([]byte{2}, 200)
	answer      = bytes.Repeat([]byte{3}, 120)
	hash        = history.Hash(bytes.Repeat([]byte{4}, 32))
	ballot      = cluster.Ballot{Epoch: 3, Counter: 41, Coordinator: 0x8877665544332211}
	protoBallot = &Ballot{Epoch: 3, Counter: 41, Coordinator: 0x8877665544332211}
)

type protoMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	// UnmarshalVTUnsafe aliases its input, as codec.Decode does.
	UnmarshalVTUnsafe([]byte) error
}

// decoded keeps each result on the heap, as in the product.
var decoded any

func runBenchmarks(b *testing.B, name string, encode func(buffer []byte) []byte, decode func(encoded []byte) error) {
	buffer := make([]byte, 4096)
	encoded := bytes.Clone(encode(buffer))
	b.Run(name+"/encode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			encode(buffer)
		}
		b.ReportMetric(float64(len(encoded)), "wire-bytes")
	})
	b.Run(name+"/decode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := decode(encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func compareFormats(b *testing.B, value codec.Value, newValue func() codec.Value, message protoMessage, newMessage func() protoMessage) {
	runBenchmarks(b, "codec", func(buffer []byte) []byte { return codec.Append(buffer[:0], value) }, func(encoded []byte) error {
		result := newValue()
		decoded = result
		return codec.Decode(encoded, result)
	})
	runBenchmarks(b, "vtprotobuf", func(buffer []byte) []byte {
		buffer = buffer[:message.SizeVT()]
		if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
			b.Fatal(err)
		}
		return buffer
	}, func(encoded []byte) error {
		result := newMessage()
		decoded = result
		return result.UnmarshalVTUnsafe(encoded)
	})
}

func BenchmarkAccept(b *testing.B) {
	compareFormats(b, &protocol.Accept{
		Allocation: cluster.AllocationID{Group: 700, CreationEpoch: 2, Serial: 54321},
		Ballot:     ballot,
		Decided:    history.Head{Version: 100000, Hash: hash},
		Certified:  99990,
		Batches:    []protocol.BatchPayload{{Encoded: batch, Fragments: [][]byte{fragment}}},
	}, func() codec.Value { return new(protocol.Accept) }, &Accept{
		Allocation: &AllocationID{Group: 700, CreationEpoch: 2, Serial: 54321},
		Ballot:     protoBallot,
		Decided:    &Head{Version: 100000, Hash: hash[:]},
		Certified:  99990,
		Batches:    []*BatchPayload{{Encoded: batch, Fragments: [][]byte{fragment}}},
	}, func() protoMessage { return new(Accept) })
}

func BenchmarkReadReply(b *testing.B) {
	compareFormats(b,
		&protocol.ReadReply{Promised: ballot, Committed: 100000, Answer: answer, Fragment: fragment},
		func() codec.Value { return new(protocol.ReadReply) },
		&ReadReply{Promised: protoBallot, Committed: 100000, Answer: answer, Fragment: fragment},
		func() protoMessage { return new(ReadReply) })
}
