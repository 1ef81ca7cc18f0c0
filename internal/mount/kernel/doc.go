// Package kernel has what each FUSE file system here tells the kernel alike: attributes, error numbers and mount options.
package kernel
