# Concurrent object lock calls shortened a retention

- **Found by:** a tester (a model), with `contracts/object_lock_race_shortens_retention`.
- **Symptom:** two calls for 3,000 days and 1 day both got 200, and the bucket kept 1 day. The retry of an applied call got 501 after a later extension.
- **Cause:** the gateway compared with the bucket, and then sent an unconditional change. The follower did the same.
- **Fix:** `BucketSettings.OnlyExtends` and `RequiresUnlocked` travel with the change, and the control leader checks them in its plan, after the request ID.
  A leader of version 3 ignores them, so below level 4 the client also compares first, and the race remains under such a leader.
- **Test:** `TestConcurrentExtensionsKeepTheLongestRetention`.
