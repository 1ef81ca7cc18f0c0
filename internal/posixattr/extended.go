package posixattr

import (
	"encoding/base64"
	"slices"
	"strings"
)

const (
	// extendedKeyPrefix is not that of S3 user metadata, whose names lose their case and are limited to 2 KiB with their values.
	extendedKeyPrefix = "xattr-"
	userNamespace     = "user."
)

// GetExtendedKey returns the attribute that holds the extended attribute name. Only the user namespace is stored.
func GetExtendedKey(name string) (key string, isStored bool) {
	return extendedKeyPrefix + name, strings.HasPrefix(name, userNamespace) && !strings.Contains(name, "\x00")
}

// FormatExtendedValue returns the stored form of value, which may be binary.
func FormatExtendedValue(value []byte) string { return base64.StdEncoding.EncodeToString(value) }

// GetExtendedValue returns the value of the extended attribute name. A malformed one counts as absent.
func GetExtendedValue(attributes map[string]string, name string) (value []byte, isFound bool) {
	key, isStored := GetExtendedKey(name)
	text, isFound := attributes[key]
	value, err := base64.StdEncoding.DecodeString(text)
	return value, isStored && isFound && err == nil
}

// ListExtendedNames returns the names of the extended attributes, in order.
func ListExtendedNames(attributes map[string]string) (names []string) {
	for key := range attributes {
		if name, isExtended := strings.CutPrefix(key, extendedKeyPrefix); isExtended {
			if _, isFound := GetExtendedValue(attributes, name); isFound {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// IsPOSIXKey reports whether the attribute key holds something that a program sees through the file system.
func IsPOSIXKey(key string) bool {
	return key == ModeKey || key == ModTimeKey || strings.HasPrefix(key, extendedKeyPrefix)
}
