package main

import "golang.org/x/sys/unix"

const (
	renameExchange  = unix.RENAME_SWAP
	renameNoReplace = unix.RENAME_EXCL
)

func renameAt(sourceDirectory int, source string, targetDirectory int, target string, flag uint32) error {
	return unix.RenameatxNp(sourceDirectory, source, targetDirectory, target, flag)
}
