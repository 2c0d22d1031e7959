package rpc

import (
	"crypto/sha256"
	"net"
	"slices"
	"testing"
)

func TestAcceptorServesALaterDialerAtItsOwnVersion(t *testing.T) {
	const secret = "secret"
	dialer, acceptor := net.Pipe()
	defer dialer.Close()
	go func() {
		defer acceptor.Close()
		_, _, _ = authenticateAsAcceptor(acceptor, func(string) ([]string, error) { return []string{secret}, nil })
	}()
	hello := append(appendNonce(append([]byte{protocolVersion + 1}, protocolMagic...)), 0)
	challenge, err := exchangeMessages(dialer, hello, 1+nonceSize)
	if err != nil || challenge[0] != protocolVersion {
		t.Fatalf("challenge is %x, with error %v", challenge, err)
	}
	verdict, err := exchangeMessages(dialer, computeProof(secret, roleDialer, slices.Concat(hello, challenge)), 1+sha256.Size)
	if err != nil || verdict[0] != 1 {
		t.Errorf("verdict is %x, with error %v", verdict, err)
	}
}
