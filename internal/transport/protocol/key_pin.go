package protocol

import "bytes"

// KeyPinPrefix starts the ExpectedMD5 of a delete that only makes the replicas keep the history of its key. The rest is random.
const KeyPinPrefix = "\x00pin"

// IsKeyPin reports whether m is such a delete.
func (m *Mutation) IsKeyPin() bool {
	return m.Kind == MutationDelete && bytes.HasPrefix(m.ExpectedMD5[:], []byte(KeyPinPrefix))
}
