# A short dip of a fast link was taken for a shaper

- **Found by:** A check of the cases next to [the slow recovery after a dip](estimate-stays-low-after-dip.md).
- **Symptom:** A 150 Mbps link behind a 30 or 100 Mbps uplink fell to 2 Mbps for 1.5 s. Four seconds later, its estimate was
  2.5 to 2.7 Mbps.
- **Cause:** Every fall makes `ShaperModel` suspect a bucket for 2.7 s, and the link's return confirmed it. The slow starts
  that refute a bucket did not count: their delay also had the uplink's transmission time, and a flow that fills its link
  pauses only briefly.
- **Fix:** Both count. So does `PeakRateFilter`'s proof that the link has no bucket.
- **Cost:** None known. A dip that ends before any frame has met an idle link can still look like a shaper, and jitter
  hides some of the slow starts.
- **Test:** `ShapedLinkTest.ShortDipOfLinkThatIsFasterThanTheUplinkIsNoShaper`.
