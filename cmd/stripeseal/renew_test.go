package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/transport/authority"
)

// fetchS3Certificate returns what the S3 port of the first node presents in a new handshake.
func fetchS3Certificate(t *testing.T, cluster *localcluster.Cluster) *x509.Certificate {
	t.Helper()
	connection, err := tls.Dial("tcp", strings.TrimPrefix(cluster.Nodes[0].S3Endpoint, "https://"), cluster.GetClientConfig().TLS)
	requireNoError(t, err)
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0]
}

func getFirstConfigPath(cluster *localcluster.Cluster) string {
	return filepath.Join(cluster.Options.Directory, "run", "node-0.toml")
}

func TestRenewalKeepsShortCertificatesValidWithoutARestart(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Second
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true, NodeCount: 6})
	directory, clientConfig := cluster.Options.Directory, cluster.GetClientConfig()
	renew := []string{"renew", "--dir", directory, "--authority", filepath.Join(directory, "tls")}
	requireRenewal := func(expected string, flags ...string) {
		t.Helper()
		if output := requireSuccess(t, append(renew, flags...)...); !strings.Contains(output, expected) {
			t.Fatalf("renew %v printed %q, expected %q", flags, output, expected)
		}
	}
	requireRenewal("0 renewed, 6 not due")
	requireFailure(t, "at least 1s", append(renew, "--lifetime", "0s")...)
	foreign := t.TempDir()
	_, err := authority.Create(foreign, authority.Cluster{ClusterID: cluster.ClusterID})
	requireNoError(t, err)
	requireFailure(t, "not a valid one of this authority", "renew", "--dir", directory, "--authority", foreign, "--all")
	requireSuccess(t, "node", "remove", "--dir", directory, "--force", "6")

	first := fetchS3Certificate(t, cluster)
	requireRenewal("5 renewed, 0 not due", "--all", "--lifetime", lifetime.String())
	short := fetchS3Certificate(t, cluster)
	if time.Until(short.NotAfter) > lifetime || string(short.RawSubjectPublicKeyInfo) == string(first.RawSubjectPublicKeyInfo) || short.VerifyHostname("localhost") != nil {
		t.Fatalf("the renewed certificate ends at %v, has the names %v, or has the old key", short.NotAfter, short.DNSNames)
	}
	// Every round makes new connections, to the S3 ports and between client and nodes.
	for round := 0; time.Now().Before(short.NotAfter.Add(2 * time.Second)); round++ {
		requireSuccess(t, renew...)
		connection, err := client.Dial(t.Context(), clientConfig)
		requireNoError(t, err)
		bucket := fmt.Sprint("bucket-", round)
		requireNoError(t, connection.CreateBucket(t.Context(), bucket))
		requireNoError(t, connection.Upload(t.Context(), bucket, []client.Tile{{Key: "key", Data: []byte(bucket)}})[0].Err)
		connection.Close()
		if code, body := fetchPage(clientConfig.TLS, cluster.Nodes[round%5].S3Endpoint+"/_stripeseal/ready"); code != http.StatusOK {
			t.Fatalf("a request to the S3 port gave %d: %s", code, body)
		}
		time.Sleep(time.Second)
	}
	if renewed := fetchS3Certificate(t, cluster); authority.GetLifetime(renewed) != lifetime {
		t.Errorf("the lifetime has changed to %v", authority.GetLifetime(renewed))
	}

	// A crash between the writes of the two files leaves another key's certificate.
	requireRenewal("5 renewed", "--all", "--lifetime", "1h")
	config, err := node.LoadConfig(getFirstConfigPath(cluster))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(config.TLS.CertificateFile, []byte(readText(t, config.TLS.CAFile)), 0o644))
	requireNoError(t, cluster.SignalNode(0, syscall.SIGKILL))
	waitUntil(t, "the node has exited", func() bool { return !cluster.IsRunning(0) })
	requireFailure(t, "node 1 (", renew...)
	requireNoError(t, cluster.StartNode(0))
	requireSuccess(t, "node", "check-stop", "--dir", directory, "--wait", "1m", "1")
}

func TestStatusWarnsOfAnS3CertificateUntilItsFilesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true})
	config, err := node.LoadConfig(getFirstConfigPath(cluster))
	requireNoError(t, err)
	issuer, err := authority.Load(filepath.Dir(config.TLS.CAFile))
	requireNoError(t, err)
	config.TLS.S3CertificateFile, config.TLS.S3KeyFile = filepath.Join(t.TempDir(), "s3.crt"), filepath.Join(t.TempDir(), "s3.key")
	writeKeyPair := func(lifetime time.Duration) {
		keyPair, err := issuer.IssueCertificate([]string{"127.0.0.1"}, lifetime)
		requireNoError(t, errors.Join(err, keyPair.Save(config.TLS.S3CertificateFile, config.TLS.S3KeyFile)))
	}
	hasWarning := func() bool {
		return strings.Contains(strings.Join(readStatus(t, cluster.Options.Directory).Warnings, "\n"), "the s3 certificate of node 1 expires soon")
	}
	writeKeyPair(2 * time.Second)
	requireNoError(t, config.Save(getFirstConfigPath(cluster)))
	requireSuccess(t, "node", "reload", "--config", getFirstConfigPath(cluster))
	waitUntil(t, "status warns", hasWarning)
	writeKeyPair(time.Hour)
	waitUntil(t, "the warning has ended", func() bool { return !hasWarning() })
	if remaining := time.Until(fetchS3Certificate(t, cluster).NotAfter); remaining > time.Hour {
		t.Errorf("the S3 port presents a certificate that is valid for %v", remaining)
	}
}

func TestRenewalKeepsTheKeyInAFileThatHasTheCertificateToo(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{UsesTLS: true})
	config, err := node.LoadConfig(getFirstConfigPath(cluster))
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "node.pem")
	requireNoError(t, os.WriteFile(path, []byte(readText(t, config.TLS.KeyFile)+readText(t, config.TLS.CertificateFile)), 0o600))
	config.TLS.CertificateFile, config.TLS.KeyFile = path, path
	requireNoError(t, config.Save(getFirstConfigPath(cluster)))
	requireSuccess(t, "node", "reload", "--config", getFirstConfigPath(cluster))
	requireSuccess(t, "renew", "--dir", cluster.Options.Directory, "--authority", filepath.Dir(config.TLS.CAFile), "--all")
	_, err = config.LoadTLS()
	requireNoError(t, err)
}
