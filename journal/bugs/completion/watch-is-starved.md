# `upload --watch` never uploaded some slides

**Found by** a tester (a model), on unchanged binaries.

**How it showed.** One slide whose upload kept failing stopped all later ones. `S.svs` with `S.svs.done` was never uploaded under a prefix.

**Cause.** A scan waited for its uploads, and a failed round forgot its scans, so no two agreed. Files were separate only in the root of a bucket or beside a pyramid.

**Fix.** Uploads outlast their scan, an error belongs to the slides of its group, and a slide that has failed is repeated alone, a minute after the failure.
A file with its own marker is uploaded by itself. The trigger, a control character in the name of a multipart file, is refused with a message, because the SDK cannot parse the response.

**Cost.** After an outage that is longer than `--timeout`, a slide waits up to a minute more.

**Tests.** `TestWatchContinuesBesideAFailingSlide`, `TestWatchUploadsFileWithItsOwnMarker`.
