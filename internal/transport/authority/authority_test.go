package authority

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"
)

func issueTestToken(t testing.TB, lifetime time.Duration) string {
	t.Helper()
	created, err := Create(t.TempDir(), Cluster{ClusterID: "test", NodeSecret: "node-secret", Seeds: []string{"127.0.0.2:7400"}})
	if err != nil {
		t.Fatal(err)
	}
	text, err := created.IssueJoinToken("127.0.0.3:7400", []string{"*.tiles.test"}, lifetime)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestJoinTokenHasTheSharedNames(t *testing.T) {
	directory := t.TempDir()
	_, createErr := Create(directory, Cluster{ClusterID: "test", SharedNames: []string{"tiles.test"}})
	loaded, err := Load(directory)
	if err := errors.Join(createErr, err); err != nil {
		t.Fatal(err)
	}
	text, issueErr := loaded.IssueJoinToken("127.0.0.3:7400", nil, time.Hour)
	token, _, decodeErr := DecodeJoinToken(text)
	certificate, err := tls.X509KeyPair([]byte(token.Certificate), []byte(token.Key))
	if err := errors.Join(issueErr, decodeErr, err); err != nil {
		t.Fatal(err)
	}
	if err := certificate.Leaf.VerifyHostname("tiles.test"); err != nil {
		t.Error(err)
	}
}

func TestJoinTokenHasACertificateForItsHostsOnly(t *testing.T) {
	text := issueTestToken(t, time.Hour)
	token, err := ParseJoinToken("\ufeff" + text[:80] + "\r\n" + text[80:] + "\r\n")
	if err != nil || token.NodeSecret != "node-secret" || token.Address != "127.0.0.3:7400" {
		t.Fatalf("the token has address %q with error %v", token.Address, err)
	}
	certificate, _ := tls.X509KeyPair([]byte(token.Certificate), []byte(token.Key))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(token.CACertificate))
	for host, isExpectedValid := range map[string]bool{"127.0.0.3": true, "slides.tiles.test": true, "127.0.0.2": false} {
		if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != isExpectedValid {
			t.Errorf("verification for %s gave %v", host, err)
		}
	}
}

func TestInvalidJoinTokenIsRefused(t *testing.T) {
	text := issueTestToken(t, time.Hour)
	for expected, invalid := range map[string]string{
		"starts with": "text", "truncated": text[:len(text)-40], "expired": issueTestToken(t, time.Nanosecond),
		`version "2"`: strings.Replace(text, "join-1", "join-2", 1),
	} {
		if _, err := ParseJoinToken(invalid); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestCreateNeverReplacesAnAuthority(t *testing.T) {
	directory := t.TempDir()
	if _, err := Load(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("loading an empty directory gave %v", err)
	}
	if _, err := Create(directory, Cluster{ClusterID: "first"}); err != nil {
		t.Fatal(err)
	}
	_, err := Create(directory, Cluster{ClusterID: "second"})
	if loaded, loadErr := Load(directory); err == nil || loadErr != nil || loaded.ClusterID != "first" {
		t.Errorf("a second Create gave %v, and Load then gave %v", err, loadErr)
	}
}

func FuzzParseJoinToken(f *testing.F) {
	f.Add(issueTestToken(f, time.Hour))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseJoinToken(text); err == nil && token.Key == "" {
			t.Error("a token without a key was accepted")
		}
	})
}
