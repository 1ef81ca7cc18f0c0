// Package coldreads measures stats and saves beside opens that wait for the disk, on real processes:
//
//	go test ./test/coldreads -run '^$' -bench . -benchtime 1x
//
// It builds the binary with an overlay that puts an emulated disk beneath the storage code. No other build has that file.
package coldreads
