package control

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// validateValidity checks the owner and the time limits of a new credential.
func validateValidity(current *state, credential clustermap.Credential) error {
	if err := clustermap.ValidateIdentity("owner", credential.Owner); err != nil {
		return newInvalidError("%v", err)
	}
	if lifetime := credential.MaxTokenLifetime; lifetime != 0 && lifetime < time.Second {
		return newInvalidError("the longest token lifetime is %v; expected at least 1s", lifetime)
	}
	if credential.Owner != "" || !credential.ExpiresAt.IsZero() || credential.MaxTokenLifetime != 0 || slices.Contains(credential.Verbs, clustermap.VerbAudit) {
		return checkLevel2(current, "an owner, an expiry, a longest token lifetime or the verb audit")
	}
	return nil
}

// limitTokenLifetime returns credential with the default limit, if it has none and the level can store one.
func limitTokenLifetime(settings clustermap.Settings, credential clustermap.Credential) clustermap.Credential {
	if settings.GetLevel() >= clustermap.Level2 {
		credential.MaxTokenLifetime = cmp.Or(credential.MaxTokenLifetime, clustermap.DefaultMaxTokenLifetime)
	}
	return credential
}

// checkCredentialLevel returns an error if credential has a restriction that the current feature level cannot store.
// The sender checks this too, because a node of the first release drops the fields that it does not know.
func checkCredentialLevel(credential clustermap.Credential, readMap func() (*clustermap.Map, error)) error {
	validate := func(current *state) error {
		return cmp.Or(validateReadLimits(current.Settings, credential), validateValidity(current, credential))
	}
	if validate(&state{}) == nil {
		return nil
	}
	current, err := readMap()
	if err != nil {
		return err
	}
	return validate(&state{Map: *current})
}
