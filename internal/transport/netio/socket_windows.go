package netio

import "syscall"

type socketDescriptor = syscall.Handle

// hasNonBlockingSockets is false because package net uses overlapped I/O on Windows, where a direct call would block.
const hasNonBlockingSockets = false
