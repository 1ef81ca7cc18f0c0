package workingcopy

import "os"

// IsOpenForWriting is always false, because an ordinary process cannot take a lease here.
func IsOpenForWriting(*os.Root, string) bool { return false }
