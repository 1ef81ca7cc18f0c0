package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/picoleta/ostraka/client"
)

func BenchmarkListingOf100Files(b *testing.B) {
	entries := make([]client.Entry, 100)
	for index := range entries {
		entries[index].FileInfo = client.FileInfo{
			Path: fmt.Sprintf("film/shots/%04d/frame.exr", index), Size: 4096, ETag: fmt.Sprintf("%032x", index),
			ModTime: time.Unix(1.8e9+int64(index), 0),
		}
	}
	for _, isURLEncoded := range []bool{false, true} {
		b.Run(fmt.Sprint("isURLEncoded=", isURLEncoded), func(b *testing.B) {
			l, d := listing{isURLEncoded: isURLEncoded}, new(document)
			b.ReportAllocs()
			for b.Loop() {
				d.data = d.data[:0]
				l.addEntries(d, entries)
			}
		})
	}
}
