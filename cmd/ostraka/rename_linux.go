package main

import "golang.org/x/sys/unix"

const (
	renameExchange  = unix.RENAME_EXCHANGE
	renameNoReplace = unix.RENAME_NOREPLACE
)

func renameAt(sourceDirectory int, source string, targetDirectory int, target string, flag uint32) error {
	return unix.Renameat2(sourceDirectory, source, targetDirectory, target, uint(flag))
}
