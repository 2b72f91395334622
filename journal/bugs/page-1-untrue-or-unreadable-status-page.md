# page-1 to page-6: the status page was untrue or unreadable

**Found by** a model tester, in Chromium.

| ID | Symptom and cause | Fix | Test |
|---|---|---|---|
| page-1 | A drained filter's empty report ended the attacks beside a bypassed filter | A drained filter without traffic reports nothing | `test_a_drained_filter_is_no_witness_of_an_attacks_end` |
| page-2 | The figures silently omitted a bypassed filter's packets | The summary names the filter | The same |
| page-3 | A rate omitted a filter that had just returned | A sum is unknown until every filter has a rate | `test_a_refresh_keeps_a_selected_address_and_omits_no_filter_from_a_rate` |
| page-4, page-5 | The layout followed the screen's width, not the content's | A table whose columns do not fit becomes cards, and an address never wraps | `test_every_column_and_address_fits_at_every_width` |
| page-6 | A refresh cleared the selection | Not reproduced on this code | As page-3 |

An attack on a server that was put into the mode `bypass` was also recorded as ended, because the detector took the missing samples for silence. It now reads the target's mode, and keeps the event
active with `is_bypassed` (`AttackOnABypassedServerEndsOnlyAfterItIsMeasuredAgain`). Such an event occupies one of the 128 active ones until the mode changes.

**Still open.** For a few seconds after a fault, the page combines
statuses from before and after it. `IgnoresAFiltersStatusFromBeforeTheLossOfTheQuorum` shows one such combination, and is expected to fail.
