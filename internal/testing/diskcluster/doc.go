// Package diskcluster runs real processes on emulated hard disks, and counts their seeks, syncs and bytes. It needs Linux and root.
package diskcluster
