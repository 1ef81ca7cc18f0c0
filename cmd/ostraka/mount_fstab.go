package main

import (
	"path/filepath"
	"slices"
	"strings"
)

// ignoredMountOptions are for mount(8) itself, or name what a mount never has: devices, setuid bits and access times.
var ignoredMountOptions = []string{
	"", "defaults", "rw", "auto", "noauto", "nofail", "_netdev", "dev", "nodev", "suid", "nosuid", "exec", "noatime", "relatime",
}

// translateMountHelperCall turns "SOURCE /DIRECTORY -o OPTIONS", with which mount(8) runs the program for the
// type fuse.ostraka, into the arguments of the mount command. It returns any other arguments unchanged.
func translateMountHelperCall(arguments []string) []string {
	if len(arguments) != 4 || !filepath.IsAbs(arguments[1]) || arguments[2] != "-o" {
		return arguments
	}
	translated, operands := []string{"mount", "--detach"}, arguments[:2]
	for option := range strings.SplitSeq(arguments[3], ",") {
		switch name, _, _ := strings.Cut(option, "="); {
		case slices.Contains(ignoredMountOptions, name) || strings.HasPrefix(name, "x-"):
		case option == "ro":
			translated = append(translated, "--read-only")
		case option == "all":
			translated, operands = append(translated, "--all"), arguments[1:2]
		default:
			translated = append(translated, "--"+strings.ReplaceAll(name, "_", "-")+option[len(name):])
		}
	}
	return slices.Concat(translated, []string{"--"}, operands)
}
