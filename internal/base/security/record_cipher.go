package security

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
)

const recordKeyLength = 32

// NewRecordCipher returns the cipher of the records that the controllers store on the nodes. It draws its own nonces.
func (a *Authority) NewRecordCipher() (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, a.privateKey.Seed(), nil, "ostraka sealed records", recordKeyLength)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
