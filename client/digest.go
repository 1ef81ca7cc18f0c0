package client

import (
	"crypto/sha256"
	"encoding/hex"
	"io"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ComputeDigest returns the FileInfo.Digest that Put gives to content.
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
	return formatDigest(history.CombineDigests(stripeDigests)), nil
}

func formatDigest(digest history.ContentDigest) string {
	if !digest.IsSet() {
		return ""
	}
	return hex.EncodeToString(digest[:])
}
