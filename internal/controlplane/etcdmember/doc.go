// Package etcdmember runs a controller's embedded member of etcd. It verifies the data directory with the other controllers,
// rejoins them or imports a backup, mirrors all keys in memory, and commits transactions.
package etcdmember
