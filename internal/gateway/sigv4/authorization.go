package sigv4

import (
	"errors"
	"fmt"
	"strings"
)

// Authorization is a parsed Authorization header.
type Authorization struct {
	AccessKey string
	// Scope has the form DATE/REGION/s3/aws4_request.
	Scope string
	// SignedHeaders is a list of lowercase names, separated by semicolons.
	SignedHeaders string
	Signature     string
}

// maxScopeLength bounds what a server caches for each key; AWS's longest scope has under 50 bytes.
const maxScopeLength = 128

// ParseAuthorization parses the value of an Authorization header.
func ParseAuthorization(header string) (Authorization, error) {
	var parsed Authorization
	components, found := strings.CutPrefix(header, Algorithm+" ")
	if !found {
		return parsed, errors.New("the Authorization header does not use " + Algorithm)
	}
	for component := range strings.SplitSeq(components, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(component), "="); name {
		case "Credential":
			parsed.AccessKey, parsed.Scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			parsed.SignedHeaders = value
		case "Signature":
			parsed.Signature = value
		default:
			return parsed, fmt.Errorf("the Authorization header has the unknown component %q", name)
		}
	}
	return parsed, parsed.Validate()
}

// Validate checks that no field is empty, and the form of Scope.
func (a *Authorization) Validate() error {
	if a.AccessKey == "" || a.SignedHeaders == "" || a.Signature == "" {
		return errors.New("a signature requires Credential, SignedHeaders and Signature")
	}
	scope := a.Scope
	if strings.IndexByte(scope, '/') != DateLength || strings.Count(scope, "/") != 3 || !strings.HasSuffix(scope, scopeSuffix) ||
		len(scope) > maxScopeLength {
		return fmt.Errorf("credential scope %q is not DATE/REGION%s", scope, scopeSuffix)
	}
	return nil
}

// AppendAuthorization signs request and appends the value of its Authorization header.
func (k *Key) AppendAuthorization(output []byte, accessKey string, request *Request) []byte {
	signature := k.SignRequest(request)
	output = append(append(output, Algorithm+" Credential="...), accessKey...)
	output = append(append(output, '/'), k.scope...)
	output = request.appendHeaderNames(append(output, ", SignedHeaders="...))
	return append(append(output, ", Signature="...), signature[:]...)
}
