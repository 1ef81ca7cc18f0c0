// Package historyscale measures large renames, snapshots, diffs, watches and mirrors on real processes:
//
//	go test ./test/historyscale -run '^$' -bench . -benchtime 1x -timeout 30m
package historyscale
