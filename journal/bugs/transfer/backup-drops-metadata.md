# A backup drops or changes user metadata

- **Found by** the operator tester, a model.
- **How it showed:** Names such as `dicom:uid`, which the Go client accepts, were missing from every copy, with exit code 0.
- **Cause:** The import read a Stripeseal source only through S3's headers.
- **Fix:** The gateway returns the stored form of the attributes in `x-stripeseal-attributes`: to a read that asks for it, and in a tar member whose other records omit something.
- **Test:** `TestBackupKeepsAttributesThatHeadersCannotHold`.
- **Cost:** One more header. A source of either release still omits them, and existing copies count as current.
