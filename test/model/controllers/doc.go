// Package controllers simulates the controllers' recovery and membership. It runs the packages state, recovery and
// membership, and the nodes' api.RecordKeeper, unchanged. It models etcd, the requests, the disks and the replicas.
// docs/simulation.md has the faults and the rules.
package controllers
