package security

// DescribeKeyID omits text that is no key ID, because it may be a secret that was pasted in place of one.
func DescribeKeyID(id string) string {
	if !IsAccessKeyID(id) {
		return "[malformed ID]"
	}
	return id
}
