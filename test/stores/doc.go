// Package stores tests nodes with damaged, old, empty or foreign disks, on real processes.
package stores
