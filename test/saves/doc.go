// Package saves tests quorums, conflicts and rollback, on real processes.
package saves
