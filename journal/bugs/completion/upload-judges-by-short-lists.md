# `upload` completed the AWS CLI's temporary file, and truncated images with rarer extensions

**Found by** a tester (a model), on unchanged binaries.

**How it showed.** `S.czi.4427641B` and `IM0001.Be1B91C7` of a killed `aws s3 sync` were stored and completed. So was half of an `.ome.tf8` or a `.jpx`.

**Cause.** The pattern of temporary names had a shorter list of extensions of its own, and the list of images lacked standard ones.

**Fix.** Eight hexadecimal digits are temporary after any known extension, and after any name if they mix both cases. The list has the other extensions of its formats.

**What remains.** The CLI draws from 22 characters, so about one suffix in six has a single case. After an unknown extension, that equals a UID's or a hash's end, so only the content decides: a truncated DICOM file or image is refused, and any other is taken as final.

**Tests.** `TestDownloadOfTheAWSCLIIsTemporary` and `TestTruncationIsRecognizedUnderEachExtension`.
