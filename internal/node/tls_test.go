package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// writeChain writes a root, an intermediate and a leaf with one fixed key. Only the leaf's validity starts at notBefore.
func writeChain(t *testing.T, files TLSFiles, notBefore time.Time, lifetimes [3]time.Duration) {
	t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var templates [3]*x509.Certificate
	var blocks [3][]byte
	for index, lifetime := range lifetimes {
		templates[index] = &x509.Certificate{
			Subject: pkix.Name{CommonName: strconv.Itoa(index)}, DNSNames: []string{"localhost"}, IsCA: index < 2,
			BasicConstraintsValid: true, NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().Add(lifetime),
		}
		if index == 2 {
			templates[index].NotBefore = notBefore
		}
		encoded, err := x509.CreateCertificate(rand.Reader, templates[index], templates[max(index-1, 0)], key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		blocks[index] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err, os.WriteFile(files.CAFile, blocks[0], 0o600),
		os.WriteFile(files.CertificateFile, slices.Concat(blocks[2], blocks[1]), 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)); err != nil {
		t.Fatal(err)
	}
}

const year = 365 * 24 * time.Hour

func loadNewChain(t *testing.T, lifetimes [3]time.Duration) (FileConfig, TLSConfigs) {
	t.Helper()
	config := FileConfig{Address: "localhost:1", TLS: GetDefaultTLSFiles(t.TempDir())}
	config.TLS.S3CertificateFile, config.TLS.S3KeyFile = config.TLS.CertificateFile, config.TLS.KeyFile
	writeChain(t, config.TLS, time.Now(), lifetimes)
	loaded, err := config.LoadTLS()
	if err != nil {
		t.Fatal(err)
	}
	return config, loaded
}

func TestExpiringIntermediateIsReported(t *testing.T) {
	_, loaded := loadNewChain(t, [3]time.Duration{year, time.Hour, year})
	var names []string
	for _, certificate := range loaded.listCertificates() {
		if certificate.IsExpiring && time.Until(certificate.ExpiresAt) <= time.Hour {
			names = append(names, certificate.Name)
		}
	}
	if expected := []string{"intermediate", "s3"}; !slices.Equal(names, expected) {
		t.Errorf("the certificates %v expire within an hour, expected %v", names, expected)
	}
}

func TestKeyPairIsLoadedOnceItsValidityBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, loaded := loadNewChain(t, [3]time.Duration{year, year, time.Hour})
		writeChain(t, config.TLS, time.Now().Add(time.Minute), [3]time.Duration{year, year, year})
		running := &process{config: config, logger: slog.New(slog.DiscardHandler)}
		ticks := make(chan time.Time)
		defer close(ticks)
		go (&renewer{reloader: &reloader{process: running, tlsConfigs: loaded}}).watchKeyFiles(ticks)
		for _, expected := range []bool{false, true} {
			ticks <- time.Now()
			time.Sleep(2 * time.Minute)
			if isRenewed := time.Until(loaded.getExpiries()["node"]) > time.Hour; isRenewed != expected {
				t.Fatalf("the new key pair is loaded: %v, expected %v", isRenewed, expected)
			}
		}
	})
}
