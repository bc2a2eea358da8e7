# A session without any picture added no unsmooth second

- **Found by:** independent test of status and metrics.
- **Symptom:** a gateway was 100% smooth while one of its two sessions lost every frame.
- **Cause:** the client counted seconds from the first frame with a payload.
- **Fix:** it counts from the first outcome.
- **Cost:** none.
- **Tests:** `PictureMonitorTest.CountsSessionThatNeverGetsAPicture`.
