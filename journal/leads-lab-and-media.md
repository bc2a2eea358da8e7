# Leads in the lab, the docs and vuora-media

These results come from reading the code, not from runs.

| Lead | Result |
| --- | --- |
| The package `vuora-lab` has no scenario files; a raw `.h264` clip gives no trace | The docs were wrong, and are corrected. |
| `bottleneck` skips `none`; the scrape interval; the exemption for jitter and downloads | The docs state each. |
| A kept seed's scenario need not repeat its failure | Documented: only `search` applies host faults. |
| `check` cannot write `summary.json` on a full disk | It needs that space, so the error is right. |
| Installed pages link to the source tree and the journal | [Fixed](bugs/installed-documents-have-broken-links.md). |
| `docs/storm-delay.svg` differs from a new plot | It came from an earlier build, and was plotted again on commit ca1c123. |
| `VuoraDebtForgiven` may fire with no backlogged session | Not examined. |
| A relay that did not exit; collapsed runs of `thousand_gateways.toml` | Not reproduced. The runs needed 32 cores, and their records were not kept, so the 52 `ledger_delivery` failures stay unexplained. [many-machines.md](many-machines.md) has the likely causes. |
| An MP4 file with several sample descriptions | The reader applies `AV_PKT_DATA_NEW_EXTRADATA` from any container. Only FLV is tested. |
| `view` ends on a decoder error | It gets only whole, authentic frames whose references it has. So the desktop sent an invalid stream, and the error says so. |
| `view` never drains the decoder | Draining only yields pictures after the last frame, when the window closes. |
