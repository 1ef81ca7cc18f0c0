// Package tree keeps the names of a mount: a Node for each inode of the kernel, with the Entry that was last read for it.
// It reads names from the allocation, confirms that a directory is still the one at its path, and makes the conditions for changes.
// It knows nothing of handles or unsaved changes, which belong to the Owner of a node.
package tree
