# Tar uploads with a digest took a gateway past its memory bound

- **Found by:** the tester of the gateway's fixes, a model.
- **How it showed:** 200 uploads of a 70 KiB `tar --sparse` archive with `Content-MD5` exceeded 2,580 MiB. Without the digest the peak was 1,135 MiB.
- **Cause:** an upload with a digest reserved the size of its body for its tiles. Holes, and metadata that is copied for each tile, make them larger.
- **Fix:** the gateway adds up the entries' headers first, and reserves that, up to one batch.
- **Test:** `TestTarUploadWithADigestReservesItsExpandedSize`.
- **Cost:** the headers of such an archive are parsed twice.
