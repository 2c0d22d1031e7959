package rpc

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

// A connection starts with four messages, after the TLS handshake if there is one:
//
//	dialer    its highest version (1), "SSRP", nonce (32), length (1) and access key, which is empty for a node
//	acceptor  the connection's version (1), at most the dialer's, and nonce (32)
//	dialer    proof (32)
//	acceptor  isAccepted (1), proof (32)
//
// A proof is the HMAC-SHA256, under the shared secret, of the sender's role, the first two
// messages and the TLS exporter value. The acceptor reveals its proof only to a valid dialer.
const (
	protocolVersion = 1
	// offeredVersion is the dialer's highest version. It equals protocolVersion in all but its number, which the
	// nodes of release 1 refuse. They could misread what this release sends.
	offeredVersion = 2

	protocolMagic      = "SSRP"
	nonceSize          = 32
	helloSize          = 1 + len(protocolMagic) + nonceSize + 1
	maxAccessKeyLength = 255
	handshakeTimeout   = 3 * time.Second

	roleDialer   = "dialer"
	roleAcceptor = "acceptor"
)

var (
	// ErrUnsupportedRelease means that the peer is too old to run beside this program.
	ErrUnsupportedRelease = errors.New("the node runs an unsupported release")
	// ErrVersion1Peer is the ErrUnsupportedRelease that the handshake detects.
	ErrVersion1Peer = fmt.Errorf("%w: version 1", ErrUnsupportedRelease)

	errNoVerdict = errors.New("handshake ended without a verdict")
)

func appendNonce(buffer []byte) []byte {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	return append(buffer, nonce[:]...)
}

func readExactly(stream net.Conn, size int) ([]byte, error) {
	buffer := make([]byte, size)
	_, err := io.ReadFull(stream, buffer)
	return buffer, err
}

// exchangeMessages writes message, and reads a reply of replySize bytes.
func exchangeMessages(stream net.Conn, message []byte, replySize int) ([]byte, error) {
	if _, err := stream.Write(message); err != nil {
		return nil, err
	}
	return readExactly(stream, replySize)
}

// buildTranscript binds the proofs to the TLS session, so that they cannot be relayed.
func buildTranscript(stream net.Conn, hello, challenge []byte) ([]byte, error) {
	transcript := slices.Concat(hello, challenge)
	session, isTLS := stream.(*tls.Conn)
	if !isTLS {
		return transcript, nil
	}
	state := session.ConnectionState()
	exported, err := state.ExportKeyingMaterial("EXPORTER-stripeseal-rpc", nil, nonceSize)
	return append(transcript, exported...), err
}

func computeProof(secret, role string, transcript []byte) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(role))
	mac.Write(transcript)
	return mac.Sum(nil)
}

// authenticateAsDialer calls onProgress when the peer's first message arrives.
func authenticateAsDialer(stream net.Conn, version byte, accessKey, secret string, onProgress func()) error {
	hello := appendNonce(append([]byte{version}, protocolMagic...))
	hello = append(append(hello, byte(len(accessKey))), accessKey...)
	challenge, err := exchangeMessages(stream, hello, 1+nonceSize)
	if err != nil {
		return fmt.Errorf("handshake (check the port and the TLS settings): %w", err)
	}
	if challenge[0] != protocolVersion {
		return fmt.Errorf("peer speaks protocol version %d, expected %d (check the port and the TLS settings)", challenge[0], protocolVersion)
	}
	onProgress()
	transcript, err := buildTranscript(stream, hello, challenge)
	if err != nil {
		return err
	}
	verdict, err := exchangeMessages(stream, computeProof(secret, roleDialer, transcript), 1+sha256.Size)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errNoVerdict, err)
	case verdict[0] != 1:
		return fmt.Errorf("%w: peer rejected the credential", ErrDenied)
	case !hmac.Equal(verdict[1:], computeProof(secret, roleAcceptor, transcript)):
		return fmt.Errorf("%w: peer does not know the secret", ErrDenied)
	}
	return nil
}

// authenticateAsAcceptor returns the dialer's credential. listSecrets returns the valid secrets of
// an access key, or an error to close the connection without a verdict. An empty one is not valid.
func authenticateAsAcceptor(stream net.Conn, listSecrets func(accessKey string) ([]string, error)) (accessKey, secret string, err error) {
	hello, err := readExactly(stream, helloSize)
	if err != nil {
		return "", "", err
	}
	if string(hello[1:1+len(protocolMagic)]) != protocolMagic {
		return "", "", errors.New("peer does not speak this protocol")
	}
	challenge := appendNonce([]byte{protocolVersion})
	if hello[0] < protocolVersion {
		_, err := stream.Write(challenge)
		return "", "", errors.Join(fmt.Errorf("peer speaks protocol version %d, expected at least %d", hello[0], protocolVersion), err)
	}
	keyBytes, err := readExactly(stream, int(hello[helloSize-1]))
	if err != nil {
		return "", "", err
	}
	proof, err := exchangeMessages(stream, challenge, sha256.Size)
	if err != nil {
		return "", "", err
	}
	transcript, err := buildTranscript(stream, append(hello, keyBytes...), challenge)
	if err != nil {
		return "", "", err
	}
	secrets, err := listSecrets(string(keyBytes))
	if err != nil {
		return "", "", err
	}
	for _, secret := range secrets {
		if hmac.Equal(proof, computeProof(secret, roleDialer, transcript)) && secret != "" {
			_, err = stream.Write(append([]byte{1}, computeProof(secret, roleAcceptor, transcript)...))
			return string(keyBytes), secret, err
		}
	}
	_, err = stream.Write(make([]byte, 1+sha256.Size))
	return "", "", errors.Join(ErrDenied, err)
}
