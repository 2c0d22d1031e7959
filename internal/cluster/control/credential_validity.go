package control

import (
	"cmp"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// validateValidity checks the owner and the time limits of a new credential.
func validateValidity(credential clustermap.Credential) error {
	if err := clustermap.ValidateIdentity("owner", credential.Owner); err != nil {
		return newInvalidError("%v", err)
	}
	if lifetime := credential.MaxTokenLifetime; lifetime != 0 && lifetime < time.Second {
		return newInvalidError("the longest token lifetime is %v; expected at least 1s", lifetime)
	}
	return nil
}

// limitTokenLifetime returns credential with the default limit, if it has none.
func limitTokenLifetime(credential clustermap.Credential) clustermap.Credential {
	credential.MaxTokenLifetime = cmp.Or(credential.MaxTokenLifetime, clustermap.DefaultMaxTokenLifetime)
	return credential
}
