# Frames are shown up to 4 ms late behind a radio's holds (open)

- **Found by:** The fault search, in 2 of the 20,000 seeds from 2,000,097,000,000. Both are expected failures.
- **Symptom:** The first late frames of seeds 2000097006487 and 2000097012357 are shown 3.5 and 1.8 ms after their deadline.
- **Probable cause:** Both links are held for over 75% of the time, so few echoes measure the empty path. In the first seed, the client's
  clock has slewed by 400 ms. In the second, the route has just become 42 ms shorter, and `ClockOffset` allows for 24 ms.
  This is from the scenarios and the code. The estimator's state was not traced.
- **Fix:** None was tried. A larger allowance would make `late` false more often, which 5 of those seeds already show.
  [frame-age-estimator.md](../frame-age-estimator.md) has that trade-off.
