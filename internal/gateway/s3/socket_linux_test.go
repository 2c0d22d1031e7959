package s3

import (
	"errors"
	"net"
	"testing"
	"time"
)

// An age that is too small would put the deadline of a request after its caller has given up.
func TestAgeOfAConnectionIsNeverTooSmall(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for index := range 20 {
		dialed, dialError := net.Dial("tcp", listener.Addr().String())
		accepted, acceptError := listener.AcceptTCP()
		if err := errors.Join(dialError, acceptError); err != nil {
			t.Fatal(err)
		}
		acceptedAt := time.Now()
		time.Sleep(time.Duration(index) * 700 * time.Microsecond)
		raw, err := accepted.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		minAge, age := time.Since(acceptedAt), time.Duration(0)
		err = raw.Control(func(descriptor uintptr) { age = getTimeSinceSend(int(descriptor)) })
		if err := errors.Join(err, dialed.Close(), accepted.Close()); err != nil || age < minAge {
			t.Fatalf("the age is %v with the error %v, expected at least %v", age, err, minAge)
		}
	}
}
