// Package state has the controllers' records, in memory at one revision of etcd, and the transactions that change them.
package state
