package checkpoint

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"
)

const nonceSize = 12

// ErrWrongSecret means that the map was encrypted under another node secret.
var ErrWrongSecret = errors.New("the cluster map in the checkpoint is encrypted with another node secret; put the one that was in use last into accepted_node_secret")

func computeMAC(secret, purpose string, content []byte) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("stripeseal checkpoint " + purpose + "\x00"))
	mac.Write(content)
	return mac.Sum(nil)
}

func newCipher(secret string) cipher.AEAD {
	block, _ := aes.NewCipher(computeMAC(secret, "key", nil)) // The key has a valid size.
	aead, _ := cipher.NewGCM(block)                           // AES has GCM's block size.
	return aead
}

// GetMapDigest identifies the content of a map and the node secret, and reveals neither.
func GetMapDigest(secret string, content []byte) uint64 {
	return binary.LittleEndian.Uint64(computeMAC(secret, "digest", content))
}

// EncryptMap keeps the credentials in a map from whoever has only capacity disks. The nonce is a MAC of
// the plaintext, so it repeats only together with it.
func EncryptMap(secret string, content []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	compressed := encoder.EncodeAll(content, nil)
	nonce := computeMAC(secret, "nonce", compressed)[:nonceSize]
	return newCipher(secret).Seal(append([]byte{formatVersion}, nonce...), nonce, compressed, nil)
}

// DecryptMap reverses EncryptMap with any of secrets.
func DecryptMap(secrets []string, encrypted []byte) ([]byte, error) {
	if len(encrypted) <= nonceSize || encrypted[0] != formatVersion {
		return nil, errors.New("the cluster map in the checkpoint has an unknown format")
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	for _, secret := range secrets {
		if compressed, err := newCipher(secret).Open(nil, encrypted[1:1+nonceSize], encrypted[1+nonceSize:], nil); err == nil {
			return decoder.DecodeAll(compressed, nil)
		}
	}
	return nil, ErrWrongSecret
}
