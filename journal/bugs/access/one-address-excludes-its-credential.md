# The bodies of one machine locked out every other machine with the same credential

- **Found by:** the developer of the connection limits, a model.
- **How it showed:** while the uploads of one address held all of a gateway's body memory, a put from another address got 503.
- **Cause:** the reserve beyond the limit was only for other credentials, but a fleet of scanners often shares one.
- **Fix:** the first sixteenth beyond the limit also serves each pair of a credential and an address that holds less than what remains of it. The same holds for the number of connections.
  A larger part would let the uploads of many addresses take the eighth that is kept for reads.
- **Test:** `TestBodiesExcludeNoOtherAddressOfTheirCredential`.
- **Cost:** a credential with many addresses can hold 17/16 of the limit, which leaves other credentials 7/16 in place of 8/16. The total bound is the same.
- **Not covered:** callers with the same credential and the same address, as behind a proxy, and a flood from many addresses.
