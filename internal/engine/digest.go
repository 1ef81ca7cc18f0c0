package engine

import (
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ComputeDigest returns the client.FileInfo.Digest that a put gives to content.
func ComputeDigest(content io.Reader) (string, error) {
	var stripeDigests []history.ContentDigest
	for length := int64(erasure.StripeSize); length == erasure.StripeSize; {
		var err error
		hash := sha256.New()
		if length, err = io.Copy(hash, io.LimitReader(content, erasure.StripeSize)); err != nil {
			return "", err
		}
		if length > 0 || len(stripeDigests) == 0 {
			stripeDigests = append(stripeDigests, history.ContentDigest(hash.Sum(nil)))
		}
	}
	return FormatDigest(history.CombineDigests(stripeDigests)), nil
}

// FormatDigest returns the client.FileInfo.Digest for digest.
func FormatDigest(digest history.ContentDigest) string {
	if !digest.IsSet() {
		return ""
	}
	return hex.EncodeToString(digest[:])
}
