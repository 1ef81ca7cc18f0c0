package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

type resourceKind int

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
	// copyResource is the target of a PUT with x-amz-copy-source.
	copyResource
)

// route is one S3 call. It lists the options that it implements, so that every other one is refused, not ignored.
type route struct {
	// name is that of the S3 API, which SDKs send as the parameter x-id.
	name     string
	method   string
	resource resourceKind
	// subresource is the query parameter that selects the route, if any. Such routes precede the plain one.
	subresource string
	permission  permission
	serve       func(*handler, *request) error
	parameters  []string
	// headers lists the accepted option headers (see isOptionHeader). A name that ends in "-" is a prefix.
	headers []string
}

var (
	payloadHeaders = []string{"x-amz-checksum-", "x-amz-trailer"}
	putHeaders     = slices.Concat(payloadHeaders, []string{"if-match", "if-none-match"})
	getHeaders     = []string{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since", "if-range"}
	getParameters  = []string{
		"response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires", "partNumber",
	}
	listV1Parameters = []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}
	listV2Parameters = []string{"prefix", "delimiter", "max-keys", "start-after", "continuation-token", "encoding-type", "fetch-owner"}

	sourceHeaders = []string{
		copySourceHeader, copyConditionHeaders.match, copyConditionHeaders.noneMatch, copyConditionHeaders.modifiedSince,
		copyConditionHeaders.unmodifiedSince,
	}
	copyHeaders = slices.Concat(sourceHeaders, []string{
		"if-match", "if-none-match", "x-amz-metadata-directive", "x-amz-checksum-algorithm",
	})
	partCopyHeaders   = slices.Concat(sourceHeaders, []string{copySourceHeader + "-range"})
	uploadHeaders     = []string{"x-amz-checksum-algorithm", "x-amz-checksum-type"}
	completionHeaders = slices.Concat(payloadHeaders, []string{"if-match", "if-none-match", "x-amz-mp-object-size"})
	partParameters    = []string{"partNumber"}
	uploadsParameters = []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}
)

var routes = []route{
	{"GetObjectTagging", http.MethodGet, objectResource, "tagging", readBucket, (*handler).getObjectTagging, nil, nil},
	{
		"ListParts", http.MethodGet, objectResource, "uploadId", readBucket,
		(*handler).listParts, []string{"max-parts", "part-number-marker"}, nil,
	},
	{"GetObject", http.MethodGet, objectResource, "", readBucket, (*handler).getObject, getParameters, getHeaders},
	{"HeadObject", http.MethodHead, objectResource, "", readBucket, (*handler).headObject, getParameters, getHeaders},
	{"UploadPart", http.MethodPut, objectResource, "uploadId", writeBucket, (*handler).uploadPart, partParameters, payloadHeaders},
	{"PutObject", http.MethodPut, objectResource, "", writeBucket, (*handler).putObject, nil, putHeaders},
	{"AbortMultipartUpload", http.MethodDelete, objectResource, "uploadId", writeBucket, (*handler).abortMultipartUpload, nil, nil},
	{"DeleteObject", http.MethodDelete, objectResource, "", writeBucket, (*handler).deleteObject, nil, []string{"if-match"}},
	{"ListObjectsV2", http.MethodGet, bucketResource, "list-type", listPrefix, (*handler).listObjectsV2, listV2Parameters, nil},
	{"GetBucketLocation", http.MethodGet, bucketResource, "location", describeBucket, (*handler).getBucketLocation, nil, nil},
	{"GetBucketVersioning", http.MethodGet, bucketResource, "versioning", describeBucket, (*handler).getBucketVersioning, nil, nil},
	{"ListMultipartUploads", http.MethodGet, bucketResource, "uploads", listPrefix, (*handler).listMultipartUploads, uploadsParameters, nil},
	{"ListObjects", http.MethodGet, bucketResource, "", listPrefix, (*handler).listObjects, listV1Parameters, nil},
	{"UploadPartCopy", http.MethodPut, copyResource, "uploadId", writeBucket, (*handler).uploadPartCopy, partParameters, partCopyHeaders},
	{"CopyObject", http.MethodPut, copyResource, "", writeBucket, (*handler).copyObject, nil, copyHeaders},
	{"CreateMultipartUpload", http.MethodPost, objectResource, "uploads", writeBucket, (*handler).createMultipartUpload, nil, uploadHeaders},
	{
		"CompleteMultipartUpload", http.MethodPost, objectResource, "uploadId", writeBucket,
		(*handler).completeMultipartUpload, nil, completionHeaders,
	},
	{"DeleteObjects", http.MethodPost, bucketResource, "delete", writeListedKeys, (*handler).deleteObjects, nil, payloadHeaders},
	{"HeadBucket", http.MethodHead, bucketResource, "", describeBucket, (*handler).headBucket, nil, nil},
	{"CreateBucket", http.MethodPut, bucketResource, "", authenticated, (*handler).createBucket, nil, payloadHeaders},
	{"DeleteBucket", http.MethodDelete, bucketResource, "", administer, (*handler).deleteBucket, nil, nil},
	{
		"ListBuckets", http.MethodGet, serviceResource, "", authenticated, (*handler).listBuckets, []string{
			"prefix", "max-buckets", "continuation-token", "bucket-region",
		}, nil,
	},
}

// optionHeaderPrefixes cover the request headers of the S3 API that ask for a condition, a protection or a stored property.
// Ignoring one would do something else than the client asked for. All other headers, such as x-amz-api-version, are ignored, as S3 does.
var optionHeaderPrefixes = []string{
	"if-", "content-range", "x-amz-acl", "x-amz-bucket-", "x-amz-bypass-", "x-amz-checksum-", "x-amz-copy-", "x-amz-expected-", "x-amz-grant-",
	"x-amz-if-", "x-amz-metadata-", "x-amz-mfa", "x-amz-mp-", "x-amz-object-", "x-amz-rename-", "x-amz-server-side-", "x-amz-source-",
	"x-amz-storage-", "x-amz-tagging", "x-amz-trailer", "x-amz-website-", "x-amz-write-", "range",
}

// defaultHeaderValues are accepted on every route, because they ask for what the gateway does anyway.
var defaultHeaderValues = map[string][]string{
	"x-amz-acl":                         {"private", "bucket-owner-full-control", "bucket-owner-read", ""}, // fsspec sends ""
	"x-amz-checksum-mode":               {"ENABLED", "enabled"},                                            // the SDK for C++ sends lowercase
	"x-amz-storage-class":               {"STANDARD", ""},
	"x-amz-object-annotation-directive": {"EXCLUDE", "COPY"},
	"x-amz-tagging-directive":           {"COPY", "REPLACE"},
	"x-amz-tagging":                     {""},
	"x-amz-metadata-directive":          {"REPLACE"}, // s3fs sends it with CreateMultipartUpload
	"x-amz-object-ownership":            {"BucketOwnerEnforced"},
	"x-amz-bucket-object-lock-enabled":  {"false", "False"},
}

// nullVersion selects the only version that an object has.
var nullVersion = sigv4.Field{Name: "versionId", Value: "null"}

// isOptionHeader reports whether a header can change the meaning of a request.
func isOptionHeader(name string) bool {
	return slices.ContainsFunc(optionHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (r *request) getResourceKind() resourceKind {
	switch {
	case r.bucket == "":
		return serviceResource
	case r.key == "":
		return bucketResource
	case r.Method == http.MethodPut && r.Header.Get(copySourceHeader) != "":
		return copyResource
	default:
		return objectResource
	}
}

func findRoute(r *request) (*route, error) {
	resource := r.getResourceKind()
	for index := range routes {
		candidate := &routes[index]
		if candidate.resource == resource && candidate.method == r.Method &&
			(candidate.subresource == "" || r.hasParameter(candidate.subresource)) {
			return candidate, candidate.checkOptions(r)
		}
	}
	return nil, newNotImplemented("the call %s %q", r.Method, strings.TrimSuffix(r.Path+"?"+r.RawQuery, "?"))
}

func (t *route) checkOptions(r *request) error {
	if err := t.checkCallName(r); err != nil {
		return err
	}
	for _, field := range r.query {
		if field.Name != t.subresource && field.Name != "x-id" && field != nullVersion && !slices.Contains(t.parameters, field.Name) {
			return newNotImplemented("%s with query parameter %q", r.Method, field.Name)
		}
	}
	for _, field := range r.Header {
		if isOptionHeader(field.Name) && !t.acceptsHeader(field.Name) && !slices.Contains(defaultHeaderValues[field.Name], field.Value) {
			return newNotImplemented("%s with this value of header %s", r.Method, field.Name)
		}
	}
	return nil
}

// checkCallName refuses a request that its sender means as another call.
// Without its upload ID, an AbortMultipartUpload has the form of a DeleteObject.
func (t *route) checkCallName(r *request) error {
	switch name, found := r.findParameter("x-id"); {
	case !found || name == t.name || r.Method == http.MethodHead:
		return nil
	case name == "PutObject" && r.Method == http.MethodPut && r.key != "":
		return nil // Programs add the parameters of a part or a copy to a presigned PutObject.
	case slices.ContainsFunc(routes, func(other route) bool { return other.name == name }):
		return newBadRequest("InvalidRequest", "x-id is %s, but a required parameter is missing: the request has the form of %s", name, t.name)
	default:
		return newNotImplemented("the call %.80q", name)
	}
}

func (t *route) acceptsHeader(name string) bool {
	// HTTP lets a read ignore Range, because the response shows that it has the whole content.
	if name == "range" {
		return t.method == http.MethodGet || t.method == http.MethodHead
	}
	return slices.ContainsFunc(t.headers, func(accepted string) bool {
		return name == accepted || (strings.HasSuffix(accepted, "-") && strings.HasPrefix(name, accepted))
	})
}
