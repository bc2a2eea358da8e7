# A keyframe in transit cancelled `vuora_request_keyframe`

- **Found by:** An independent test of the C API.
- **Symptom:** With two monitors, the failed decoder never got its keyframe.
- **Cause:** Any shown keyframe ended the request.
- **Fix:** Only a keyframe that was captured after the request ends it.
- **Cost:** One more keyframe in that case.
- **Test:** `SessionLifecycleTest.KeyframeInTransitDoesNotAnswerRequest`.
