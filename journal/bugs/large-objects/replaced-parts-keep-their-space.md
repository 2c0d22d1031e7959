# A replaced part keeps its space until its upload ends (open)

- **Found by** a developer, a model. `TestReplacedPartsOfAnOpenUploadAreReclaimed` is expected to fail.
- **No earlier free is safe while Go clients of version 3 are supported.** Such a client completes with the parts that it has listed. After its check of the pieces, only a closed upload or a stale fence stops its commit,
  and after a stale fence it reads only the upload's record again. So it can check the old part, a replacement frees that part, and the commit then acknowledges an object without pieces. Nothing bounds the time between those steps.
- This is from reading; no code was built. The space returns at the completion, the abort or the expiry after 7 days.
