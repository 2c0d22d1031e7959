package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"stripeseal/internal/base/durable"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/authority"
	"stripeseal/internal/transport/rpc"
)

// The holder of the authority's key calls the nodes. No node can ask for a certificate, and no private
// key leaves its machine. See journal/decisions/certificate-renewal.md.

const (
	renewalTimeout = 10 * time.Second
	// keyFileCheckInterval is how often a node looks for key pairs that another program has replaced.
	keyFileCheckInterval = 5 * time.Second
)

type keyOffer struct {
	Certificate []byte `json:"certificate"`
	PublicKey   []byte `json:"public_key"`
}

// Renewal is the parameters of RenewCertificate.
type Renewal struct {
	Authority *authority.Authority
	// Lifetime, unless 0, replaces that of the present certificate.
	Lifetime time.Duration
	// IsForced also renews a certificate that is not due.
	IsForced bool
}

// RenewCertificate gives the node at address a new key pair if its present one is due.
func (r Renewal) RenewCertificate(ctx context.Context, transport rpc.Transport, address string) (isRenewed bool, err error) {
	offer, err := rpc.CallJSON[keyOffer](ctx, transport, address, rpc.MethodOfferKey, renewalTimeout, struct{}{})
	if err != nil {
		return false, err
	}
	current, err := x509.ParseCertificate(offer.Certificate)
	if err != nil || !r.IsForced && !authority.IsDue(current) {
		return false, err
	}
	if r.Lifetime == 0 {
		r.Lifetime = authority.GetLifetime(current)
	}
	certificate, err := r.Authority.RenewCertificate(current, getHost(address), offer.PublicKey, r.Lifetime)
	if err == nil {
		_, err = rpc.CallJSON[struct{}](ctx, transport, address, rpc.MethodInstallCertificate, renewalTimeout, certificate)
	}
	return err == nil, err
}

// renewer replaces the node's key pair. The reloader's mutex guards it.
type renewer struct {
	*reloader
	// nextKey and nextPublicKey are offered until they are installed, so that concurrent renewals agree.
	nextKey       string
	nextPublicKey []byte
}

// serve must follow the node's start, because an endpoint with a public method rejects the credentials that it lacks.
func (r *renewer) serve() {
	rpc.HandleJSONFrom(r.endpoint, rpc.MethodOfferKey, control.AuditDenials(r.audit, audit.ActionRenewCertificate, r.offerKey))
	rpc.HandleJSONFrom(r.endpoint, rpc.MethodInstallCertificate, func(sender rpc.Sender, certificate string) (struct{}, error) {
		none, err := r.installCertificate(sender.AccessKey, certificate)
		r.recordAct(sender, audit.ActionRenewCertificate, err)
		return none, err
	})
}

func (r *renewer) start() {
	if r.tlsConfigs.RPC != nil {
		go r.watchKeyFiles(time.Tick(keyFileCheckInterval))
	}
}

func (r *renewer) authorize(accessKey string) error {
	if r.tlsConfigs.RPC == nil {
		return errors.New("the node does not use TLS")
	}
	return r.node.Load().Agent.AuthorizeWithLease(accessKey, "")
}

func (r *renewer) offerKey(accessKey string, _ struct{}) (offer keyOffer, err error) {
	if err := r.authorize(accessKey); err != nil {
		return offer, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextKey == "" {
		r.nextKey, r.nextPublicKey, err = authority.GenerateKey()
	}
	return keyOffer{Certificate: r.tlsConfigs.keyPairs.Load().node.Leaf.Raw, PublicKey: r.nextPublicKey}, err
}

// installCertificate writes the key file first, with the certificate in it as well. A crash before the
// second write therefore leaves a pair that loadKeyPair finds.
func (r *renewer) installCertificate(accessKey, certificate string) (none struct{}, err error) {
	if err := r.authorize(accessKey); err != nil {
		return none, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keyPair, err := tls.X509KeyPair([]byte(certificate), []byte(r.nextKey))
	if err != nil {
		return none, fmt.Errorf("the certificate is not for the key that the node has offered: %w", err)
	}
	pairs := *r.tlsConfigs.keyPairs.Load()
	if err := pairs.setNodeKeyPair(keyPair, r.tlsConfigs.RPC.RootCAs, getHost(r.config.Address)); err != nil {
		return none, err
	}
	err = durable.WriteFile(pairs.files.KeyFile, []byte(r.nextKey+certificate), 0o600)
	// One file may hold both, and must then keep the key.
	if err == nil && filepath.Clean(pairs.files.CertificateFile) != filepath.Clean(pairs.files.KeyFile) {
		err = durable.WriteFile(pairs.files.CertificateFile, []byte(certificate), 0o644)
	}
	if err != nil {
		return none, fmt.Errorf("the node must be able to replace its key and certificate (ReadWritePaths in its unit): %w", err)
	}
	r.tlsConfigs.keyPairs.Store(&pairs)
	r.nextKey, r.nextPublicKey = "", nil
	r.logger.Info("renewed the certificate", "expires_at", keyPair.Leaf.NotAfter)
	return none, nil
}

// watchKeyFiles loads the key pairs whenever their files have changed. A pair that is invalid, as one is
// between the writes of its two files, leaves the present one in use. It is tried again at each of ticks, because
// its permissions can change, or its validity begin, without a new modification time.
func (r *renewer) watchKeyFiles(ticks <-chan time.Time) {
	var loadedTimes, failedTimes []time.Time
	for range ticks {
		r.mutex.Lock()
		files := r.tlsConfigs.keyPairs.Load().files
		if times := files.getModificationTimes(); !slices.Equal(times, loadedTimes) {
			if pairs, err := files.loadKeyPairs(r.tlsConfigs.RPC.RootCAs, getHost(r.config.Address)); err == nil {
				r.tlsConfigs.keyPairs.Store(pairs)
				loadedTimes = times
			} else if !slices.Equal(times, failedTimes) {
				failedTimes = times
				r.logger.Warn("cannot load the changed certificates; the earlier ones stay in use", "error", err)
			}
		}
		r.mutex.Unlock()
	}
}

// getModificationTimes leaves out the files that do not exist.
func (f TLSFiles) getModificationTimes() (times []time.Time) {
	for _, path := range []string{f.CertificateFile, f.KeyFile, f.S3CertificateFile, f.S3KeyFile} {
		if info, err := os.Stat(path); err == nil {
			times = append(times, info.ModTime())
		}
	}
	return times
}
